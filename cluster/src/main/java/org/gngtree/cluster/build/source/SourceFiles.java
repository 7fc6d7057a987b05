package org.gngtree.cluster.build.source;

import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.rows.ChunkCopies;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.data.RowBlock;

/** A node's access to the files that builds read. */
public record SourceFiles(
        NodeContext node, BlobStore store, EditCache edits, ManifestCache manifests, ShardCache shards) {
    /** Runs {@code action} on the live rows of {@code chunk}. The partial file of a lost chunk serves if it lacks only deleted rows. */
    public <T> T readChunk(Chunk chunk, int dimension, Scheduler.WorkClass workClass, ChunkReader.Action<T> action) {
        long[] deletedIds = edits.listDeletedIds(chunk);
        String fileName = deletedIds.length == 0
                ? chunk.blobName()
                : ChunkCopies.selectFileName(node.getCatalog(), store, chunk.blobName());
        return fileName.equals(chunk.blobName())
                ? ChunkReader.readChunk(store, chunk, deletedIds, dimension, workClass, action)
                : ChunkReader.readSurvivingRows(store, fileName, chunk, deletedIds, dimension, workClass, action);
    }

    /** Applies {@code corrections} to the payloads of {@code rows}, and returns the change of their attribute checksum. */
    long correctPayloads(Corrections corrections, RowBlock rows, SourceInput input) {
        return corrections.isEmpty()
                ? 0
                : node.scheduler()
                        .runWork(
                                Scheduler.WorkClass.BACKGROUND,
                                () -> corrections.correctPayloads(rows, input.columns()));
    }
}
