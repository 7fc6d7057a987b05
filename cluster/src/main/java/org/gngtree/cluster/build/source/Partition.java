package org.gngtree.cluster.build.source;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.PartialChunks;

/**
 * The slice of the live rows of a chunk that one task scans.
 *
 * @param replicaOffset rotates the chunk's replica list, so that the slices of one chunk use different workers
 */
public record Partition(Chunk chunk, int firstRow, int rowCount, int replicaOffset) {
    /** Each partition has a fixed cost in every pass, and more slices than this balance the holders of a chunk no better. */
    private static final int MAX_SLICES_PER_CHUNK = 256;

    /** Cuts {@code chunks} into at least {@code partitionCount} slices, as far as their rows and the limit per chunk allow, and one or more each. */
    public static List<Partition> sliceChunks(List<Chunk> chunks, int partitionCount) {
        List<Partition> partitions = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            Chunk chunk = chunks.get(chunkIndex);
            int sliceCount = Math.clamp(
                    Math.ceilDiv(partitionCount - chunkIndex, chunks.size()),
                    1,
                    Math.min(chunk.countLiveRows(), MAX_SLICES_PER_CHUNK));
            for (int slice = 0; slice < sliceCount; slice++) {
                int start = (int) ((long) chunk.countLiveRows() * slice / sliceCount);
                int end = (int) ((long) chunk.countLiveRows() * (slice + 1) / sliceCount);
                partitions.add(new Partition(chunk, start, end - start, slice));
            }
        }
        return partitions;
    }

    /** Returns the workers on which {@link SourceFiles#readChunk} can succeed. */
    public List<String> getReplicas(Catalog catalog) {
        Blob original = catalog.requireBlob(chunk.blobName());
        return chunk.deletions().isEmpty()
                ? original.replicas()
                : PartialChunks.findBlob(catalog, chunk.blobName())
                        .orElse(original)
                        .replicas();
    }
}
