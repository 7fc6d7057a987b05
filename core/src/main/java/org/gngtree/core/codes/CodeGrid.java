package org.gngtree.core.codes;

/**
 * The 64 cells of each rotated axis. Position {@code u} has the coordinate {@code u * (step + curvature * |u|)}, so cells
 * widen towards the tails. Cell {@code c} covers the positions from {@code c - 32} to {@code c - 31}; the first and the last
 * are unbounded. The arrays are padded with zeros to whole groups.
 *
 * <p>A cell's code has bits 2 to 5 of its index in bits 0 to 3, bit 1 in bit 4, and bit 0 in bit 5. Codes that are equal modulo 16
 * or 32 therefore denote adjacent cells, and a byte shuffle of any vector width can look them up without a shift.
 */
record CodeGrid(float[] steps, float[] curvatures) {
    static final int CELL_COUNT = 64;
    static final int CODE_MASK = CELL_COUNT - 1;
    /** A cell's index minus the position of its centre. */
    static final float CENTRE_OFFSET = 31.5f;

    static final float MIN_STEP = 0x1p-24f;
    static final float MAX_STEP = 1;

    /** The inner step and the outermost centre, in standard deviations, that suit a normal distribution. */
    private static final double NORMAL_STEP = 0.055;

    private static final double NORMAL_RANGE = 3.7;
    private static final double MAX_RANGE_FACTOR = 2;
    /** How far the rows outside the sample are expected to exceed its maximum. */
    private static final double MAXIMUM_FACTOR = 1.2;

    private static final float[] POSITION_OF_BYTE = new float[1 << Byte.SIZE];

    static {
        for (int code = 0; code < POSITION_OF_BYTE.length; code++) {
            POSITION_OF_BYTE[code] = decodeCell(code) - CENTRE_OFFSET;
        }
    }

    static CodeGrid createEmpty(int dimension) {
        int paddedDimension = CodeBasis.padDimension(dimension);
        return new CodeGrid(new float[paddedDimension], new float[paddedDimension]);
    }

    /** Fits an axis to a sample with the given root mean square and maximum magnitude. */
    void fitAxis(int axis, double sampleDeviation, double maximum) {
        double deviation = Math.max(sampleDeviation, MIN_STEP);
        double rangeFactor = Math.clamp(MAXIMUM_FACTOR * maximum / (NORMAL_RANGE * deviation), 1, MAX_RANGE_FACTOR);
        double meanStep = NORMAL_RANGE * deviation * rangeFactor / CENTRE_OFFSET;
        steps[axis] = (float) Math.max(MIN_STEP, NORMAL_STEP * deviation / Math.sqrt(rangeFactor));
        curvatures[axis] = (float) Math.max(0, (meanStep - steps[axis]) / CENTRE_OFFSET);
    }

    boolean isValid(int axis) {
        return steps[axis] >= MIN_STEP
                && steps[axis] <= MAX_STEP
                && curvatures[axis] >= 0
                && curvatures[axis] <= MAX_STEP;
    }

    int findCell(int axis, float coordinate) {
        float halfStep = steps[axis] / 2;
        float root = (float) Math.sqrt(Math.fma(Math.abs(coordinate), curvatures[axis], halfStep * halfStep));
        return (int) Math.rint(Math.clamp(coordinate / (root + halfStep) + CENTRE_OFFSET, 0, CODE_MASK));
    }

    float computeCoordinate(int axis, float position) {
        return Math.fma(Math.abs(position), curvatures[axis], steps[axis]) * position;
    }

    /** Returns the largest norm of a decoded point. */
    float computeMaxNorm() {
        double squaredNorm = 0;
        for (int axis = 0; axis < steps.length; axis++) {
            double coordinate = computeCoordinate(axis, CENTRE_OFFSET);
            squaredNorm += coordinate * coordinate;
        }
        return (float) Math.sqrt(squaredNorm);
    }

    /** Ignores the high 2 bits of {@code code}. */
    static float getCentrePosition(byte code) {
        return POSITION_OF_BYTE[Byte.toUnsignedInt(code)];
    }

    /** Converts the cell in the low 6 bits of each byte to its code. */
    static long encodeCells(long cells) {
        return (cells >> 2 & 0x0F0F0F0F0F0F0F0FL)
                | (cells & 0x0202020202020202L) << 3
                | (cells & 0x0101010101010101L) << 5;
    }

    static int decodeCell(int code) {
        return (code & 15) << 2 | (code >> 3 & 2) | (code >> 5 & 1);
    }
}
