package org.gngtree.core.tree;

import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;

/** Reorders the rows of a block in place. */
final class RowOrder {
    private static final int RADIX_BITS = 11;
    private static final int RADIX = 1 << RADIX_BITS;

    private RowOrder() {}

    /** Sorts the rows by id with a radix sort. The ids must be in the range of {@code spec}. */
    static void sortById(RowBlock rows, NodeSpec spec) {
        long[] ids = rows.getIds();
        int rowCount = rows.getRowCount();
        if (findDescent(rows) == rowCount) {
            return;
        }
        int[] order = IntStream.range(0, rowCount).toArray();
        int[] digits = new int[rowCount];
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(spec.maxId() - spec.minId());
        for (int shift = 0; shift < bitCount; shift += RADIX_BITS) {
            for (int index = 0; index < rowCount; index++) {
                digits[index] = (int) ((ids[order[index]] - spec.minId()) >>> shift) & (RADIX - 1);
            }
            int[] sorted = RowGroups.sort(digits, RADIX, 0).getRowIndexes();
            for (int index = 0; index < rowCount; index++) {
                sorted[index] = order[sorted[index]];
            }
            order = sorted;
        }
        permute(rows, 0, order);
    }

    /** Returns the first row whose id is not above its predecessor's, or the row count if there is none. */
    static int findDescent(RowBlock rows) {
        long[] ids = rows.getIds();
        for (int row = 1; row < rows.getRowCount(); row++) {
            if (ids[row] <= ids[row - 1]) {
                return row;
            }
        }
        return rows.getRowCount();
    }

    /** Moves row {@code sources[i]} to {@code firstRow + i} by following cycles, and overwrites {@code sources}. */
    static void permute(RowBlock rows, int firstRow, int[] sources) {
        int dimension = rows.getDimension();
        float[] values = rows.getValues();
        long[] ids = rows.getIds();
        float[] savedValues = new float[dimension];
        for (int start = firstRow; start < firstRow + sources.length; start++) {
            if (sources[start - firstRow] == start) {
                continue;
            }
            System.arraycopy(values, start * dimension, savedValues, 0, dimension);
            long savedId = ids[start];
            int target = start;
            for (int source = sources[target - firstRow]; source != start; source = sources[target - firstRow]) {
                System.arraycopy(values, source * dimension, values, target * dimension, dimension);
                ids[target] = ids[source];
                sources[target - firstRow] = target;
                target = source;
            }
            System.arraycopy(savedValues, 0, values, target * dimension, dimension);
            ids[target] = savedId;
            sources[target - firstRow] = target;
        }
    }
}
