package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * Identifies the task outputs and the files of a build by what they contain. A catalog that loses commands can give an id
 * to a second build, but that build shares nothing with the first unless it computes the same bytes.
 *
 * @param contentHash see {@link Catalog#computeContentHash}; 0 for a build that release 0.1.0 started, whose file names
 *     have no hash
 */
public record BuildKey(long id, long contentHash) {
    public String getIndexName(int shardIndex) {
        return getBlobName(BlobKind.INDEX, shardIndex);
    }

    public String getRowsName(int shardIndex) {
        return getBlobName(BlobKind.ROWS, shardIndex);
    }

    public String getShardName(int shardIndex) {
        return getBlobName(BlobKind.SHARD, shardIndex);
    }

    @JsonIgnore
    public String getManifestName() {
        return getBlobName(BlobKind.MANIFEST, 0);
    }

    public String getCheckpointName(int levelCount) {
        return getBlobName(BlobKind.CHECKPOINT, levelCount);
    }

    private String getBlobName(BlobKind kind, int index) {
        return contentHash == 0
                ? BlobNames.getPrefix(id, kind, index)
                : BlobNames.getName(id, kind, index, contentHash);
    }
}
