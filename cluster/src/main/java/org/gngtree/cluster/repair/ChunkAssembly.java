package org.gngtree.cluster.repair;

import java.util.Arrays;
import java.util.BitSet;
import java.util.StringJoiner;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.core.data.RowBlock;

/**
 * The rows of a lost chunk that have been found so far. The gaps of its ids are lost with its replicas, so the chunk is
 * complete once it has as many distinct ids as the catalog records. Thread-safe.
 */
final class ChunkAssembly {
    /** The ids, their order and their runs, beside the values. */
    static final int BYTES_PER_ROW = 32;

    private final Chunk chunk;
    private final IdSet erasedIds;
    private final RowBlock rows;
    private final BitSet foundOffsets = new BitSet();
    private int missingRowCount;

    ChunkAssembly(LostChunk lost, IdSet erasedIds) {
        this.erasedIds = erasedIds;
        chunk = lost.chunk();
        rows = new RowBlock(lost.dimension(), chunk.rowCount());
        missingRowCount = chunk.rowCount();
    }

    synchronized void addRows(RowBlock foundRows) {
        for (int row = 0; row < foundRows.getRowCount(); row++) {
            int offset = Math.toIntExact(foundRows.getId(row) - chunk.firstId());
            if (!foundOffsets.get(offset) && !erasedIds.containsId(foundRows.getId(row))) {
                foundOffsets.set(offset);
                rows.addRow(offset, foundRows.getValues(), row * rows.getDimension());
                missingRowCount--;
            }
        }
    }

    synchronized int countMissingRows() {
        return missingRowCount;
    }

    /**
     * Returns the rows in id order, with their offsets as ids. Call it once, after the last {@link #addRows}. A missing
     * row is NaN if its id is known: that holds for the first row, and for all rows of a chunk without gaps.
     */
    synchronized RowBlock finishRows() {
        float[] placeholder = new float[rows.getDimension()];
        Arrays.fill(placeholder, Float.NaN);
        int knownIdCount = chunk.hasGaps() ? 1 : chunk.rowCount();
        for (int offset = foundOffsets.nextClearBit(0);
                offset < knownIdCount;
                offset = foundOffsets.nextClearBit(offset + 1)) {
            rows.addRow(offset, placeholder, 0);
        }
        sortRows();
        return rows;
    }

    /** Sorts in place: each swap moves one row to its final index. */
    private void sortRows() {
        long[] sortedIds = Arrays.copyOf(rows.getIds(), rows.getRowCount());
        Arrays.sort(sortedIds);
        RowBlock displaced = new RowBlock(rows.getDimension(), 1);
        for (int row = 0; row < sortedIds.length; row++) {
            while (rows.getId(row) != sortedIds[row]) {
                int targetRow = Arrays.binarySearch(sortedIds, rows.getId(row));
                displaced.copyRows(rows, targetRow, 0, 1);
                rows.copyRows(rows, row, targetRow, 1);
                rows.copyRows(displaced, 0, row, 1);
            }
        }
    }

    /**
     * Returns the missing ids as in "3, 7-9", with "..." in place of the ranges after {@code maxRangeCount}. If any row is
     * missing, they include the chunk's gaps.
     */
    synchronized String formatMissingIds(int maxRangeCount) {
        long firstId = chunk.firstId();
        BitSet missingOffsets = (BitSet) foundOffsets.clone();
        missingOffsets.flip(0, Math.toIntExact(chunk.getLastId() - firstId + 1));
        StringJoiner ranges = new StringJoiner(", ");
        int start = missingRowCount == 0 ? -1 : missingOffsets.nextSetBit(0);
        for (int count = 0; start >= 0 && count < maxRangeCount; count++) {
            int end = missingOffsets.nextClearBit(start);
            ranges.add((firstId + start) + (end - start == 1 ? "" : "-" + (firstId + end - 1)));
            start = missingOffsets.nextSetBit(end);
        }
        return (start >= 0 ? ranges.add("...") : ranges).toString();
    }
}
