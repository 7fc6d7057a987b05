package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.gngtree.core.data.RowBlock;

/**
 * Copies of the rows of one partition that the next level will probably need. A row that is missing is read from the chunk, so the
 * selection affects speed only. Immutable.
 *
 * @param rowIndexes the indexes in the partition of the rows of {@code blocks}
 */
record RetainedRows(List<RowBlock> blocks, BitSet rowIndexes) {
    static final RetainedRows NONE = new RetainedRows(List.of(), new BitSet());

    /** Copies rows for as long as they fit the {@link CacheBudget}. Not thread-safe. */
    static final class Collector implements AutoCloseable {
        private final CacheBudget budget;
        private final PartitionIds ids;
        private final List<RowBlock> blocks = new ArrayList<>();
        private final BitSet rowIndexes = new BitSet();
        private long reservedBytes;
        private boolean isClosed;

        Collector(CacheBudget budget, PartitionIds ids) {
            this.budget = budget;
            this.ids = ids;
        }

        /** Copies the rows of {@code block} with the indexes {@code selected}. */
        void addRows(RowBlock block, int[] selected) {
            if (isClosed || selected.length == 0) {
                return;
            }
            long byteCount = BuildSizing.estimateRowBytes(selected.length, block.getDimension());
            if (!budget.tryReserveBytes(byteCount)) {
                close();
                return;
            }
            reservedBytes += byteCount;
            RowBlock copy = new RowBlock(block.getDimension(), selected.length);
            copy.addRows(block, selected, 0, selected.length);
            blocks.add(copy);
            for (long id : copy.getIds()) {
                rowIndexes.set(ids.findRow(id));
            }
        }

        /** Moves the rows, which have passed {@code levelCount} levels, and their reserved bytes to {@code slot}. */
        void moveTo(CacheSlot<RetainedRows> slot, int levelCount) {
            if (!blocks.isEmpty()) {
                slot.offerReservedEntry(new CacheSlot.Entry<>(
                        levelCount, new RetainedRows(List.copyOf(blocks), rowIndexes), reservedBytes));
                reservedBytes = 0;
            }
            close();
        }

        @Override
        public void close() {
            isClosed = true;
            blocks.clear();
            budget.releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
    }
}
