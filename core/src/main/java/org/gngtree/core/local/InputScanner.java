package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.RowSource;

/**
 * Makes passes over the input. Input that fits in memory is read once and keeps its labels. Larger input is read again
 * for every pass, one batch of blocks at a time, and its labels are recomputed, so memory does not grow with the input.
 */
final class InputScanner {
    private final RowSource source;
    private final BuildLimits limits;
    private final List<LabelledBlock> batch = new ArrayList<>();
    private long readNanos;

    InputScanner(RowSource source, BuildLimits limits) {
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

    void scanBatches(BatchConsumer consumer) throws IOException {
        if (batch.isEmpty()) {
            readNanos -= System.nanoTime();
            source.readBlocks(limits.blockRowCount(), block -> {
                batch.add(new LabelledBlock(block));
                if (!isResident() && (batch.size() + 1L) * limits.blockRowCount() > limits.residentRowCount()) {
                    readNanos += System.nanoTime();
                    consumeBatch(consumer);
                    readNanos -= System.nanoTime();
                }
            });
            readNanos += System.nanoTime();
        }
        consumeBatch(consumer);
    }

    private void consumeBatch(BatchConsumer consumer) throws IOException {
        consumer.acceptBatch(List.copyOf(batch));
        if (!isResident()) {
            batch.clear();
        }
    }

    /** Receives the blocks that are in memory together. */
    @FunctionalInterface
    interface BatchConsumer {
        void acceptBatch(List<LabelledBlock> blocks) throws IOException;
    }
}
