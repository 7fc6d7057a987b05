package org.gngtree.core.cells;

import java.io.IOException;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.SegmentSpan;
import org.gngtree.core.tree.Hyperbox;

/**
 * Selects the rows of one segment at a time that may be inside a box: first by the hyperboxes of its leaves, and then by the groups of a
 * {@link CellFile}. Not thread-safe.
 */
public final class BoxFilter {
    /** The rows of a checksummed block of a column. */
    static final int TILE_ROW_COUNT = 1024;

    /** A leaf's hyperbox costs about as many cache misses as its cells, so testing it pays only if it excludes most leaves. */
    private static final double MAX_UNDECIDED_LEAF_SHARE = 0.25;

    /** The leaves of one in this many segments are tested regardless, to keep that share up to date. */
    private static final int LEAF_SAMPLE_INTERVAL = 32;

    private final Hyperbox box;
    private final GroupScanner scanner;

    /** The axes on which the box does not contain the subtree of the current segment. */
    private final int[] boundedAxes;

    private int boundedAxisCount;
    private Hyperbox subtreeBox;

    /** The rows from {@link #firstRow} that may be inside the box, and those that certainly are. */
    private final RowMask undecidedRows = new RowMask();

    private final RowMask insideRows = new RowMask();
    private int firstRow;
    private int endRow;
    private boolean needsCells;
    private boolean testsLeaves;
    private int segmentCount;
    private long testedLeafCount;
    private long undecidedLeafCount;

    /** If {@code box} is inverted on any axis, it intersects no node and no segment may be started. */
    public BoxFilter(Hyperbox box) {
        this.box = box;
        subtreeBox = box;
        scanner = new GroupScanner(box);
        boundedAxes = new int[box.lower().length];
    }

    /** Starts a segment with no rows selected. */
    public void startSegment(Hyperbox enclosingBox, SegmentSpan span) {
        if (!enclosingBox.equals(subtreeBox)) {
            subtreeBox = enclosingBox;
            boundedAxisCount = 0;
            for (int axis = 0; axis < boundedAxes.length; axis++) {
                boundedAxes[boundedAxisCount] = axis;
                boundedAxisCount += containsRange(enclosingBox, axis) ? 0 : 1;
            }
        }
        firstRow = span.firstRow();
        endRow = span.endRow();
        needsCells = false;
        testsLeaves = segmentCount % LEAF_SAMPLE_INTERVAL == 0
                || undecidedLeafCount <= MAX_UNDECIDED_LEAF_SHARE * testedLeafCount;
        segmentCount++;
        undecidedRows.clearRows(endRow - firstRow);
        insideRows.clearRows(endRow - firstRow);
    }

    /** Returns whether {@link #addNode} tests hyperboxes in this segment. If not, inner nodes serve as well as their leaves. */
    public boolean testsLeaves() {
        return testsLeaves;
    }

    /** Selects the rows of {@code node} unless its hyperbox is found to exclude them, and returns their number. */
    public int addNode(IndexNode node) {
        boolean isContained = testsLeaves;
        if (testsLeaves) {
            testedLeafCount++;
            for (int index = 0; index < boundedAxisCount; index++) {
                int axis = boundedAxes[index];
                if (box.lower()[axis] > node.box().upper()[axis]
                        || box.upper()[axis] < node.box().lower()[axis]) {
                    return 0;
                }
                isContained = isContained && containsRange(node.box(), axis);
            }
            undecidedLeafCount += isContained ? 0 : 1;
        }
        needsCells |= !isContained;
        // A large leaf extends beyond the segment.
        int start = Math.max(node.firstRow(), firstRow);
        int end = Math.min(node.getEndRow(), endRow);
        (isContained ? insideRows : undecidedRows).setRows(start - firstRow, end - firstRow);
        return end - start;
    }

    /** Returns whether {@link CellFile#filterRows} must precede {@link #visitRows}. */
    public boolean needsCells() {
        return needsCells;
    }

    /** Passes the selected rows to {@code visitor} in ascending order. */
    public void visitRows(RowVisitor visitor) {
        for (int word = 0; word * Long.SIZE < endRow - firstRow; word++) {
            long inside = insideRows.getWord(word);
            for (long rows = inside | undecidedRows.getWord(word); rows != 0; rows &= rows - 1) {
                visitor.visitRow(
                        firstRow + word * Long.SIZE + Long.numberOfTrailingZeros(rows),
                        (inside & Long.lowestOneBit(rows)) != 0);
            }
        }
    }

    int getFirstRow() {
        return firstRow;
    }

    int getEndRow() {
        return endRow;
    }

    void filterGroup(CellGroup group) throws IOException {
        if (scanner.loadRows(group, undecidedRows, firstRow, endRow)
                && scanner.filterRows(group, subtreeBox, boundedAxes, boundedAxisCount)) {
            scanner.storeRows(group, undecidedRows, insideRows, firstRow);
        }
    }

    private boolean containsRange(Hyperbox inner, int axis) {
        return box.lower()[axis] <= inner.lower()[axis] && box.upper()[axis] >= inner.upper()[axis];
    }

    /** Receives the rows of {@link #visitRows}. */
    @FunctionalInterface
    public interface RowVisitor {
        /** Receives a row index of the shard, and whether the row is certainly inside the box. */
        void visitRow(int row, boolean isInside);
    }
}
