package org.gngtree.core.tree;

import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;

/** Orders the row indexes of a leaf by id, with a radix sort. */
final class IdSorter {
    private static final int RADIX_BITS = 8;
    private static final int RADIX = 1 << RADIX_BITS;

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
        int[] digits = new int[end - start];
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(spec.maxId() - spec.minId());
        for (int shift = 0; shift < bitCount; shift += RADIX_BITS) {
            extractDigits(ids, rowOrder, start, spec.minId(), shift, digits);
            System.arraycopy(
                    RowGroups.sort(digits, RADIX, rowOrder, start).getRowIndexes(), 0, rowOrder, start, digits.length);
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

    private static void extractDigits(long[] ids, int[] rowOrder, int start, long minId, int shift, int[] digits) {
        for (int index = 0; index < digits.length; index++) {
            digits[index] = (int) ((ids[rowOrder[start + index]] - minId) >>> shift) & (RADIX - 1);
        }
    }
}
