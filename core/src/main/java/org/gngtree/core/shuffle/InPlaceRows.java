package org.gngtree.core.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows of a clustered file that need no sorted copy, because their neighbours in the file belong to the same subtree. It takes less than a
 * byte per row. See journal/bucketed-shuffle.md. Immutable.
 */
public final class InPlaceRows {
    private static final int WINDOW_ROW_COUNT = 256;
    private static final int WINDOW_WORD_COUNT = WINDOW_ROW_COUNT / Long.SIZE;

    /** Rows stay in place if their subtree has this fraction of a window. Reading sparser ones would cost more than copying them. */
    private static final int MIN_FRACTION_DENOMINATOR = 4;

    /** By ascending first row. */
    private final Map<Integer, List<Window>> windowsByNodeId;

    private InPlaceRows(Map<Integer, List<Window>> windowsByNodeId) {
        this.windowsByNodeId = windowsByNodeId;
    }

    /** Returns the rows of {@code treeNodeIds} that are in place. */
    public Selection selectRows(int[] treeNodeIds) {
        BitSet rows = new BitSet();
        List<Window> windows = Arrays.stream(treeNodeIds)
                .mapToObj(treeNodeId -> windowsByNodeId.getOrDefault(treeNodeId, List.of()))
                .flatMap(List::stream)
                .toList();
        int[] nodeIdByRow = new int
                [windows.stream()
                        .mapToInt(window -> window.firstRow + WINDOW_ROW_COUNT)
                        .max()
                        .orElse(0)];
        for (Window window : windows) {
            window.markRows(rows, nodeIdByRow);
        }
        Selection selection = new Selection(new int[rows.cardinality()], new int[rows.cardinality()]);
        for (int index = 0, row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1), index++) {
            selection.rowIndexes[index] = row;
            selection.treeNodeIds[index] = nodeIdByRow[row];
        }
        return selection;
    }

    /** Ascending row indexes, and the tree node id of each. */
    public record Selection(int[] rowIndexes, int[] treeNodeIds) {
        public Selection sliceRows(int start, int end) {
            return new Selection(
                    Arrays.copyOfRange(rowIndexes, start, end), Arrays.copyOfRange(treeNodeIds, start, end));
        }
    }

    /** Receives the tree node ids of a file's rows in order. Not thread-safe. */
    public static final class Builder {
        private final Map<Integer, List<Window>> windowsByNodeId = new HashMap<>();

        /** All zero between windows. */
        private final int[] countByNodeId;

        private final BitSet movedRowIndexes = new BitSet();
        private int rowCount;

        public Builder(int treeNodeCount) {
            countByNodeId = new int[treeNodeCount];
        }

        /** Adds the next {@code addedCount} rows, and returns the indexes in {@code treeNodeIds} of those that do not stay in place. */
        public int[] addRows(int[] treeNodeIds, int addedCount) {
            int[] movedRows = new int[addedCount];
            int movedCount = 0;
            for (int start = 0; start < addedCount; start += WINDOW_ROW_COUNT) {
                int end = Math.min(addedCount, start + WINDOW_ROW_COUNT);
                for (int row = start; row < end; row++) {
                    countByNodeId[treeNodeIds[row]]++;
                }
                Window window = null;
                for (int row = start; row < end; row++) {
                    int treeNodeId = treeNodeIds[row];
                    if (countByNodeId[treeNodeId] * MIN_FRACTION_DENOMINATOR < end - start) {
                        movedRows[movedCount++] = row;
                        movedRowIndexes.set(rowCount + row);
                        continue;
                    }
                    if (window == null || window.treeNodeId != treeNodeId) {
                        window = findOrAddWindow(treeNodeId, rowCount + start);
                    }
                    window.words[(row - start) / Long.SIZE] |= 1L << (row - start);
                }
                for (int row = start; row < end; row++) {
                    countByNodeId[treeNodeIds[row]] = 0;
                }
            }
            rowCount += addedCount;
            return Arrays.copyOf(movedRows, movedCount);
        }

        private Window findOrAddWindow(int treeNodeId, int firstRow) {
            List<Window> windows = windowsByNodeId.computeIfAbsent(treeNodeId, _ -> new ArrayList<>());
            if (windows.isEmpty() || windows.getLast().firstRow != firstRow) {
                windows.add(new Window(treeNodeId, firstRow, new long[WINDOW_WORD_COUNT]));
            }
            return windows.getLast();
        }

        /** Returns the ascending indexes in the file of the rows that do not stay in place. */
        public int[] listMovedRows() {
            return movedRowIndexes.stream().toArray();
        }

        /** The builder must not be used afterwards. */
        public InPlaceRows build() {
            return new InPlaceRows(windowsByNodeId);
        }
    }

    /** {@code words} has a bit for each row from {@code firstRow} on that belongs to {@code treeNodeId}. */
    private record Window(int treeNodeId, int firstRow, long[] words) {
        void markRows(BitSet rows, int[] nodeIdByRow) {
            for (int index = 0; index < words.length; index++) {
                for (long word = words[index]; word != 0; word &= word - 1) {
                    int row = firstRow + index * Long.SIZE + Long.numberOfTrailingZeros(word);
                    rows.set(row);
                    nodeIdByRow[row] = treeNodeId;
                }
            }
        }
    }
}
