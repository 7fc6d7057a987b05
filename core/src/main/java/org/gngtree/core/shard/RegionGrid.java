package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import org.gngtree.core.filter.Region;
import org.gngtree.core.tree.Hyperbox;

/**
 * Stores regions with 8 bits per coordinate, on a grid of 256 points per axis of an enclosing box. A decoded region
 * contains the encoded one.
 */
record RegionGrid(Hyperbox extent) {
    private static final int MAX_CODE = 255;

    int getRegionSize() {
        return computeRegionSize(extent.lower().length);
    }

    static int computeRegionSize(int dimension) {
        return 3 * dimension + Double.BYTES;
    }

    /** Writes uint8 lower bound, upper bound and centre for each axis, then the float64 radius. */
    void writeRegion(Region region, ByteBuffer buffer) {
        float[] centre = new float[extent.lower().length];
        for (int axis = 0; axis < centre.length; axis++) {
            int lowerCode = findNearestCode(axis, region.box().lower()[axis]);
            while (decodeCoordinate(axis, lowerCode) > region.box().lower()[axis]) {
                lowerCode--;
            }
            int upperCode = findNearestCode(axis, region.box().upper()[axis]);
            while (decodeCoordinate(axis, upperCode) < region.box().upper()[axis]) {
                upperCode++;
            }
            int centreCode = findNearestCode(axis, region.centre()[axis]);
            centre[axis] = decodeCoordinate(axis, centreCode);
            buffer.put((byte) lowerCode).put((byte) upperCode).put((byte) centreCode);
        }
        buffer.putDouble(region.computeEnclosingRadius(centre));
    }

    Region readRegion(ByteBuffer buffer) {
        float[] lower = new float[extent.lower().length];
        float[] upper = new float[lower.length];
        float[] centre = new float[lower.length];
        for (int axis = 0; axis < lower.length; axis++) {
            lower[axis] = decodeCoordinate(axis, Byte.toUnsignedInt(buffer.get()));
            upper[axis] = decodeCoordinate(axis, Byte.toUnsignedInt(buffer.get()));
            centre[axis] = decodeCoordinate(axis, Byte.toUnsignedInt(buffer.get()));
        }
        return new Region(new Hyperbox(lower, upper), centre, buffer.getDouble());
    }

    private int findNearestCode(int axis, float value) {
        double width = (double) extent.upper()[axis] - extent.lower()[axis];
        return width == 0 ? 0 : (int) Math.round(((double) value - extent.lower()[axis]) / width * MAX_CODE);
    }

    /** Codes 0 and 255 give the bounds of the extent exactly, which ends the searches in {@link #writeRegion}. */
    private float decodeCoordinate(int axis, int code) {
        double fraction = (double) code / MAX_CODE;
        return (float) (extent.lower()[axis] * (1 - fraction) + extent.upper()[axis] * fraction);
    }
}
