package org.gngtree.cluster.tail;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.column.CorrectedColumns;
import org.gngtree.cluster.column.RowCollector;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.tail.TailMethods.Source;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ChunkFile;
import org.jspecify.annotations.Nullable;

/** Creates runs from the replicas of chunks, or from other runs. The methods block, so they must not run in a unit of work. Thread-safe. */
final class RunBuilder {
    private static final int MAX_FETCH_COUNT = 16;

    /** The chunks that are fetched at the same time have at most this size, unless it is a single one. */
    private static final long MAX_FETCH_BYTES = 8 << 20;

    /** A run up to this size does not wait for the memory that scans hold. */
    private static final long MAX_SMALL_RUN_BYTES = 4 << 20;

    /** Columns exist in their source, while they grow, and as the result. */
    private static final int COLUMN_COPY_COUNT = 3;

    private final NodeContext node;
    private final BlobTransfer transfer;
    private final EditCache edits;

    RunBuilder(NodeContext node, BlobTransfer transfer, EditCache edits) {
        this.node = node;
        this.transfer = transfer;
        this.edits = edits;
    }

    /** Returns the live rows of {@code sources} within {@code range}, if there are any. */
    Optional<TailRun> loadRun(int dimension, IdRange range, long editRevision, List<Source> sources) {
        int rowCount = (int) Math.min(
                range.lastId() - range.firstId() + 1,
                sources.stream()
                        .mapToInt(source -> source.chunk().countLiveRows())
                        .sum());
        long maxSourceBytes =
                sources.stream().mapToLong(Source::countBytes).max().orElseThrow();
        int fetchCount = Math.clamp(MAX_FETCH_BYTES / maxSourceBytes, 1, Math.min(MAX_FETCH_COUNT, sources.size()));
        long runBytes = sources.stream()
                .mapToLong(source -> source.rowFile().size()
                        + COLUMN_COPY_COUNT
                                * (source.countBytes()
                                        - source.rowFile().size()
                                        + new ColumnSizes(node, edits).estimateCorrectedBytes(source.chunk())))
                .sum();
        try (var _ = reserveMemory(dimension, rowCount, runBytes + 2L * fetchCount * maxSourceBytes)) {
            RowCollector collector = new RowCollector(dimension, rowCount);
            for (int start = 0; start < sources.size(); start += fetchCount) {
                List<Contents> fetched = node.tasks()
                        .mapParallel(
                                sources.subList(start, Math.min(sources.size(), start + fetchCount)),
                                fetchCount,
                                this::fetchContents);
                node.scheduler().runWork(Scheduler.WorkClass.EXPENSIVE_QUERY, () -> {
                    for (Contents contents : fetched) {
                        contents.copyLiveRows(range, collector);
                    }
                    return true;
                });
            }
            return collector.getRows().getRowCount() == 0
                    ? Optional.empty()
                    : Optional.of(node.scheduler()
                            .runWork(
                                    Scheduler.WorkClass.EXPENSIVE_QUERY,
                                    () -> new TailRun(
                                            range, editRevision, collector.getRows(), collector.buildColumns())));
        }
    }

    /** Returns one run with the selected rows of {@code parts}, which are all the rows of {@code range}, and at least one. */
    TailRun mergeRuns(int dimension, IdRange range, long editRevision, List<SelectedRows> parts) {
        int rowCount = SelectedRows.countRows(parts);
        long runBytes = parts.stream()
                .mapToLong(part -> part.run().computeMemoryBytes()
                        + (COLUMN_COPY_COUNT - 1) * part.run().countColumnBytes())
                .sum();
        try (var _ = reserveMemory(dimension, rowCount, runBytes)) {
            return node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
                RowCollector collector = new RowCollector(dimension, rowCount);
                parts.forEach(part -> part.run().copyRows(part.rows(), collector));
                return new TailRun(range, editRevision, collector.getRows(), collector.buildColumns());
            });
        }
    }

    /** The index exists three times while it is built: in a growing buffer, as a file, and decoded. */
    private MemoryBudget.Reservation reserveMemory(int dimension, int rowCount, long contentBytes) {
        long byteCount = contentBytes + rowCount * TailRun.estimateRowBytes(dimension) * 3 / 4;
        node.memory().checkAffordable(byteCount, "searching " + rowCount + " unindexed rows");
        return node.memory()
                .reserveBytes(
                        byteCount <= MAX_SMALL_RUN_BYTES ? MemoryPool.BATCH_SEARCHES : MemoryPool.BACKGROUND_SEARCHES,
                        byteCount,
                        Deadline.MAX_TIMEOUT);
    }

    private Contents fetchContents(Source source) {
        return new Contents(
                source,
                transfer.loadBytes(source.rowFile()),
                source.columnFile() == null ? null : transfer.loadBytes(source.columnFile()),
                edits.listDeletedIds(source.chunk()),
                edits.loadCorrections(source.chunk()));
    }

    private record Contents(
            Source source, byte[] rowBytes, byte @Nullable [] columnBytes, long[] deletedIds, Corrections corrections) {
        void copyLiveRows(IdRange range, RowCollector destination) throws IOException {
            Chunk chunk = source.chunk();
            RowBlock rows = ChunkFile.open(new ArrayByteSource(rowBytes), chunk.blobName())
                    .readRows(0, chunk.rowCount(), chunk.firstId());
            int[] liveRows = IntStream.range(0, rows.getRowCount())
                    .filter(row -> rows.getId(row) >= range.firstId()
                            && rows.getId(row) <= range.lastId()
                            && Arrays.binarySearch(deletedIds, rows.getId(row)) < 0)
                    .toArray();
            ColumnFile file = columnBytes == null
                    ? null
                    : new ColumnFile(new ArrayByteSource(columnBytes), Objects.requireNonNull(chunk.labelBlobName()));
            destination.addRows(
                    rows,
                    liveRows,
                    new CorrectedColumns(file, chunk.firstId(), corrections)
                            .readValues(Arrays.stream(liveRows)
                                    .mapToLong(rows::getId)
                                    .toArray()),
                    RowGroups.createRange(0, liveRows.length));
        }
    }
}
