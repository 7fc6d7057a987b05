package org.gngtree.cluster.catalog;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** Finds the index files of a version. One that release 0.1.0 built lacks each of them until its {@link ReplaceShard}. */
public final class IndexBlobs {
    private IndexBlobs() {}

    /** Returns the index file of a shard, or throws a retryable error while the shard awaits its conversion. */
    public static Blob requireIndexBlob(Catalog catalog, BuildKey key, int shardIndex) {
        String name = key.getIndexName(shardIndex);
        if (!catalog.blobs().containsKey(name) && catalog.blobs().containsKey(key.getShardName(shardIndex))) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "file " + key.getShardName(shardIndex)
                            + " is being converted from the format of release 0.1.0; retry later");
        }
        return catalog.requireBlob(name);
    }
}
