package org.gngtree.cluster.catalog;

import java.util.List;

/**
 * The codebooks that the shards of a build may keep. They determine the bytes of its files, so they are fixed with its {@link ShardLayout}.
 *
 * @param version the build whose codebooks the file has
 * @param parents for each shard, the index of a shard of {@code version}, or {@link ShardPlan#NO_SHARD}
 * @param fileName of a {@link BlobKind#CODEBOOKS} blob, which is listed as long as the layout
 */
public record Inheritance(BuildKey version, List<Integer> parents, String fileName) {
    /** Replaces the file {@code lostName}, unless it is no longer listed. */
    public record ReplaceCodebooks(String lostName, Inheritance inheritance, Blob file) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            long buildId = BlobNames.getOwnerId(lostName);
            ShardLayout layout = editor.getBase().shardLayouts().get(buildId);
            if (layout != null && editor.getBase().blobs().containsKey(lostName)) {
                editor.removeShardLayout(buildId);
                editor.putShardLayout(buildId, new ShardLayout(layout.encodedPlan(), layout.builders(), inheritance));
                editor.putBlob(file);
            }
            return 0;
        }
    }
}
