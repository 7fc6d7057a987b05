package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.PartitionedBlock;

/**
 * Makes passes over the input. Input that fits in memory is read once and stays partitioned. Larger input is read again
 * for every pass, one batch of blocks at a time, and is partitioned again, so memory does not grow with the input.
 */
final class InputScanner {
    private final RowSource source;
    private final BuildLimits limits;
    private final TaskPool pool;
    private final List<PartitionedBlock> batch = new ArrayList<>();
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

    /** Passes all blocks to {@code consumer}, partitioned by {@code levels}. */
    void scanBatches(List<Level> levels, BatchConsumer consumer) throws IOException {
        if (batch.isEmpty()) {
            readNanos -= System.nanoTime();
            source.readBlocks(limits.blockRowCount(), block -> {
                batch.add(new PartitionedBlock(block));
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
            block.applyLevels(levels);
            return block;
        });
        consumer.acceptBatch(List.copyOf(batch));
        if (!isResident()) {
            batch.clear();
        }
    }

    /** Receives the blocks that are in memory together. */
    @FunctionalInterface
    interface BatchConsumer {
        void acceptBatch(List<PartitionedBlock> blocks) throws IOException;
    }
}
