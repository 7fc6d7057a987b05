package org.gngtree.cluster.repair;

import java.util.Arrays;
import java.util.BitSet;
import java.util.StringJoiner;
import org.gngtree.core.data.RowBlock;

/** The rows of a lost chunk that have been found so far. The missing ones are NaN. Thread-safe. */
final class ChunkAssembly {
    private final long firstId;
    private final int dimension;
    private final float[] values;
    private final BitSet missingRows = new BitSet();

    ChunkAssembly(LostChunk lost) {
        firstId = lost.chunk().firstId();
        dimension = lost.dimension();
        values = new float[lost.chunk().rowCount() * dimension];
        Arrays.fill(values, Float.NaN);
        missingRows.set(0, lost.chunk().rowCount());
    }

    synchronized void addRows(RowBlock rows) {
        for (int index = 0; index < rows.getRowCount(); index++) {
            int row = Math.toIntExact(rows.getIds()[index] - firstId);
            System.arraycopy(rows.getValues(), index * dimension, values, row * dimension, dimension);
            missingRows.clear(row);
        }
    }

    synchronized int countMissingRows() {
        return missingRows.cardinality();
    }

    /** Returns the backing array. Call it after the last {@link #addRows}. */
    float[] getValues() {
        return values;
    }

    /** Returns the missing ids as in "3, 7-9", with "..." in place of the ranges after {@code maxRangeCount}. */
    synchronized String formatMissingIds(int maxRangeCount) {
        StringJoiner ranges = new StringJoiner(", ");
        int start = missingRows.nextSetBit(0);
        for (int count = 0; start >= 0 && count < maxRangeCount; count++) {
            int end = missingRows.nextClearBit(start);
            ranges.add((firstId + start) + (end - start == 1 ? "" : "-" + (firstId + end - 1)));
            start = missingRows.nextSetBit(end);
        }
        return (start >= 0 ? ranges.add("...") : ranges).toString();
    }
}
