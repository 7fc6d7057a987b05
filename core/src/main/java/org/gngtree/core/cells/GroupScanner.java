package org.gngtree.core.cells;

import java.io.IOException;
import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.tree.Hyperbox;

/**
 * Tests rows of one {@link CellGroup} at a time against a box. It reads the columns by descending selectivity, only in the tiles that
 * still have rows, and stops when reading those rows costs less. Not thread-safe.
 */
final class GroupScanner {
    private static final int TILE_WORD_COUNT = BoxFilter.TILE_ROW_COUNT / Long.SIZE;

    /** The cost of starting a read, in tiles of a column. */
    private static final int READ_COST = 6;

    /** The cost of reading a row, in tiles of a column, with an allowance for rows that are not cached. */
    private static final int ROW_COST = 16;

    private static final int KEY_INDEX_MASK = Integer.highestOneBit(RowBlock.MAX_DIMENSION) * 2 - 1;

    private final Hyperbox box;
    private final RecordReader reader = new RecordReader();

    /** For each unread axis, the bits of its estimated pass rate, with its index in place of the lowest ones. */
    private final int[] axisKeys;

    /** Masks of the group's rows: those that pass the current tests, and those that overlap the box. */
    private final long[] remainingRows = new long[CellFileWriter.MAX_GROUP_TILE_COUNT * TILE_WORD_COUNT];

    private final long[] overlappingRows = new long[remainingRows.length];
    private byte[] errors = {};
    private int firstWord;
    private int endWord;

    /** The mask of the tiles with remaining rows, and the number of those rows. */
    private int tiles;

    private int rowCount;

    GroupScanner(Hyperbox box) {
        this.box = box;
        axisKeys = new int[box.lower().length];
    }

    /** Moves the rows of {@code group} out of the mask of a segment, and returns whether there are any. */
    boolean loadRows(CellGroup group, SegmentMask undecided, int firstRow, int endRow) {
        firstWord = Math.max(0, firstRow - group.firstRow()) / Long.SIZE;
        endWord = Math.ceilDiv(Math.min(endRow, group.endRow()) - group.firstRow(), Long.SIZE);
        tiles = 0;
        rowCount = 0;
        for (int word = firstWord; word < endWord; word++) {
            int row = group.firstRow() + word * Long.SIZE;
            remainingRows[word] =
                    undecided.getBits(row - firstRow) & (-1L >>> Math.max(0, row + Long.SIZE - group.endRow()));
            if (remainingRows[word] != 0) {
                undecided.flipBits(row - firstRow, remainingRows[word]);
                countRows(word / TILE_WORD_COUNT, Long.bitCount(remainingRows[word]));
            }
        }
        return rowCount > 0;
    }

    /** Filters the loaded rows, which lie in {@code enclosingBox}, by the first {@code axisCount} of {@code axes}. Returns whether any is left. */
    boolean filterRows(CellGroup group, Hyperbox enclosingBox, int[] axes, int axisCount) throws IOException {
        if (!group.isExact()) {
            readErrors(group);
        }
        boolean hasReadAllAxes = retainOverlappingRows(group, axes, axisCount);
        if (rowCount == 0) {
            return false;
        }
        System.arraycopy(remainingRows, firstWord, overlappingRows, firstWord, endWord - firstWord);
        if (!hasReadAllAxes || !retainInsideRows(group, enclosingBox, axes, axisCount)) {
            Arrays.fill(remainingRows, firstWord, endWord, 0);
        }
        return true;
    }

    /** Adds the result of {@link #filterRows} to the masks of its segment. */
    void storeRows(CellGroup group, SegmentMask undecided, SegmentMask inside, int firstRow) {
        for (int word = firstWord; word < endWord; word++) {
            if (overlappingRows[word] != 0) {
                int offset = group.firstRow() + word * Long.SIZE - firstRow;
                undecided.flipBits(offset, overlappingRows[word] & ~remainingRows[word]);
                inside.flipBits(offset, remainingRows[word]);
            }
        }
    }

    /** Returns false if it stopped before the last axis. */
    private boolean retainOverlappingRows(CellGroup group, int[] axes, int axisCount) throws IOException {
        CellGrid grid = group.grid();
        for (int index = 0; index < axisCount; index++) {
            int axis = axes[index];
            float passRate = grid.estimatePassRate(axis, box.lower()[axis], box.upper()[axis]);
            axisKeys[index] = (Float.floatToRawIntBits(passRate) & ~KEY_INDEX_MASK) | index;
        }
        for (int unreadCount = axisCount; unreadCount > 0; unreadCount--) {
            int key = removeMinKey(axisCount);
            // Reading all axes, and then all of them again, also saves the reads of the rows that prove to be inside.
            if (!isWorthReading(Math.max(1 - Float.intBitsToFloat(key), 1f / (unreadCount + axisCount)))) {
                return false;
            }
            int axis = axes[key & KEY_INDEX_MASK];
            filterAxis(
                    group,
                    axis,
                    new CellTest(
                            grid.findCell(axis, box.lower()[axis]), grid.findCell(axis, box.upper()[axis]), false));
        }
        return true;
    }

    /** Returns false if it stopped before the last axis. Few groups get here, so a second pass is faster than two tests in the first. */
    private boolean retainInsideRows(CellGroup group, Hyperbox enclosingBox, int[] axes, int axisCount)
            throws IOException {
        for (int index = 0; index < axisCount; index++) {
            int axis = axes[index];
            float lower = box.lower()[axis];
            float upper = box.upper()[axis];
            int min = lower <= enclosingBox.lower()[axis] ? 0 : group.grid().findCell(axis, lower) + 1;
            int max = upper >= enclosingBox.upper()[axis]
                    ? CellGrid.MAX_CELL
                    : group.grid().findCell(axis, upper) - 1;
            if (min > max || !isWorthReading(1f / (axisCount - index))) {
                return false;
            }
            filterAxis(group, axis, new CellTest(min, max, true));
        }
        return true;
    }

    /** Returns whether a column costs less than reading {@code savedShare} of the remaining rows. */
    private boolean isWorthReading(float savedShare) {
        return savedShare * rowCount * ROW_COST >= READ_COST + Integer.bitCount(tiles);
    }

    /** Few axes are read, so selection is faster than sorting. */
    private int removeMinKey(int keyCount) {
        int minKey = Integer.MAX_VALUE;
        for (int index = 0; index < keyCount; index++) {
            minKey = Math.min(minKey, axisKeys[index]);
        }
        axisKeys[minKey & KEY_INDEX_MASK] = Integer.MAX_VALUE;
        return minKey;
    }

    private void readErrors(CellGroup group) throws IOException {
        errors = errors.length > 0 ? errors : new byte[remainingRows.length * Long.SIZE];
        loadTiles(group, group.getErrorColumn());
        for (int unread = tiles; unread != 0; unread &= unread - 1) {
            int word = Integer.numberOfTrailingZeros(unread) * TILE_WORD_COUNT;
            System.arraycopy(
                    reader.getBytes(),
                    reader.locateRecord(word),
                    errors,
                    word * Long.SIZE,
                    Math.min(TILE_WORD_COUNT, endWord - word) * Long.SIZE);
        }
    }

    private void filterAxis(CellGroup group, int axis, CellTest test) throws IOException {
        loadTiles(group, group.getColumn(axis));
        int unread = tiles;
        tiles = 0;
        rowCount = 0;
        for (; unread != 0; unread &= unread - 1) {
            int tile = Integer.numberOfTrailingZeros(unread);
            int start = Math.max(firstWord, tile * TILE_WORD_COUNT);
            int end = Math.min(endWord, (tile + 1) * TILE_WORD_COUNT);
            int offset = reader.locateRecord(start) - start * Long.SIZE;
            countRows(
                    tile,
                    group.isExact()
                            ? CellKernels.SELECTED.retainRows(
                                    reader.getBytes(), offset, test.min, test.max, remainingRows, start, end)
                            : filterDecodedWords(test, offset, start, end));
        }
    }

    /** Returns the number of rows that remain. Word 0 would be at {@code offset} of the loaded bytes. */
    private int filterDecodedWords(CellTest test, int offset, int start, int end) {
        byte[] cells = reader.getBytes();
        int count = 0;
        for (int word = start; word < end; word++) {
            int row = word * Long.SIZE;
            remainingRows[word] &= test.needsCertainty
                    ? CellKernels.SELECTED.findContainedRows(
                            cells, offset + row, errors, row, (byte) test.min, (byte) test.max)
                    : CellKernels.SELECTED.findOverlappingRows(
                            cells, offset + row, errors, row, (byte) test.min, (byte) test.max);
            count += Long.bitCount(remainingRows[word]);
        }
        return count;
    }

    private void countRows(int tile, int count) {
        rowCount += count;
        tiles |= Math.min(count, 1) << tile;
    }

    private void loadTiles(CellGroup group, BlockLayout column) throws IOException {
        int endTile = Integer.SIZE - Integer.numberOfLeadingZeros(tiles);
        reader.loadRecords(
                group.source(),
                column,
                Integer.numberOfTrailingZeros(tiles) * TILE_WORD_COUNT,
                Math.min(endWord, endTile * TILE_WORD_COUNT));
    }

    /** Passes the rows whose true cell may be, or with {@code needsCertainty} must be, from {@code min} to {@code max}. */
    private record CellTest(int min, int max, boolean needsCertainty) {}
}
