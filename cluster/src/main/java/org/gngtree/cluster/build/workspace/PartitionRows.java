package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.gngtree.cluster.build.source.Partition;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the rows of one partition from the cheapest source: the copy of a <i>resident</i> partition, which is read from disk only
 * once, the {@link RetainedRows} of an earlier pass, or the chunk. Thread-safe.
 */
public final class PartitionRows {
    /** Reading one row costs about as much as streaming this many bytes. */
    private static final int SINGLE_READ_BYTES = 128 << 10;

    final CacheSlot<RetainedRows> retainedSlot;

    private final PartitionCache cache;
    private final Partition partition;

    /** Null until the first read decides it. */
    private @Nullable Boolean isResident;

    private @Nullable LoadedRows residentRows;
    private volatile @Nullable PartitionIds ids;

    PartitionRows(PartitionCache cache, Partition partition) {
        this.cache = cache;
        this.partition = partition;
        retainedSlot = new CacheSlot<>(cache.budget);
    }

    /** Returns the ids. The first call reads them from the chunk if they have gaps, so it must not run in a unit of work. */
    public PartitionIds loadIds() {
        PartitionIds loaded = ids;
        if (loaded == null) {
            Chunk chunk = partition.chunk();
            loaded = new PartitionIds(
                    partition,
                    chunk.hasGaps() || !chunk.deletions().isEmpty()
                            ? readChunk(ChunkReader::getIds)
                            : ChunkIds.createConsecutive(chunk.rowCount()));
            ids = loaded;
        }
        return loaded;
    }

    /** Returns whether memory is reserved for all rows. */
    public synchronized boolean isResident() {
        if (isResident == null) {
            isResident = cache.budget.tryReserveRows(partition.rowCount());
        }
        return isResident;
    }

    /**
     * Returns all rows with their payloads, which the caller must not modify.
     *
     * @param allocator returns an empty block for a row count; it is not called for a resident partition
     */
    public LoadedRows loadRows(long buildId, IntFunction<RowBlock> allocator) {
        LoadedRows loaded = isResident() ? getResidentRows() : readAllRows(allocator.apply(partition.rowCount()));
        BuildColumns columns = cache.input.columns();
        if (columns.bytesPerRow() == 0) {
            return loaded;
        }
        // Only the shuffle needs the payloads, so the passes that train on resident rows do not copy them.
        RowBlock rows = loaded.rows.shareRows();
        long attributeChecksum =
                new ChunkColumnService(cache.node).attachPayloads(buildId, partition.chunk(), columns.columns(), rows);
        return new LoadedRows(rows, loaded.checksum.addChecksum(new InputChecksum(0, 0, attributeChecksum)));
    }

    private LoadedRows getResidentRows() {
        synchronized (this) {
            if (residentRows != null) {
                return residentRows;
            }
        }
        LoadedRows loaded = readAllRows(new RowBlock(cache.input.dimension(), partition.rowCount()));
        synchronized (this) {
            residentRows = isResident() ? loaded : null;
        }
        return loaded;
    }

    private LoadedRows readAllRows(RowBlock rows) {
        return new LoadedRows(
                rows, readChunk(reader -> reader.sumRows(partition.firstRow(), partition.rowCount(), rows::addRows)));
    }

    /** Returns whether {@link #visitRows} needs no further copies to supply {@code rowIndexes} from memory. */
    boolean hasRowsInMemory(BitSet rowIndexes) {
        return isResident() || subtractRows(rowIndexes, getRetainedRows()).isEmpty();
    }

    /**
     * Passes the rows with {@code rowIndexes}, and possibly others, to {@code visitor} as background work: each at most once, in any
     * order, and in blocks that are valid only during the call.
     *
     * @param preferredRowCount the block size from which {@code visitor} is efficient
     */
    void visitRows(BitSet rowIndexes, int preferredRowCount, Consumer<RowBlock> visitor) {
        List<RowBlock> blocks = streamOrListRows(rowIndexes, preferredRowCount, visitor);
        if (!blocks.isEmpty()) {
            cache.node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
                blocks.forEach(visitor);
                return true;
            });
        }
    }

    /** Returns blocks in memory that include {@code rowIndexes}, or streams the chunk to {@code visitor} and returns none. */
    private List<RowBlock> streamOrListRows(BitSet rowIndexes, int preferredRowCount, Consumer<RowBlock> visitor) {
        if (rowIndexes.isEmpty()) {
            return List.of();
        }
        if (isResident()) {
            return List.of(getResidentRows().rows());
        }
        RetainedRows retained = getRetainedRows();
        BitSet missing = subtractRows(rowIndexes, retained);
        int firstRow = rowIndexes.nextSetBit(0);
        int spanRowCount = rowIndexes.length() - firstRow;
        if ((missing.cardinality() - 1L) * SINGLE_READ_BYTES
                >= BuildSizing.estimateRowBytes(spanRowCount, cache.input.dimension())) {
            return readChunk(reader -> {
                reader.forEachBlock(partition.firstRow() + firstRow, spanRowCount, preferredRowCount, visitor);
                return List.of();
            });
        }
        List<RowBlock> blocks = new ArrayList<>(retained.blocks());
        if (!missing.isEmpty()) {
            blocks.add(readSingleRows(missing));
        }
        return blocks;
    }

    /** Returns a copy of the rows with {@code rowIndexes}, in any order. They must be few, because the caller's thread copies them. */
    RowBlock copyRows(int[] rowIndexes) {
        RowBlock copy = new RowBlock(cache.input.dimension(), rowIndexes.length);
        if (isResident()) {
            Kernels.gatherRows(getResidentRows().rows(), rowIndexes, 0, rowIndexes.length, copy);
            return copy;
        }
        BitSet selected = new BitSet();
        Arrays.stream(rowIndexes).forEach(selected::set);
        PartitionIds partitionIds = loadIds();
        Consumer<RowBlock> copier = block -> {
            for (int row = 0; row < block.getRowCount(); row++) {
                if (selected.get(partitionIds.findRow(block.getId(row)))) {
                    copy.addRow(block, row);
                }
            }
        };
        streamOrListRows(selected, 0, copier).forEach(copier);
        return copy;
    }

    /** Frees all copies. The memory of resident rows stays reserved, for their sorted copy. */
    void clearCopies() {
        synchronized (this) {
            isResident = false;
            residentRows = null;
        }
        retainedSlot.clearBelow(Integer.MAX_VALUE);
    }

    private RetainedRows getRetainedRows() {
        CacheSlot.Entry<RetainedRows> entry = retainedSlot.getEntry();
        return entry == null ? RetainedRows.NONE : entry.value();
    }

    private static BitSet subtractRows(BitSet rowIndexes, RetainedRows retained) {
        BitSet difference = (BitSet) rowIndexes.clone();
        difference.andNot(retained.rowIndexes());
        return difference;
    }

    /** Under query load, a background thread would wait for the processor after each of these short reads. */
    private RowBlock readSingleRows(BitSet rowIndexes) {
        return ChunkReader.readChunk(
                cache.store,
                partition.chunk(),
                cache.edits.listDeletedIds(partition.chunk()),
                cache.input.dimension(),
                Scheduler.WorkClass.DISK,
                reader -> {
                    RowBlock rows = new RowBlock(cache.input.dimension(), rowIndexes.cardinality());
                    for (int row : rowIndexes.stream().toArray()) {
                        rows.addRows(reader.readRow(partition.firstRow() + row));
                    }
                    return rows;
                });
    }

    private <T> T readChunk(ChunkReader.Action<T> action) {
        return ChunkReader.readChunk(
                cache.store,
                partition.chunk(),
                cache.edits.listDeletedIds(partition.chunk()),
                cache.input.dimension(),
                action);
    }

    /** All rows of the partition, and their checksums as they were read from the chunk. */
    public record LoadedRows(RowBlock rows, InputChecksum checksum) {}
}
