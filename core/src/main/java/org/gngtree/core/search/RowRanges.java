package org.gngtree.core.search;

import java.util.Arrays;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.shard.CodedRows;
import org.gngtree.core.shard.PlaneTree;

/**
 * The rows of one {@link SubtreeVisit} that the splitting hyperplanes do not exclude, as ascending ranges. Each keeps its lower
 * bound, because the limit of a kNN query may fall before the range is scanned.
 */
final class RowRanges {

    private static final int INITIAL_CAPACITY = 2;

    private final SubtreeVisit visit;
    private final QueryShape shape;

    private int[] firstRows = new int[INITIAL_CAPACITY];
    private int[] endRows = new int[INITIAL_CAPACITY];
    private double[] lowerBounds = new double[INITIAL_CAPACITY];
    private int rangeCount;

    /** Selects the rows of {@code visit} that can be within {@code limit}. */
    RowRanges(SubtreeVisit visit, QueryShape shape, double limit) {

        this.visit = visit;
        this.shape = shape;
        double lowerBound = Math.max(
                visit.lowerBound(),
                shape.measureRegion(visit.subtree().getRegion()).lowerBound());
        PlaneTree tree = visit.subtree().getPlaneTree();
        // A box reaches so far along an oblique normal that planes exclude little beside the hyperboxes of the leaves.
        if (tree == null
                || shape instanceof QueryShape.Box
                || lowerBound > limit
                || limit == Double.POSITIVE_INFINITY) {
            addRange(visit.firstRow(), visit.endRow(), lowerBound);
        } else {
            addChildren(tree, visit.halfspace(), lowerBound, limit);
        }
    }

    private void addChildren(PlaneTree tree, Halfspace parent, double parentBound, double limit) {
        SplitPlanes.ChildBounds bounds = tree.getPlanes().new ChildBounds(shape.getCentre(), parent);
        for (int position = 0; position < tree.getChildCount(); position++) {
            int firstRow = tree.getFirstRow(position);
            int endRow = tree.getFirstRow(position + 1);
            if (!visit.overlapsRows(firstRow, endRow)) {
                continue;
            }
            double lowerBound = Math.max(parentBound, bounds.computeLowerBound(tree.getChildIndex(position), limit));
            if (lowerBound <= limit) {
                PlaneTree child = tree.getChild(position);
                if (child == null) {
                    addRange(firstRow, endRow, lowerBound);
                } else {
                    addChildren(child, bounds.computeHalfspace(tree.getChildIndex(position)), lowerBound, limit);
                }
            }
        }
    }

    private void addRange(int firstRow, int endRow, double lowerBound) {
        if (rangeCount == firstRows.length) {
            firstRows = Arrays.copyOf(firstRows, 2 * rangeCount);
            endRows = Arrays.copyOf(endRows, 2 * rangeCount);
            lowerBounds = Arrays.copyOf(lowerBounds, 2 * rangeCount);
        }
        firstRows[rangeCount] = firstRow;
        endRows[rangeCount] = endRow;
        lowerBounds[rangeCount++] = lowerBound;
    }

    /** Returns whether a row from {@code firstRow} below {@code endRow} can be within {@code limit}. */
    boolean overlapsRows(int firstRow, int endRow, double limit) {
        for (int range = findRange(firstRow); range < rangeCount && firstRows[range] < endRow; range++) {
            if (lowerBounds[range] <= limit) {
                return true;
            }
        }
        return false;
    }

    /** Returns the blocks of the codes of {@code segment} that have such a row. */
    long[] selectBlocks(CodedRows segment, int firstRow, int endRow, double limit) {
        long[] blocks = new long[CodeSegment.MAX_BLOCK_COUNT / Long.SIZE];
        for (int range = findRange(firstRow); range < rangeCount && firstRows[range] < endRow; range++) {
            int start = segment.countCodesBefore(Math.max(firstRow, firstRows[range]));
            int end = segment.countCodesBefore(Math.min(endRow, endRows[range]));
            if (lowerBounds[range] <= limit && start < end) {
                setBits(blocks, start / CodeSegment.BLOCK_ROW_COUNT, Math.ceilDiv(end, CodeSegment.BLOCK_ROW_COUNT));
            }
        }
        return blocks;
    }

    private static void setBits(long[] words, int start, int end) {
        for (int word = start / Long.SIZE; word * Long.SIZE < end; word++) {
            words[word] |= (-1L << Math.max(0, start - word * Long.SIZE))
                    & (-1L >>> Math.max(0, (word + 1) * Long.SIZE - end));
        }
    }

    /** Returns the first range that ends after {@code row}. */
    private int findRange(int row) {
        return Math.abs(Arrays.binarySearch(endRows, 0, rangeCount, row) + 1);
    }
}
