package org.gngtree.core.cells;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.kernel.Kernels;

/**
 * The 256 cells of each input axis for one group of rows. The first and the last cell are unbounded. {@link #findCell} is monotonic,
 * so comparing cells needs no rounding margin: a value in an interval has a cell between the cells of the interval's ends.
 */
record CellGrid(float[] origins, float[] scales) {
    static final int MAX_CELL = 255;

    private static final int SAMPLE_ROW_COUNT = 256;

    /** With a positive, finite scale no product is NaN, and a difference that overflows belongs to an outermost cell anyway. */
    private static final double MIN_SCALE = 0x1p-100;

    private static final double MAX_SCALE = 0x1p120;

    /**
     * Spans the cells over the range of a sample, which rare outliers seldom widen.
     *
     * @param isIsotropic whether all axes get the same cell width
     */
    static CellGrid fitRows(float[] values, int rowCount, int dimension, boolean isIsotropic) {
        float[] lower = Arrays.copyOf(values, dimension);
        float[] upper = lower.clone();
        for (int row = 0; row < rowCount; row += Math.ceilDiv(rowCount, SAMPLE_ROW_COUNT)) {
            Kernels.extendBounds(values, row, 1, lower, upper);
        }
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
        return new CellGrid(lower, scales);
    }

    static CellGrid fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        int dimension = bytes.length / (2 * Float.BYTES);
        return new CellGrid(Buffers.getFloats(buffer, dimension), Buffers.getFloats(buffer, dimension));
    }

    byte[] toBytes() {
        return Buffers.encode(2 * origins.length * Float.BYTES, buffer -> {
            Buffers.putFloats(buffer, origins);
            Buffers.putFloats(buffer, scales);
        });
    }

    int findCell(int axis, float value) {
        return Math.min(Math.max((int) ((value - origins[axis]) * scales[axis]), 0), MAX_CELL);
    }

    /** Bounds the difference between the cells of two values that differ by at most {@code error}. The grid must be isotropic. */
    int countCells(double error) {
        // Within the bounded cells, the two roundings of findCell move a value by less than 2^-14 cells.
        return (int) Math.min(MAX_CELL, Math.ceil(error * scales[0] + 0x1p-10));
    }
}
