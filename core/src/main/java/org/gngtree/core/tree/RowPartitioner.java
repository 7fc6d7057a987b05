package org.gngtree.core.tree;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.kernel.Kernels;

/** Reorders consecutive rows of one block in place. Holds scratch space, so is not thread-safe. */
final class RowPartitioner {
    private static final int RADIX_BITS = 8;
    private static final int RADIX = 1 << RADIX_BITS;

    private final int dimension;
    private final float[] values;
    private final long[] ids;

    private final float[] carriedValues;

    RowPartitioner(RowBlock rows) {
        this.dimension = rows.getDimension();
        this.values = rows.getValues();
        this.ids = rows.getIds();
        this.carriedValues = new float[dimension];
    }

    /**
     * Sorts the rows from {@code firstRow} by {@code groups}, which holds one group per row and is overwritten. This is an
     * American flag sort: unstable, with one swap per row and sequential access within each group.
     *
     * @return the first row of each group, followed by the end of the last group
     */
    int[] partition(int firstRow, int[] groups, int groupCount) {
        int[] starts = RowGroups.computeStarts(groups, groupCount, firstRow);
        int[] heads = starts.clone();
        for (int misplacedCount = groups.length; misplacedCount > 0; ) {
            for (int group = 0; group < groupCount; group++) {
                misplacedCount -= starts[group + 1] - heads[group];
                swapToHeads(heads[group], starts[group + 1], heads, groups, firstRow);
            }
        }
        return starts;
    }

    /**
     * Swaps each row of a range with the head of its group, where it stays. The displaced row waits for the next pass, so
     * that consecutive swaps are independent and their cache misses overlap.
     */
    private void swapToHeads(int startRow, int endRow, int[] heads, int[] groups, int firstRow) {
        for (int row = startRow; row < endRow; row++) {
            int target = heads[groups[row - firstRow]]++;
            groups[row - firstRow] = groups[target - firstRow];
            swapRows(row, target);
        }
    }

    private void swapRows(int first, int second) {
        Kernels.swapRows(values, first * dimension, second * dimension, dimension);
        long firstId = ids[first];
        ids[first] = ids[second];
        ids[second] = firstId;
    }

    /** Sorts the {@code spec.rowCount()} rows from {@code firstRow} by id, with a radix sort of their indexes. */
    void sortById(int firstRow, NodeSpec spec) {
        int rowCount = (int) spec.rowCount();
        int[] order = RowGroups.createRange(firstRow, rowCount);
        int[] digits = new int[rowCount];
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(spec.maxId() - spec.minId());
        for (int shift = 0; shift < bitCount; shift += RADIX_BITS) {
            extractDigits(order, spec.minId(), shift, digits);
            order = selectEntries(order, RowGroups.sort(digits, RADIX, 0).getRowIndexes());
        }
        permute(firstRow, order);
    }

    private void extractDigits(int[] order, long minId, int shift, int[] digits) {
        for (int index = 0; index < order.length; index++) {
            digits[index] = (int) ((ids[order[index]] - minId) >>> shift) & (RADIX - 1);
        }
    }

    /** Replaces each of {@code indexes} with the entry at that index, and returns the array. */
    private static int[] selectEntries(int[] entries, int[] indexes) {
        for (int position = 0; position < indexes.length; position++) {
            indexes[position] = entries[indexes[position]];
        }
        return indexes;
    }

    /** Moves row {@code sources[i]} to {@code firstRow + i} by following cycles, and overwrites {@code sources}. */
    private void permute(int firstRow, int[] sources) {
        for (int start = firstRow; start < firstRow + sources.length; start++) {
            if (sources[start - firstRow] == start) {
                continue;
            }
            System.arraycopy(values, start * dimension, carriedValues, 0, dimension);
            long carriedId = ids[start];
            int target = start;
            for (int source = sources[target - firstRow]; source != start; source = sources[target - firstRow]) {
                System.arraycopy(values, source * dimension, values, target * dimension, dimension);
                ids[target] = ids[source];
                sources[target - firstRow] = target;
                target = source;
            }
            System.arraycopy(carriedValues, 0, values, target * dimension, dimension);
            ids[target] = carriedId;
            sources[target - firstRow] = target;
        }
    }
}
