package org.gngtree.core.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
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

    /** Returns the number of rows of {@code treeNodeIds} that are in place. */
    public int countRows(int[] treeNodeIds) {
        int rowCount = 0;
        for (int treeNodeId : treeNodeIds) {
            for (Window window : windowsByNodeId.getOrDefault(treeNodeId, List.of())) {
                rowCount += window.countRows();
            }
        }
        return rowCount;
    }

    /** Returns those from {@code start} below {@code end}, in file order, of the rows that {@link #countRows} counts. */
    public Selection selectRows(int[] treeNodeIds, int start, int end) {
        List<Window> windows = Arrays.stream(treeNodeIds)
                .mapToObj(treeNodeId -> windowsByNodeId.getOrDefault(treeNodeId, List.of()))
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(Window::firstRow))
                .toList();
        Selection selection = new Selection(new int[end - start], new int[end - start]);
        int[] nodeIdByOffset = new int[WINDOW_ROW_COUNT];
        for (int next = 0, position = 0; position < end; ) {
            int firstRow = windows.get(next).firstRow;
            int first = next;
            int rowCount = 0;
            for (; next < windows.size() && windows.get(next).firstRow == firstRow; next++) {
                rowCount += windows.get(next).countRows();
            }
            if (position + rowCount <= start) {
                position += rowCount;
                continue;
            }
            long[] words = new long[WINDOW_WORD_COUNT];
            windows.subList(first, next).forEach(window -> window.markRows(words, nodeIdByOffset));
            for (int index = 0; index < words.length; index++) {
                for (long word = words[index]; word != 0 && position < end; word &= word - 1, position++) {
                    if (position >= start) {
                        int offset = index * Long.SIZE + Long.numberOfTrailingZeros(word);
                        selection.rowIndexes[position - start] = firstRow + offset;
                        selection.treeNodeIds[position - start] = nodeIdByOffset[offset];
                    }
                }
            }
        }
        return selection;
    }

    /** Ascending row indexes, and the tree node id of each. */
    public record Selection(int[] rowIndexes, int[] treeNodeIds) {}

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
        int countRows() {
            int rowCount = 0;
            for (long word : words) {
                rowCount += Long.bitCount(word);
            }
            return rowCount;
        }

        void markRows(long[] markedWords, int[] nodeIdByOffset) {
            for (int index = 0; index < words.length; index++) {
                markedWords[index] |= words[index];
                for (long word = words[index]; word != 0; word &= word - 1) {
                    nodeIdByOffset[index * Long.SIZE + Long.numberOfTrailingZeros(word)] = treeNodeId;
                }
            }
        }
    }
}
