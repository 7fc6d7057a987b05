package org.gngtree.core.cells;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.kernel.Kernels;

/**
 * The 256 cells of each input axis for one group of rows. The first and the last cell are unbounded. {@link #findCell} is monotonic,
 * so comparing cells needs no rounding margin: a value in an interval has a cell between the cells of the interval's ends.
 *
 * @param ranks for each axis and each bucket of 16 cells, the sample rows in that bucket and the lower ones
 */
record CellGrid(float[] origins, float[] scales, byte[] ranks) {
    static final int MAX_CELL = 255;

    /** Adding this rounds a small positive float to an integer in the low bits, which is faster than a conversion. */
    static final float ROUNDING_BIAS = 0x1p23f;

    static final int ROUNDING_BIAS_BITS = Float.floatToRawIntBits(ROUNDING_BIAS);

    private static final int SAMPLE_ROW_COUNT = 255;
    private static final int BUCKET_CELL_COUNT = 16;
    private static final int BUCKET_COUNT = (MAX_CELL + 1) / BUCKET_CELL_COUNT;

    /** With a positive, finite scale no product is NaN, and a difference that overflows belongs to an outermost cell anyway. */
    private static final double MIN_SCALE = 0x1p-100;

    private static final double MAX_SCALE = 0x1p120;

    /**
     * Spans the cells over the range of a sample, which rare outliers seldom widen.
     *
     * @param isIsotropic whether all axes get the same cell width
     */
    static CellGrid fitRows(float[] values, int rowCount, int dimension, boolean isIsotropic) {
        float[] sample = new float[SAMPLE_ROW_COUNT * dimension];
        for (int row = 0; row < SAMPLE_ROW_COUNT; row++) {
            System.arraycopy(values, row * rowCount / SAMPLE_ROW_COUNT * dimension, sample, row * dimension, dimension);
        }
        float[] lower = Arrays.copyOf(sample, dimension);
        float[] upper = lower.clone();
        Kernels.extendBounds(sample, 0, SAMPLE_ROW_COUNT, lower, upper);
        float[] scales = new float[dimension];
        float minScale = Float.MAX_VALUE;
        for (int axis = 0; axis < dimension; axis++) {
            scales[axis] = (float)
                    Math.clamp((MAX_CELL + 1) / Math.abs((double) upper[axis] - lower[axis]), MIN_SCALE, MAX_SCALE);
            minScale = Math.min(minScale, scales[axis]);
        }
        if (isIsotropic) {
            Arrays.fill(scales, minScale);
        }
        CellGrid grid = new CellGrid(lower, scales, new byte[dimension * BUCKET_COUNT]);
        for (int axis = 0; axis < dimension; axis++) {
            grid.computeRanks(axis, sample);
        }
        return grid;
    }

    private void computeRanks(int axis, float[] sample) {
        for (int offset = axis; offset < sample.length; offset += origins.length) {
            ranks[axis * BUCKET_COUNT + findCell(axis, sample[offset]) / BUCKET_CELL_COUNT]++;
        }
        for (int index = axis * BUCKET_COUNT + 1; index < (axis + 1) * BUCKET_COUNT; index++) {
            ranks[index] = (byte) (ranks[index] + ranks[index - 1]);
        }
    }

    static CellGrid fromBytes(byte[] bytes, int dimension) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        return new CellGrid(
                Buffers.getFloats(buffer, dimension),
                Buffers.getFloats(buffer, dimension),
                Arrays.copyOfRange(bytes, buffer.position(), bytes.length));
    }

    byte[] toBytes() {
        return Buffers.encode(2 * origins.length * Float.BYTES + ranks.length, buffer -> {
            Buffers.putFloats(buffer, origins);
            Buffers.putFloats(buffer, scales);
            buffer.put(ranks);
        });
    }

    int findCell(int axis, float value) {
        int bits = Float.floatToRawIntBits((value - origins[axis]) * scales[axis] + ROUNDING_BIAS);
        return Math.min(Math.max(bits, ROUNDING_BIAS_BITS) - ROUNDING_BIAS_BITS, MAX_CELL);
    }

    /** Estimates the share of the rows whose cell on {@code axis} is between those of {@code lower} and {@code upper}. */
    float estimatePassRate(int axis, float lower, float upper) {
        int difference =
                interpolateRank(axis, findCell(axis, upper), 1) - interpolateRank(axis, findCell(axis, lower), 0);
        return Math.max(0, difference) * (1f / (SAMPLE_ROW_COUNT * BUCKET_CELL_COUNT));
    }

    /** Returns 16 times the sample rows below the start ({@code edge} 0) or the end (1) of {@code cell}. */
    private int interpolateRank(int axis, int cell, int edge) {
        int index = axis * BUCKET_COUNT + cell / BUCKET_CELL_COUNT;
        int startRank = cell < BUCKET_CELL_COUNT ? 0 : Byte.toUnsignedInt(ranks[index - 1]);
        return startRank * BUCKET_CELL_COUNT
                + (Byte.toUnsignedInt(ranks[index]) - startRank) * (cell % BUCKET_CELL_COUNT + edge);
    }

    /** Bounds the difference between the cells of two values that differ by at most {@code error}. The grid must be isotropic. */
    int countCells(double error) {
        // Within the bounded cells, the roundings of the difference and the product in findCell move a value by less
        // than 2^-14 cells.
        return (int) Math.min(MAX_CELL, Math.ceil(error * scales[0] + 0x1p-10));
    }
}
