package org.gngtree.core.patch;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.gngtree.core.shard.IndexLayout;

/** Finds rows among the segments of a base file, by id and codebook. A row's number counts the codes of those segments in file order. */
final class BaseRows {
    static final int NO_ROW = -1;

    private final long[] ids;
    private final Map<Long, BitSet> rowsByCodebook = new HashMap<>();

    /** Open addressing; each slot has a row number plus one, or 0. */
    private final int[] slots;

    private final int hashShift;

    BaseRows(IndexLayout layout) {
        ids = new long[countRows(layout)];
        int firstRow = 0;
        for (IndexLayout.Segment segment : layout.listSegments()) {
            int endRow = firstRow + segment.ids().length;
            System.arraycopy(segment.ids(), 0, ids, firstRow, endRow - firstRow);
            rowsByCodebook
                    .computeIfAbsent(segment.codebookHash(), _ -> new BitSet())
                    .set(firstRow, endRow);
            firstRow = endRow;
        }
        slots = new int[Integer.highestOneBit(ids.length + 1) * 4];
        hashShift = Long.SIZE - Integer.numberOfTrailingZeros(slots.length);
        for (int row = 0; row < ids.length; row++) {
            int slot = computeSlot(ids[row]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = row + 1;
        }
    }

    static int countRows(IndexLayout layout) {
        return layout.listSegments().stream()
                .mapToInt(segment -> segment.ids().length)
                .sum();
    }

    int getRowCount() {
        return ids.length;
    }

    /** Returns for each code of {@code segment} the number of the same row under the same codebook, or {@link #NO_ROW}. */
    int[] findRows(IndexLayout.Segment segment) {
        BitSet usableRows = rowsByCodebook.getOrDefault(segment.codebookHash(), new BitSet());
        long[] segmentIds = segment.ids();
        int[] rows = new int[segmentIds.length];
        // The first loop has no branch, so its cache misses overlap.
        for (int code = 0; code < rows.length; code++) {
            rows[code] = slots[computeSlot(segmentIds[code])] - 1;
        }
        for (int code = 0; code < rows.length; code++) {
            int row = rows[code];
            for (int slot = computeSlot(segmentIds[code]); row != NO_ROW && ids[row] != segmentIds[code]; ) {
                slot = (slot + 1) & (slots.length - 1);
                row = slots[slot] - 1;
            }
            rows[code] = row != NO_ROW && usableRows.get(row) ? row : NO_ROW;
        }
        return rows;
    }

    private int computeSlot(long id) {
        return (int) ((id * 0x9E3779B97F4A7C15L) >>> hashShift);
    }
}
