package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Level;

/**
 * Makes passes over the input. Input that fits in memory is read once and stays assigned. Larger input is read again
 * for every pass, one batch of blocks at a time, and is assigned again, so memory does not grow with the input.
 */
final class InputScanner {
    private final RowSource source;
    private final BuildLimits limits;
    private final TaskPool pool;
    private final List<AssignedRows> batch = new ArrayList<>();
    private int appliedLevelCount;
    private long readNanos;

    InputScanner(RowSource source, BuildLimits limits, TaskPool pool) {
        this.pool = pool;
        this.source = source;
        this.limits = limits;
    }

    /** Returns whether a pass consists of one batch, which stays in memory. */
    boolean isResident() {
        return source.getRowCount() <= limits.residentRowCount();
    }

    /** Returns the time spent in the row source. */
    long getReadNanos() {
        return readNanos;
    }

    /** Passes all blocks to {@code consumer}, assigned by {@code levels}. */
    void scanBatches(List<Level> levels, BatchConsumer consumer) throws IOException {
        if (batch.isEmpty()) {
            readNanos -= System.nanoTime();
            source.readBlocks(limits.blockRowCount(), block -> {
                batch.add(AssignedRows.createAtRoot(block));
                if (!isResident() && (batch.size() + 1L) * limits.blockRowCount() > limits.residentRowCount()) {
                    readNanos += System.nanoTime();
                    consumeBatch(levels, consumer);
                    readNanos -= System.nanoTime();
                }
            });
            readNanos += System.nanoTime();
        }
        consumeBatch(levels, consumer);
    }

    private void consumeBatch(List<Level> levels, BatchConsumer consumer) throws IOException {
        pool.mapAll(batch, block -> {
            block.applyLevels(levels.subList(appliedLevelCount, levels.size()));
            return block;
        });
        consumer.acceptBatch(List.copyOf(batch));
        if (isResident()) {
            appliedLevelCount = levels.size();
        } else {
            batch.clear();
        }
    }

    /** Receives the blocks that are in memory together. */
    @FunctionalInterface
    interface BatchConsumer {
        void acceptBatch(List<AssignedRows> blocks) throws IOException;
    }
}
