package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The codebooks that the shards of a build may keep. They determine the bytes of its files, so they are fixed with its {@link ShardLayout}.
 *
 * @param version the build whose codebooks the files have
 * @param parents for each shard, the index of a shard of {@code version}, or {@link ShardPlan#NO_SHARD}
 * @param fileNames of {@link BlobKind#CODEBOOKS} blobs by their index, which are listed as long as the layout. A file that was late is absent
 */
public record Inheritance(BuildKey version, List<Integer> parents, SortedMap<Integer, String> fileNames) {
    /** The number of consecutive shards of {@code version} whose codebooks share a file. */
    public static final int SHARDS_PER_FILE = 16;

    public static Inheritance fromFiles(BuildKey version, List<Integer> parents, List<Blob> files) {
        SortedMap<Integer, String> fileNames = new TreeMap<>();
        files.forEach(file -> fileNames.put(BlobNames.getIndex(file.name()), file.name()));
        return new Inheritance(version, parents, fileNames);
    }

    /** Replaces all files of a layout, unless {@code lostName} is no longer listed. */
    public record ReplaceCodebooks(String lostName, Inheritance inheritance, List<Blob> files) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            long buildId = BlobNames.getOwnerId(lostName);
            ShardLayout layout = editor.getBase().shardLayouts().get(buildId);
            if (layout != null && editor.getBase().blobs().containsKey(lostName)) {
                editor.removeShardLayout(buildId);
                editor.putShardLayout(buildId, new ShardLayout(layout.encodedPlan(), layout.builders(), inheritance));
                files.forEach(editor::putBlob);
            }
            return 0;
        }
    }
}
