package org.gngtree.core.patch;

import org.gngtree.core.shard.IndexLayout;

/**
 * Finds rows among the segments of a base file, by id and codebook. A row's number counts the codes of those segments in file order. Rows are
 * compared by a hash, so about one in 2^40 lookups finds another row, which the checksum of the assembled file reveals. Not thread-safe.
 */
final class BaseRows {
    static final int NO_ROW = -1;

    /** The slots of this many rows are loaded by a loop without branches, so that their cache misses overlap. */
    private static final int BATCH_SIZE = 256;

    private final int rowCount;
    private final long rowMask;

    /** Open addressing. A slot has a row number plus one in the bits of {@link #rowMask} and the low bits of its hash in the others, or is 0. */
    private final long[] slots;

    private final long[] firstEntries = new long[BATCH_SIZE];

    BaseRows(IndexLayout layout) {
        rowCount = countRows(layout);
        rowMask = (1L << PatchEncoder.countRowBits(rowCount)) - 1;
        slots = new long[2 * rowCount + 1];
        int firstRow = 0;
        for (IndexLayout.Segment segment : layout.listSegments()) {
            addRows(segment, firstRow);
            firstRow += segment.ids().length;
        }
    }

    static int countRows(IndexLayout layout) {
        return layout.listSegments().stream()
                .mapToInt(segment -> segment.ids().length)
                .sum();
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns for each code of {@code segment} the number of the same row under the same codebook, or {@link #NO_ROW}. */
    int[] findRows(IndexLayout.Segment segment) {
        int[] rows = new int[segment.ids().length];
        for (int start = 0; start < rows.length; start += BATCH_SIZE) {
            for (int code = start, end = loadBatch(segment, start); code < end; code++) {
                long hash = hashRow(segment, code);
                long tag = computeTag(hash);
                long entry = firstEntries[code - start];
                for (int slot = computeSlot(hash); entry != 0 && (entry & ~rowMask) != tag; entry = slots[slot]) {
                    slot = advanceSlot(slot);
                }
                rows[code] = (int) (entry & rowMask) - 1;
            }
        }
        return rows;
    }

    private void addRows(IndexLayout.Segment segment, int firstRow) {
        for (int start = 0; start < segment.ids().length; start += BATCH_SIZE) {
            for (int code = start, end = loadBatch(segment, start); code < end; code++) {
                long hash = hashRow(segment, code);
                int slot = computeSlot(hash);
                while (slots[slot] != 0) {
                    slot = advanceSlot(slot);
                }
                slots[slot] = computeTag(hash) | (firstRow + code + 1);
            }
        }
    }

    /** Fills {@link #firstEntries} for the codes from {@code start} on, and returns the end of that batch. */
    private int loadBatch(IndexLayout.Segment segment, int start) {
        int end = Math.min(segment.ids().length, start + BATCH_SIZE);
        for (int code = start; code < end; code++) {
            firstEntries[code - start] = slots[computeSlot(hashRow(segment, code))];
        }
        return end;
    }

    private static long hashRow(IndexLayout.Segment segment, int code) {
        return (segment.ids()[code] + segment.codebookHash()) * 0x9E3779B97F4A7C15L;
    }

    private long computeTag(long hash) {
        return hash * (rowMask + 1);
    }

    private int computeSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
    }

    private int advanceSlot(int slot) {
        return slot + 1 == slots.length ? 0 : slot + 1;
    }
}
