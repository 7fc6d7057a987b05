package org.gngtree.core.tree;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowPayloads;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.kernel.NearestCentreFinder;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the rows of a tree node to its children and regroups them in place, in one pass. Holds about 256 KB of scratch
 * space, so is not thread-safe.
 *
 * <p>A node is a range of {@code rowOrder}, which lists ascending indexes of the block. Each assigned row is copied to its
 * child's page, and a full page overwrites rows that have already been read and are still in the cache. A child thus ends
 * up as a list of long runs, which the next pass reads about as fast as sequential memory. The rows of a child keep their
 * order.
 */
final class RowPartitioner {
    private static final int PAGE_BYTES = 8192;

    private final RowBlock rows;
    private final int[] rowOrder;
    private final int pageRowCount;

    /** One page per child. */
    private final RowBlock pages;

    private final int[] pendingRowCounts = new int[Splitter.MAX_CHILD_COUNT];
    private final int[] batchChildren = new int[NearestCentreFinder.BATCH_SIZE];
    private final long[] batchIds = new long[NearestCentreFinder.BATCH_SIZE];

    /** The child of each full page of the current node, in the order in which they were written. */
    private final int[] pageChildren;

    /** The payload handles of {@link #rows}, or null if it has none, and those of {@link #pages}. */
    private final long @Nullable [] payloadHandles;

    private final long[] pageHandles;

    private int fullPageCount;
    private LeafAccumulator @Nullable [] leaves;

    RowPartitioner(RowBlock rows, int[] rowOrder) {
        this.rows = rows;
        this.rowOrder = rowOrder;
        int maxPageRowCount = Math.ceilDiv(PAGE_BYTES, rows.getDimension() * Float.BYTES);
        this.pageRowCount = Math.clamp(rowOrder.length / Splitter.MAX_CHILD_COUNT, 1, maxPageRowCount);
        this.pages = new RowBlock(rows.getDimension(), pageRowCount * Splitter.MAX_CHILD_COUNT);
        this.pageChildren = new int[rowOrder.length / pageRowCount];
        RowPayloads payloads = rows.findPayloads();
        this.payloadHandles = payloads == null ? null : payloads.getHandles();
        this.pageHandles = new long[payloads == null ? 0 : pages.getIds().length];
    }

    /**
     * Splits the node from {@code rowOrder[start]} to {@code rowOrder[end - 1]}.
     *
     * @param childLeaves if not null, element i receives the rows of child i while they are in the cache
     * @return the position in {@code rowOrder} of each child, followed by {@code end}
     */
    int[] partition(Splitter splitter, int start, int end, LeafAccumulator @Nullable [] childLeaves) {
        fullPageCount = 0;
        leaves = childLeaves;
        Splitter.Assigner assigner = splitter.createAssigner();
        for (int position = start; position < end; position += batchChildren.length) {
            int rowCount = Math.min(batchChildren.length, end - position);
            loadIds(position, rowCount);
            assigner.assignBatch(rows, rowOrder, position, rowCount, batchChildren, 0);
            moveBatch(position, rowCount, start);
        }
        int[] childStarts = computeChildStarts(splitter.getChildCount(), start);
        groupPages(childStarts, start, end);
        return childStarts;
    }

    /** Runs before the assignment, so that the cache misses of the ids overlap with those of the values. */
    private void loadIds(int position, int rowCount) {
        long[] ids = rows.getIds();
        for (int index = 0; index < rowCount; index++) {
            batchIds[index] = ids[rowOrder[position + index]];
        }
    }

    private void moveBatch(int position, int rowCount, int nodeStart) {
        int dimension = rows.getDimension();
        for (int index = 0; index < rowCount; index++) {
            int child = batchChildren[index];
            int pageRow = child * pageRowCount + pendingRowCounts[child]++;
            System.arraycopy(
                    rows.getValues(),
                    rowOrder[position + index] * dimension,
                    pages.getValues(),
                    pageRow * dimension,
                    dimension);
            pages.getIds()[pageRow] = batchIds[index];
            if (payloadHandles != null) {
                pageHandles[pageRow] = payloadHandles[rowOrder[position + index]];
            }
            if (pendingRowCounts[child] == pageRowCount) {
                writePage(child, nodeStart + fullPageCount * pageRowCount);
                pageChildren[fullPageCount++] = child;
            }
        }
    }

    /** Moves the pending rows of {@code child} to the indexes from {@code rowOrder[position]} on. */
    private void writePage(int child, int position) {
        int end = position + pendingRowCounts[child];
        if (leaves != null && position < end) {
            leaves[child].addRows(pages, child * pageRowCount, pendingRowCounts[child]);
        }
        for (int start = position; start < end; ) {
            int runLength = RowBlock.measureRun(rowOrder, start, end);
            int pageRow = child * pageRowCount + start - position;
            rows.copyRows(pages, pageRow, rowOrder[start], runLength);
            if (payloadHandles != null) {
                System.arraycopy(pageHandles, pageRow, payloadHandles, rowOrder[start], runLength);
            }
            start += runLength;
        }
        pendingRowCounts[child] = 0;
    }

    private int[] computeChildStarts(int childCount, int start) {
        int[] childStarts = new int[childCount + 1];
        for (int page = 0; page < fullPageCount; page++) {
            childStarts[pageChildren[page] + 1] += pageRowCount;
        }
        childStarts[0] = start;
        for (int child = 0; child < childCount; child++) {
            childStarts[child + 1] += childStarts[child] + pendingRowCounts[child];
        }
        return childStarts;
    }

    /** Writes the partial pages after the full ones, and sorts the node's range of {@link #rowOrder} by child. */
    private void groupPages(int[] childStarts, int start, int end) {
        int[] grouped = new int[end - start];
        int[] heads = childStarts.clone();
        int position = start;
        for (int page = 0; page < fullPageCount; page++, position += pageRowCount) {
            System.arraycopy(rowOrder, position, grouped, heads[pageChildren[page]] - start, pageRowCount);
            heads[pageChildren[page]] += pageRowCount;
        }
        for (int child = 0; child < childStarts.length - 1; child++) {
            int rowCount = pendingRowCounts[child];
            writePage(child, position);
            System.arraycopy(rowOrder, position, grouped, heads[child] - start, rowCount);
            position += rowCount;
        }
        System.arraycopy(grouped, 0, rowOrder, start, grouped.length);
    }
}
