package org.gngtree.core.filter;

import org.gngtree.core.tree.Hyperbox;

/**
 * Divides each axis of a hyperbox into 256 cells, of which the first and the last are unbounded. {@link #findCell} is monotonic, so
 * comparing cells needs no rounding margin. Immutable.
 */
public final class BoxGrid {
    private static final int CELL_COUNT = 1 << Byte.SIZE;

    /** With a positive, finite scale no product is NaN. */
    private static final double MAX_SCALE = 0x1p120;

    private final float[] origins;
    private final float[] scales;

    public BoxGrid(Hyperbox box) {
        origins = box.lower();
        scales = new float[origins.length];
        for (int axis = 0; axis < scales.length; axis++) {
            scales[axis] =
                    (float) Math.min(MAX_SCALE, CELL_COUNT / Math.abs((double) box.upper()[axis] - origins[axis]));
        }
    }

    /** Returns the cell of {@code value}, from -128 to 127. */
    public byte findCell(int axis, float value) {
        int cell = (int) ((value - origins[axis]) * scales[axis]);
        return (byte) (Math.min(Math.max(cell, 0), CELL_COUNT - 1) + Byte.MIN_VALUE);
    }
}
