package org.gngtree.core.cells;

import java.io.IOException;
import java.util.List;
import org.gngtree.core.filter.BoxBounds;
import org.gngtree.core.filter.QueryCells;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.SegmentSpan;
import org.gngtree.core.tree.Hyperbox;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of one segment at a time that may be inside a box: first by the hyperboxes of its leaves, and then by the groups of a
 * {@link CellFile}. Not thread-safe.
 */
public final class BoxFilter {
    /** The rows of a checksummed block of a column. */
    static final int TILE_ROW_COUNT = 1024;

    private final Hyperbox box;
    private final GroupScanner scanner;

    private final QueryCells queryCells;
    private Hyperbox subtreeBox;

    /** The rows from {@link #firstRow} that may be inside the box, and those that certainly are. */
    private final SegmentMask undecidedRows = new SegmentMask();

    private final SegmentMask insideRows = new SegmentMask();
    private int firstRow;
    private int endRow;
    private boolean needsCells;

    /** If {@code box} is inverted on any axis, it intersects no node and no segment may be started. */
    public BoxFilter(Hyperbox box) {
        this.box = box;
        subtreeBox = box;
        scanner = new GroupScanner(box);
        queryCells = new QueryCells(box.lower().length);
    }

    /** Starts a segment with the rows of the coded leaves that their hyperboxes and {@code idTest} do not exclude, and returns their number. */
    public int startSegment(IndexSubtree subtree, SegmentSpan span, IdRangeTest idTest) {
        if (!subtree.getRegion().box().equals(subtreeBox)) {
            subtreeBox = subtree.getRegion().box();
            queryCells.encodeQuery(box, subtreeBox, subtree.getGrid());
        }
        firstRow = span.firstRow();
        endRow = span.endRow();
        needsCells = false;
        undecidedRows.clearRows(endRow - firstRow);
        insideRows.clearRows(endRow - firstRow);
        IndexSegment segment = subtree.getSegment(span);
        // Reading a leaf's ids is a cache miss, which is needless if the whole subtree's are acceptable.
        IndexNode root = subtree.getRoot();
        boolean acceptsAllIds =
                idTest.acceptsIds(root.minId(), root.minId()) && idTest.acceptsIds(root.maxId(), root.maxId());
        int rowCount = 0;
        for (int firstLeaf = 0; firstLeaf < segment.getCodedLeafCount(); firstLeaf += Long.SIZE) {
            rowCount += selectLeaves(segment, firstLeaf, acceptsAllIds ? null : idTest);
        }
        return rowCount;
    }

    /** Tests up to 64 leaves, and returns the number of selected rows. */
    private int selectLeaves(IndexSegment segment, int firstLeaf, @Nullable IdRangeTest idTest) {
        List<IndexNode> nodes = segment.getCodedLeaves();
        long allLeaves = -1L >>> Math.max(0, firstLeaf + Long.SIZE - segment.getCodedLeafCount());
        long leaves = segment.getLeafBoxes().selectIntersecting(queryCells, firstLeaf, allLeaves);
        long mayBeContained = segment.getLeafBoxes().selectContained(queryCells, firstLeaf, leaves);
        int rowCount = 0;
        for (; leaves != 0; leaves &= leaves - 1) {
            int leaf = firstLeaf + Long.numberOfTrailingZeros(leaves);
            if (idTest == null
                    || idTest.acceptsIds(
                            nodes.get(leaf).minId(), nodes.get(leaf).maxId())) {
                boolean isContained = (mayBeContained & Long.lowestOneBit(leaves)) != 0
                        && BoxBounds.containsBox(box, nodes.get(leaf).box());
                needsCells |= !isContained;
                int end = segment.getLeafEndRow(leaf) - firstRow;
                (isContained ? insideRows : undecidedRows).setRows(end - segment.getLeafRowCount(leaf), end);
                rowCount += segment.getLeafRowCount(leaf);
            }
        }
        return rowCount;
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
                && scanner.filterRows(group, subtreeBox, queryCells.getAxes(), queryCells.getAxisCount())) {
            scanner.storeRows(group, undecidedRows, insideRows, firstRow);
        }
    }

    /** Excludes leaves by their ids. */
    @FunctionalInterface
    public interface IdRangeTest {
        /** Returns whether a row with an id in the inclusive range can be a hit. */
        boolean acceptsIds(long minId, long maxId);
    }

    /** Receives the rows of {@link #visitRows}. */
    @FunctionalInterface
    public interface RowVisitor {
        /** Receives a row index of the shard, and whether the row is certainly inside the box. */
        void visitRow(int row, boolean isInside);
    }
}
