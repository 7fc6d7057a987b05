package org.gngtree.core.codes;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;
import static org.gngtree.core.codes.CodeSegment.STAGE_AXIS_COUNT;

import java.util.Arrays;
import org.gngtree.core.kernel.Hashes;

/**
 * Puts the rows of a leaf in k-d order on the axes of stage 0, so that its blocks get small boxes. It cuts only between blocks. The order is
 * the same on every machine. Not thread-safe.
 */
final class RowSorter {
    private static final int VARIANCE_SAMPLE_ROW_COUNT = 24;

    /** Sums of differences from the first row, in which a large offset does not cancel the variance. */
    private final float[] sums = new float[STAGE_AXIS_COUNT];

    private final float[] squareSums = new float[STAGE_AXIS_COUNT];

    private final int[] sampleOffsets = new int[VARIANCE_SAMPLE_ROW_COUNT];

    /** The coordinates of each row on the axes of stage 0. */
    private float[] points = {};

    /** A row's index in the low half, and its coordinate on the axis of the last cut in the high half. */
    private long[] keys = {};

    /** Returns the array in which the caller stores the coordinates of {@code rowCount} rows, padded to whole blocks. */
    float[] allocatePoints(int rowCount) {
        if (keys.length < rowCount) {
            keys = new long[Math.ceilDiv(rowCount, BLOCK_ROW_COUNT) * BLOCK_ROW_COUNT];
            points = new float[keys.length * STAGE_AXIS_COUNT];
        }
        return points;
    }

    /** Returns the indexes of the rows in their new order, of which the first gets the index {@code firstCodeIndex} in its segment. */
    int[] sortRows(int rowCount, int firstCodeIndex) {
        for (int row = 0; row < rowCount; row++) {
            keys[row] = row;
        }
        divideRange(0, rowCount, firstCodeIndex);
        int[] order = new int[rowCount];
        Arrays.setAll(order, position -> (int) keys[position]);
        return order;
    }

    private void divideRange(int start, int end, int firstCodeIndex) {
        int firstBlock = (firstCodeIndex + start) / BLOCK_ROW_COUNT;
        int lastBlock = (firstCodeIndex + end - 1) / BLOCK_ROW_COUNT;
        if (firstBlock == lastBlock) {
            return;
        }
        int nearestBlock = (firstCodeIndex + (start + end + BLOCK_ROW_COUNT) / 2) / BLOCK_ROW_COUNT;
        int cut = Math.clamp(nearestBlock, firstBlock + 1, lastBlock) * BLOCK_ROW_COUNT - firstCodeIndex;
        loadKeys(start, end, findWidestAxis(start, end));
        selectSmallest(start, end, cut);
        divideRange(start, cut, firstCodeIndex);
        divideRange(cut, end, firstCodeIndex);
    }

    private int findWidestAxis(int start, int end) {
        int sampleRowCount = Math.min(end - start, VARIANCE_SAMPLE_ROW_COUNT);
        int stride = (end - start) / sampleRowCount;
        for (int index = 0; index < sampleRowCount; index++) {
            sampleOffsets[index] = (int) keys[start + index * stride] * STAGE_AXIS_COUNT;
        }
        EncoderKernels.SELECTED.sumDifferences(points, sampleOffsets, sampleRowCount, sums, squareSums);
        int widestAxis = 0;
        float maxSpread = 0;
        for (int axis = 0; axis < STAGE_AXIS_COUNT; axis++) {
            float spread = squareSums[axis] * sampleRowCount - sums[axis] * sums[axis];
            if (spread > maxSpread) {
                maxSpread = spread;
                widestAxis = axis;
            }
        }
        return widestAxis;
    }

    private void loadKeys(int start, int end, int axis) {
        for (int position = start; position < end; position++) {
            int row = (int) keys[position];
            int bits = Float.floatToIntBits(points[row * STAGE_AXIS_COUNT + axis]);
            // Inverting the magnitude of a negative value makes the bits ascend with the value. The shift keeps
            // differences of keys from overflowing.
            int sortableBits = bits ^ ((bits >> (Integer.SIZE - 1)) & Integer.MAX_VALUE);
            keys[position] = ((long) (sortableBits >> 1) << Integer.SIZE) | row;
        }
    }

    /** Moves the keys that sort before position {@code cut} there. The keys are distinct. */
    private void selectSmallest(int start, int end, int cut) {
        for (int low = start, high = end; low < cut && cut < high; ) {
            int split = partitionKeys(low, high);
            if (split < cut) {
                low = split + 1;
            } else {
                high = split;
            }
        }
    }

    /** Partitions around a pseudo-random key, without a branch on the data, and returns its position. */
    private int partitionKeys(int low, int high) {
        int pivotPosition = low + (int) Math.unsignedMultiplyHigh(Hashes.combine(low, high), high - low);
        long pivot = keys[pivotPosition];
        keys[pivotPosition] = keys[high - 1];
        int split = low;
        for (int position = low; position < high - 1; position++) {
            long key = keys[position];
            keys[position] = keys[split];
            keys[split] = key;
            split += (int) ((key - pivot) >>> (Long.SIZE - 1));
        }
        keys[high - 1] = keys[split];
        keys[split] = pivot;
        return split;
    }
}
