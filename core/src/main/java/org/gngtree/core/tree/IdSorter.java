package org.gngtree.core.tree;

import java.util.Arrays;
import java.util.Comparator;
import org.gngtree.core.gng.NodeSpec;

/** Orders the row indexes of a leaf by id. */
final class IdSorter {
    private IdSorter() {}

    /**
     * Sorts the {@code spec.rowCount()} entries from {@code rowOrder[start]}.
     *
     * @throws IllegalArgumentException if an id repeats
     */
    static void sortById(long[] ids, int[] rowOrder, int start, NodeSpec spec) {
        int end = start + (int) spec.rowCount();
        if (findDisorder(ids, rowOrder, start, end) == end) {
            return;
        }
        int[] rows = Arrays.copyOfRange(rowOrder, start, end);
        int positionBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
        if (Long.numberOfLeadingZeros(spec.maxId() - spec.minId()) > positionBitCount) {
            // The JDK sorts primitive arrays with SIMD instructions, so each key holds an id and a position.
            long[] keys = new long[rows.length];
            for (int index = 0; index < keys.length; index++) {
                keys[index] = (ids[rows[index]] - spec.minId()) << positionBitCount | index;
            }
            Arrays.sort(keys);
            for (int index = 0; index < keys.length; index++) {
                rowOrder[start + index] = rows[(int) (keys[index] & ((1L << positionBitCount) - 1))];
            }
        } else {
            int[] sorted = Arrays.stream(rows)
                    .boxed()
                    .sorted(Comparator.comparingLong(row -> ids[row]))
                    .mapToInt(Integer::intValue)
                    .toArray();
            System.arraycopy(sorted, 0, rowOrder, start, sorted.length);
        }
        int position = findDisorder(ids, rowOrder, start, end);
        if (position < end) {
            throw new IllegalArgumentException("row id " + ids[rowOrder[position]] + " occurs more than once");
        }
    }

    /** Returns the first position whose id does not exceed the previous one, or {@code end}. */
    private static int findDisorder(long[] ids, int[] rowOrder, int start, int end) {
        int position = start + 1;
        while (position < end && ids[rowOrder[position]] > ids[rowOrder[position - 1]]) {
            position++;
        }
        return position;
    }
}
