package org.gngtree.cluster.repair;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.storage.ReplicaHealth;

/** A chunk with rows of {@code dimension} values, which has no intact replica at the catalog {@code revision}. */
record LostChunk(long revision, Chunk chunk, int dimension, String dataset) {
    /** Returns the chunks of all datasets of which every replica is confirmed gone, by name. */
    static SortedMap<String, LostChunk> listChunks(ReplicaHealth health) {
        Catalog catalog = health.getCatalog();
        SortedMap<String, LostChunk> chunks = new TreeMap<>();
        if (catalog.blobs().values().stream().noneMatch(health::isLost)) {
            // One pass over the files is far cheaper than a search for each chunk's.
            return chunks;
        }
        for (Dataset dataset : catalog.datasets().values()) {
            dataset.input().files().stream()
                    .flatMap(file -> file.chunks().stream())
                    .filter(chunk -> health.isLost(catalog.requireBlob(chunk.blobName())))
                    .forEach(chunk -> chunks.put(
                            chunk.blobName(),
                            new LostChunk(catalog.revision(), chunk, dataset.dimension(), dataset.name())));
        }
        return chunks;
    }

    /** Returns the edits that can list the gaps of the chunk. The row files of a retired version can still have those rows. */
    List<Edit> listGapEdits(Catalog catalog) {
        return !chunk.hasGaps()
                ? List.of()
                : catalog.requireDataset(dataset).input().edits().edits().stream()
                        .filter(edit -> chunk.deletions().stream()
                                .noneMatch(deletion -> deletion.revision() == edit.revision()))
                        .toList();
    }

    boolean containsId(long id) {
        return chunk.spansId(id);
    }
}
