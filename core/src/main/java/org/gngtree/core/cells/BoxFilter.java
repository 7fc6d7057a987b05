package org.gngtree.core.cells;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.SegmentSpan;
import org.gngtree.core.tree.Hyperbox;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of one segment at a time that may be inside a box. It reads the columns of a {@link CellFile} by descending
 * selectivity, only in the tiles that still have rows, and stops when reading those rows costs less. Not thread-safe.
 */
public final class BoxFilter {
    /** The rows of a checksummed block of a column. */
    static final int TILE_ROW_COUNT = 1024;

    private static final int TILE_WORD_COUNT = TILE_ROW_COUNT / Long.SIZE;
    private static final int MAX_TILE_COUNT = CodeSegment.MAX_ROW_COUNT / TILE_ROW_COUNT + 1;

    /** Copying this many unneeded tiles costs about as much as another system call. */
    private static final int MAX_GAP_TILE_COUNT = 6;

    /** The cost of reading a row in tiles of a column, with an allowance for rows that are not cached. */
    private static final int ROW_COST = 16;

    /** Makes a sigmoid over the range of a segment resemble the distribution function of its rows. */
    private static final double SIGMOID_SLOPE = 7;

    private static final byte[] NO_ERRORS = new byte[Long.SIZE];

    private final Hyperbox box;
    private final RecordReader reader = new RecordReader();

    /** The axes on which the box does not contain the subtree of the current segment. */
    private int[] boundedAxes = {};

    private @Nullable Hyperbox subtreeBox;

    /** The bounds of the leaves that need cells, on the bounded axes. */
    private final Hyperbox range;

    /** The bits of an axis' estimated pass rate in the high half, and the axis in the low half; ascending. */
    private final long[] rankedAxes;

    private int rankedAxisCount;

    /** Masks of the rows from {@link #firstRow}: those not excluded, and those inside the box on the axes read so far. */
    private final long[] remainingRows = new long[MAX_TILE_COUNT * TILE_WORD_COUNT];

    private final long[] insideRows = new long[remainingRows.length];

    /** The rows of the leaves that the box contains. */
    private final long[] containedRows = new long[remainingRows.length];

    private byte[] errors = {};
    private int firstRow;
    private int endRow;
    private boolean needsCells;

    public BoxFilter(Hyperbox box) {
        this.box = box;
        rankedAxes = new long[box.lower().length];
        range = new Hyperbox(new float[rankedAxes.length], new float[rankedAxes.length]);
    }

    /** Starts a segment with no rows selected. */
    public void startSegment(Hyperbox enclosingBox, SegmentSpan span) {
        if (!enclosingBox.equals(subtreeBox)) {
            subtreeBox = enclosingBox;
            boundedAxes = IntStream.range(0, rankedAxes.length)
                    .filter(axis -> !containsRange(enclosingBox, axis))
                    .toArray();
        }
        firstRow = span.firstRow() - span.firstRow() % TILE_ROW_COUNT;
        endRow = span.endRow();
        needsCells = false;
        Arrays.fill(range.lower(), Float.POSITIVE_INFINITY);
        Arrays.fill(range.upper(), Float.NEGATIVE_INFINITY);
        Arrays.fill(remainingRows, 0);
        Arrays.fill(insideRows, -1);
        Arrays.fill(containedRows, 0);
    }

    /** Selects the rows of {@code leaf} unless its hyperbox excludes them, and returns whether it did. */
    public boolean addLeaf(IndexNode leaf) {
        float[] lower = leaf.box().lower();
        float[] upper = leaf.box().upper();
        boolean isContained = true;
        for (int axis : boundedAxes) {
            if (box.lower()[axis] > upper[axis] || box.upper()[axis] < lower[axis]) {
                return false;
            }
            isContained = isContained && containsRange(leaf.box(), axis);
        }
        if (!isContained) {
            needsCells = true;
            for (int axis : boundedAxes) {
                range.lower()[axis] = Math.min(range.lower()[axis], lower[axis]);
                range.upper()[axis] = Math.max(range.upper()[axis], upper[axis]);
            }
        }
        long[] mask = isContained ? containedRows : remainingRows;
        int end = leaf.getEndRow() - firstRow;
        for (int row = leaf.firstRow() - firstRow; row < end; row += Long.SIZE - row % Long.SIZE) {
            mask[row / Long.SIZE] |= -1L >>> Math.max(0, Long.SIZE - (end - row)) << (row % Long.SIZE);
        }
        return true;
    }

    /** Returns whether {@link CellFile#filterRows} must precede {@link #visitRows}. */
    public boolean needsCells() {
        return needsCells;
    }

    /** Passes the selected rows to {@code visitor} in ascending order. */
    public void visitRows(RowVisitor visitor) {
        for (int word = 0; word * Long.SIZE < endRow - firstRow; word++) {
            long inside = containedRows[word] | insideRows[word];
            for (long rows = containedRows[word] | remainingRows[word]; rows != 0; rows &= rows - 1) {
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

    void rankAxes() {
        rankedAxisCount = 0;
        for (int axis : boundedAxes) {
            if (!containsRange(range, axis)) {
                double passRate = estimateRank(axis, box.upper()[axis]) - estimateRank(axis, box.lower()[axis]);
                rankedAxes[rankedAxisCount++] =
                        ((long) Float.floatToRawIntBits(passRate > 0 ? (float) passRate : 0) << Integer.SIZE) | axis;
            }
        }
        Arrays.sort(rankedAxes, 0, rankedAxisCount);
    }

    void filterGroup(CellGroup group) throws IOException {
        new GroupScan(group).filterRows();
    }

    private boolean containsRange(Hyperbox inner, int axis) {
        return box.lower()[axis] <= inner.lower()[axis] && box.upper()[axis] >= inner.upper()[axis];
    }

    /** Estimates the share of the rows below {@code value}, minus a half. */
    private double estimateRank(int axis, float value) {
        double lower = range.lower()[axis];
        double position = SIGMOID_SLOPE * ((value - lower) / (range.upper()[axis] - lower) - 0.5);
        return position / Math.sqrt(1 + position * position) / 2;
    }

    /** Receives the rows of {@link #visitRows}. */
    @FunctionalInterface
    public interface RowVisitor {
        /** Receives a row index of the shard, and whether the row is certainly inside the box. */
        void visitRow(int row, boolean isInside);
    }

    /** Receives the verified bytes of a tile, for the words from {@code firstWord} below {@code endWord}. */
    @FunctionalInterface
    private interface TileVisitor {
        void visitTile(byte[] bytes, int offset, int firstWord, int endWord);
    }

    /** The part of the segment that is in one group. */
    private final class GroupScan {
        private final CellGroup group;

        /** The word of the group's first row, which may be negative, and the word after its last row in the segment. */
        private final int groupWord;

        private final int endWord;

        /** The tiles with remaining rows. */
        private long tiles;

        private int rowCount;

        GroupScan(CellGroup group) {
            this.group = group;
            groupWord = (group.firstRow() - firstRow) / Long.SIZE;
            endWord =
                    Math.min(groupWord + group.firstColumn().recordCount(), Math.ceilDiv(endRow - firstRow, Long.SIZE));
            for (int word = Math.max(0, groupWord); word < endWord; word++) {
                countRows(word);
            }
        }

        void filterRows() throws IOException {
            if (!group.isExact()) {
                errors = errors.length > 0 ? errors : new byte[MAX_TILE_COUNT * TILE_ROW_COUNT];
                readTiles(
                        group.getErrorColumn(),
                        tiles,
                        (bytes, offset, first, end) ->
                                System.arraycopy(bytes, offset, errors, first * Long.SIZE, (end - first) * Long.SIZE));
            }
            for (int rank = 0; rank < rankedAxisCount && tiles != 0; rank++) {
                // The last axis also saves the reads of the rows that prove to be inside.
                double savedShare = Math.max(
                        1 - Float.intBitsToFloat((int) (rankedAxes[rank] >> Integer.SIZE)),
                        1.0 / (rankedAxisCount - rank));
                if (savedShare * rowCount * ROW_COST < MAX_GAP_TILE_COUNT + Long.bitCount(tiles)) {
                    Arrays.fill(insideRows, Math.max(0, groupWord), endWord, 0);
                    return;
                }
                filterAxis((int) rankedAxes[rank]);
            }
        }

        private void filterAxis(int axis) throws IOException {
            int min = group.grid().findCell(axis, box.lower()[axis]);
            int max = group.grid().findCell(axis, box.upper()[axis]);
            int minInside = box.lower()[axis] <= range.lower()[axis] ? 0 : min + 1;
            int maxInside = box.upper()[axis] >= range.upper()[axis] ? CellGrid.MAX_CELL : max - 1;
            byte[] rowErrors = group.isExact() ? NO_ERRORS : errors;
            int errorStride = group.isExact() ? 0 : Long.SIZE;
            long selectedTiles = tiles;
            tiles = 0;
            rowCount = 0;
            readTiles(group.getColumn(axis), selectedTiles, (cells, tileOffset, first, end) -> {
                for (int word = first, offset = tileOffset; word < end; word++, offset += Long.SIZE) {
                    remainingRows[word] &= CellKernels.SELECTED.findOverlappingRows(
                            cells, offset, rowErrors, word * errorStride, (byte) min, (byte) max);
                    insideRows[word] &= minInside > maxInside
                            ? 0
                            : CellKernels.SELECTED.findContainedRows(
                                    cells, offset, rowErrors, word * errorStride, (byte) minInside, (byte) maxInside);
                    countRows(word);
                }
            });
        }

        private void countRows(int word) {
            int count = Long.bitCount(remainingRows[word]);
            rowCount += count;
            tiles |= (long) Math.min(count, 1) << (word / TILE_WORD_COUNT);
        }

        private void readTiles(BlockLayout column, long selectedTiles, TileVisitor visitor) throws IOException {
            int loadedEndTile = 0;
            for (long unread = selectedTiles; unread != 0; unread &= unread - 1) {
                int tile = Long.numberOfTrailingZeros(unread);
                int word = tile * TILE_WORD_COUNT;
                if (tile >= loadedEndTile) {
                    loadedEndTile = tile;
                    for (int gap = 0;
                            gap <= MAX_GAP_TILE_COUNT;
                            gap = Long.numberOfTrailingZeros(unread >>> loadedEndTile)) {
                        loadedEndTile += gap + 1;
                    }
                    reader.loadRecords(
                            group.source(),
                            column,
                            word - groupWord,
                            Math.min(endWord, loadedEndTile * TILE_WORD_COUNT) - groupWord);
                }
                visitor.visitTile(
                        reader.getBytes(),
                        reader.locateRecord(word - groupWord),
                        word,
                        Math.min(endWord, word + TILE_WORD_COUNT));
            }
        }
    }
}
