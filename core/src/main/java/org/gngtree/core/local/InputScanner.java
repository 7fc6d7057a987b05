package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.gng.RowGroups;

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

    /**
     * Makes a pass that sorts the rows into groups. Resident input is only indexed, and returned. Other input goes to {@code
     * overflowHandler} batch by batch, and the result has no rows.
     *
     * @param classifier gives each row of a block a group below {@code groupCount}, or {@link RowGroups#NO_GROUP}
     */
    GroupedRows groupRows(
            TaskPool pool,
            int groupCount,
            Function<LabelledBlock, int[]> classifier,
            TaskPool.Task<GroupedRows, ?> overflowHandler)
            throws IOException {
        List<GroupedRows.Block> residentBlocks = new ArrayList<>();
        scanBatches(blocks -> {
            List<GroupedRows.Block> groupedBlocks = pool.mapAll(
                    blocks,
                    block -> new GroupedRows.Block(
                            block.getRows(), RowGroups.sort(classifier.apply(block), groupCount, 0)));
            if (isResident()) {
                residentBlocks.addAll(groupedBlocks);
            } else {
                overflowHandler.apply(new GroupedRows(groupedBlocks));
            }
        });
        return new GroupedRows(residentBlocks);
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
