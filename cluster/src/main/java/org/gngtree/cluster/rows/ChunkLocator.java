package org.gngtree.cluster.rows;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.membership.NodeContext;

/** Finds the chunks that hold the rows of one build's input, and the workers that store them. Thread-safe. */
public final class ChunkLocator {
    private final NodeContext node;
    private final Catalog catalog;
    private final SnapshotChunks chunks;
    private final boolean usesRowFiles;

    /** Creates a locator from a {@code catalog} that lists the whole input of build {@code buildId}. */
    public ChunkLocator(NodeContext node, Catalog catalog, long buildId) {
        this(
                node,
                catalog,
                SnapshotChunks.selectForBuild(catalog, buildId),
                usesRowFiles(catalog.requireBuild(buildId)));
    }

    /** Creates a locator of all rows of {@code snapshot}. */
    public ChunkLocator(NodeContext node, Snapshot snapshot) {
        this(
                node,
                snapshot.catalog(),
                snapshot.selectChunks(),
                snapshot.findBuild().filter(ChunkLocator::usesRowFiles).isPresent());
    }

    private ChunkLocator(NodeContext node, Catalog catalog, SnapshotChunks chunks, boolean usesRowFiles) {
        this.node = node;
        this.catalog = catalog;
        this.chunks = chunks;
        this.usesRowFiles = usesRowFiles;
    }

    private static boolean usesRowFiles(Build build) {
        return build.specification().plan().rowFiles() != ExecutionPlan.RowFiles.NONE;
    }

    boolean usesRowFiles() {
        return usesRowFiles;
    }

    int getDimension() {
        return chunks.getDimension();
    }

    /** Splits ascending ids, which may repeat, at the boundaries of chunks. */
    public List<IdRange> groupByChunk(long[] sortedIds) {
        List<IdRange> ranges = new ArrayList<>();
        for (int index = 0; index < sortedIds.length; ) {
            int start = index;
            Chunk chunk = chunks.requireChunk(sortedIds[start]);
            while (index < sortedIds.length && chunk.spansId(sortedIds[index])) {
                index++;
            }
            ranges.add(new IdRange(chunk, start, index));
        }
        return ranges;
    }

    /**
     * Returns the replicas of a label file, a chunk, or the partial file of a lost chunk. The current catalog takes
     * precedence, since a repair may move the file.
     */
    public List<String> getReplicas(String blobName) {
        Catalog current = node.getCatalog();
        Blob blob =
                PartialChunks.findBlob(current, blobName).orElse(current.blobs().get(blobName));
        return (blob == null ? catalog.requireBlob(blobName) : blob).replicas();
    }

    /** The elements of an id array from {@code start} to before {@code end}, all of which {@code chunk} holds. */
    public record IdRange(Chunk chunk, int start, int end) {}
}
