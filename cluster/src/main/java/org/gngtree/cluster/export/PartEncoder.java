package org.gngtree.cluster.export;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportApi;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.column.CorrectedColumns;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.formats.parquet.ExportPart;
import org.gngtree.formats.parquet.ExportPartWriter;

/** Turns a chunk of an export into its Parquet file. Any node can, since it fetches the files that it lacks. Thread-safe. */
public final class PartEncoder {
    /** The stored files, their rows and columns, the writer's buffer, and its result. */
    private static final int COPY_COUNT = 4;

    /** The id of a row and its levels in a Parquet file. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    private final NodeContext node;
    private final BlobTransfer transfer;
    private final EditCache edits;

    public PartEncoder(NodeContext node, BlobTransfer transfer, EditCache edits) {
        this.node = node;
        this.transfer = transfer;
        this.edits = edits;
    }

    /** Throws if this node cannot afford the part, or if a restore would refuse it. */
    long estimatePartBytes(Catalog catalog, Chunk chunk) {
        long partBytes = catalog.requireBlob(chunk.blobName()).size()
                + new ColumnSizes(node, edits).estimateColumnBytes(catalog, chunk)
                + (long) chunk.rowCount() * ROW_OVERHEAD_BYTES;
        checkRestorable(chunk, partBytes);
        node.memory().checkAffordable(COPY_COUNT * partBytes, "exporting chunk " + chunk.blobName());
        return partBytes;
    }

    /** Returns what {@code consumer} makes of the file, whose memory is reserved until then. */
    <T> T encodePart(Catalog catalog, Chunk chunk, ExportPart.Layout layout, Function<byte[], T> consumer) {
        long partBytes = estimatePartBytes(catalog, chunk);
        long[] deletedIds = edits.listDeletedIds(chunk);
        try (MemoryBudget.Reservation reservation =
                node.memory().reserveBytes(MemoryPool.IMPORTS, COPY_COUNT * partBytes)) {
            byte[] contents = createFile(catalog, chunk, deletedIds, layout);
            checkRestorable(chunk, contents.length);
            reservation.forceResize(partBytes);
            return consumer.apply(contents);
        }
    }

    /** The compaction splits such a chunk, but only from feature level 2 on. */
    private static void checkRestorable(Chunk chunk, long partBytes) {
        if (partBytes > ExportApi.MAX_FILE_BYTES) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the part of chunk " + chunk.blobName() + " would have " + partBytes
                            + " bytes, but a restore accepts " + ExportApi.MAX_FILE_BYTES
                            + "; run 'gngtree cluster finalize-upgrade', which lets the chunk be split, and export again");
        }
    }

    private byte[] createFile(Catalog catalog, Chunk chunk, long[] deletedIds, ExportPart.Layout layout) {
        byte[] rowFile = transfer.loadBytes(catalog.requireBlob(chunk.blobName()));
        String columnName = chunk.labelBlobName();
        byte[] columnFile = columnName == null ? new byte[0] : transfer.loadBytes(catalog.requireBlob(columnName));
        Corrections corrections = edits.loadCorrections(chunk);
        return node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
            RowBlock rows = ChunkFile.open(new ArrayByteSource(rowFile), chunk.blobName())
                    .readRows(0, chunk.rowCount(), chunk.firstId());
            int[] liveRows = IntStream.range(0, chunk.rowCount())
                    .filter(row -> Arrays.binarySearch(deletedIds, rows.getId(row)) < 0)
                    .toArray();
            Map<String, AttributeColumn> values = new CorrectedColumns(
                            columnName == null ? null : new ColumnFile(new ArrayByteSource(columnFile), columnName),
                            chunk.firstId(),
                            corrections)
                    .readValues(Arrays.stream(liveRows).mapToLong(rows::getId).toArray());
            ColumnSet columns = values.isEmpty() ? null : ColumnSet.fromColumns(values);
            if (liveRows.length < chunk.rowCount()) {
                IntStream.range(0, liveRows.length).forEach(row -> rows.copyRows(rows, liveRows[row], row, 1));
                rows.clear();
                rows.reserveRows(liveRows.length);
            }
            if (InputChecksum.sumContents(chunk.firstId(), rows, _ -> true) != chunk.computeLiveContentHash()) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the remaining rows of " + chunk.blobName() + " differ from their checksum");
            }
            return ExportPartWriter.encodePart(new ExportPart(rows, columns), layout);
        });
    }
}
