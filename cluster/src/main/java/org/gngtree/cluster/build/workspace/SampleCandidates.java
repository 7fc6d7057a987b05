package org.gngtree.cluster.build.workspace;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.SampleSelectors;

/**
 * The rows that a pass over a partition keeps for the next level's sample, in id order. They are dropped as soon as they exceed the
 * {@link CacheBudget}. Not thread-safe.
 */
final class SampleCandidates implements AutoCloseable {
    private final CacheBudget budget;
    private final SampleSelectors selectors;
    private final Queue<RowBlock> blocks = new ArrayDeque<>();
    private long reservedBytes;
    private boolean isClosed;

    SampleCandidates(CacheBudget budget, SampleSelectors selectors) {
        this.budget = budget;
        this.selectors = selectors;
    }

    /** Copies the selected rows of {@code block}, whose row i has reached {@code treeNodeIds[i]}. */
    void addSelectedRows(RowBlock block, int[] treeNodeIds) {
        int[] selected = isClosed ? new int[0] : selectors.selectRows(block.getIds()[0], treeNodeIds);
        if (selected.length == 0) {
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
    }

    boolean includesSamples(SampleSelectors sampleSelectors) {
        return !isClosed && selectors.includesSamples(sampleSelectors);
    }

    /** Appends row {@code id} to {@code destination}, and frees the blocks before it. Ids must ascend from call to call. */
    void takeRow(long id, RowBlock destination) {
        int row;
        while ((row = Arrays.binarySearch(blocks.element().getIds(), id)) < 0) {
            blocks.remove();
        }
        destination.addRow(blocks.element(), row);
    }

    /** Makes the caller responsible for releasing {@code byteCount} of the reserved bytes. */
    void transferBytes(long byteCount) {
        reservedBytes -= byteCount;
    }

    @Override
    public void close() {
        isClosed = true;
        blocks.clear();
        budget.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }
}
