package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;

/**
 * The slice of a chunk that one task scans.
 *
 * @param replicaOffset rotates the chunk's replica list, so that the slices of one chunk use different workers
 */
public record Partition(Chunk chunk, int firstRow, int rowCount, int replicaOffset) {
    /** Cuts {@code chunks} into at least {@code partitionCount} slices as far as there are rows, one or more each. */
    static List<Partition> sliceChunks(List<Chunk> chunks, int partitionCount) {
        List<Partition> partitions = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            Chunk chunk = chunks.get(chunkIndex);
            int sliceCount = Math.clamp(Math.ceilDiv(partitionCount - chunkIndex, chunks.size()), 1, chunk.rowCount());
            for (int slice = 0; slice < sliceCount; slice++) {
                int start = (int) ((long) chunk.rowCount() * slice / sliceCount);
                int end = (int) ((long) chunk.rowCount() * (slice + 1) / sliceCount);
                partitions.add(new Partition(chunk, start, end - start, slice));
            }
        }
        return partitions;
    }

    List<String> getReplicas(Catalog catalog) {
        return catalog.requireBlob(chunk.blobName()).replicas();
    }

    public long getFirstId() {
        return chunk.firstId() + firstRow;
    }
}
