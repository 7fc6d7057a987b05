package org.gngtree.cluster.verify;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.column.CorrectedColumns;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.shard.ChunkFile;

/** Computes the {@link AttributeChecksum} of the input on a worker, independently of how a build reads it. */
record AttributeSummer(BlobStore store, EditCache edits) {
    /** So many rows take 8 MiB if all their strings have the largest size. */
    private static final int PIECE_ROW_COUNT = 256;

    /** Sums the corrected values of the live rows of {@code chunk}, on a replica of its {@link ChunkColumnService#getFilteredFileName}. */
    long sumAttributes(Chunk chunk) {
        Corrections corrections = edits.loadCorrections(chunk);
        long[] deletedIds = edits.listDeletedIds(chunk);
        String name = ChunkColumnService.getFilteredFileName(chunk);
        return store.readBlob(name, Scheduler.WorkClass.BACKGROUND, source -> {
            ColumnFile file = chunk.labelBlobName() == null ? null : new ColumnFile(source, name);
            ChunkIds chunkIds = file == null ? ChunkFile.open(source, name).getIds() : file.getIds();
            CorrectedColumns columns = new CorrectedColumns(file, chunk.firstId(), corrections);
            long checksum = 0;
            for (int start = 0; start < chunk.rowCount(); start += PIECE_ROW_COUNT) {
                long[] ids = IntStream.range(start, Math.min(chunk.rowCount(), start + PIECE_ROW_COUNT))
                        .mapToLong(row -> chunk.firstId() + chunkIds.getOffset(row))
                        .filter(id -> Arrays.binarySearch(deletedIds, id) < 0)
                        .toArray();
                checksum += AttributeChecksum.sumColumns(columns.readValues(ids), ids);
            }
            return checksum;
        });
    }
}
