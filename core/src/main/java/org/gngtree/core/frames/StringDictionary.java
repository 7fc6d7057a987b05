package org.gngtree.core.frames;

import java.util.Arrays;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A string column as its distinct values, in the order of their first rows.
 *
 * @param indexes the position of each row's value in {@code entries}, or 0 for a null
 */
record StringDictionary(AttributeColumn entries, long[] indexes) {
    /** See journal/index-format-2.md. */
    private static final int MAX_ENTRY_COUNT = 4096;

    /** Returns null if {@code values} has so many distinct strings that a dictionary would cost more than it saves. */
    static @Nullable StringDictionary tryCreate(AttributeColumn values) {
        int rowCount = values.countRows();
        int maxEntryCount = Math.min(MAX_ENTRY_COUNT, rowCount / 2);
        // A slot has the index of an entry plus 1, or 0 if it is free.
        short[] slots = new short[4 * Integer.highestOneBit(maxEntryCount + 1)];
        int[] entryRows = new int[maxEntryCount];
        ColumnBuilder entries = new ColumnBuilder(AttributeType.STRING);
        // A column of distinct values is abandoned before it needs the whole array.
        long[] indexes = new long[Math.min(rowCount, 2 * MAX_ENTRY_COUNT)];
        for (int row = 0; row < rowCount; row++) {
            if (row == indexes.length) {
                indexes = Arrays.copyOf(indexes, rowCount);
            }
            if (values.isNull(row)) {
                continue;
            }
            int slot = findSlot(values, row, slots, entryRows);
            if (slots[slot] == 0) {
                if (entries.getRowCount() == maxEntryCount) {
                    return null;
                }
                entryRows[entries.getRowCount()] = row;
                entries.addRow(values, row);
                slots[slot] = (short) entries.getRowCount();
            }
            indexes[row] = slots[slot] - 1L;
        }
        return new StringDictionary(entries.buildColumn(), indexes);
    }

    /** Returns the slot with the value of {@code row}, or the free slot for it. */
    private static int findSlot(AttributeColumn values, int row, short[] slots, int[] entryRows) {
        long hash = AttributeChecksum.hashText(values.text(), values.offsets()[row], values.offsets()[row + 1]);
        int slot = (int) (hash >>> 48) & (slots.length - 1);
        while (slots[slot] != 0 && values.compareRows(row, entryRows[slots[slot] - 1]) != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
