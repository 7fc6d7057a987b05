package org.gngtree.core.kernel;

/** Up to {@link #MAX_CENTRE_COUNT} immutable centres, stored dimension-major so that a SIMD lane holds one centre. */
public final class CentreSet {
    public static final int MAX_CENTRE_COUNT = 32;

    static final int MAX_LANE_COUNT = 16;

    private final int centreCount;
    private final int dimension;
    private final int stride;
    private final float[] columns;

    /** Copies the row-major {@code centres}. */
    public CentreSet(float[] centres, int dimension) {
        this.centreCount = centres.length / dimension;
        if (centreCount < 1 || centreCount > MAX_CENTRE_COUNT) {
            throw new IllegalArgumentException(
                    "centre count must be 1 to " + MAX_CENTRE_COUNT + ", got " + centreCount);
        }
        this.dimension = dimension;
        // A constant stride lets the JIT compiler move the bounds checks out of the distance loop.
        this.stride = MAX_CENTRE_COUNT;
        this.columns = new float[dimension * MAX_CENTRE_COUNT];
        for (int centre = 0; centre < centreCount; centre++) {
            for (int axis = 0; axis < dimension; axis++) {
                columns[axis * MAX_CENTRE_COUNT + centre] = centres[centre * dimension + axis];
            }
        }
    }

    private CentreSet(CentreSet source, int stride) {
        this.centreCount = source.centreCount;
        this.dimension = source.dimension;
        this.stride = stride;
        this.columns = new float[dimension * stride];
        for (int axis = 0; axis < dimension; axis++) {
            System.arraycopy(source.columns, axis * source.stride, columns, axis * stride, centreCount);
        }
    }

    /** Returns the same centres without room for others. Each {@link NearestCentreFinder} of the result makes a padded copy. */
    public CentreSet removePadding() {
        return withStride(centreCount);
    }

    /** Returns the same centres in the layout that the kernels require. */
    CentreSet addPadding() {
        return withStride(MAX_CENTRE_COUNT);
    }

    private CentreSet withStride(int newStride) {
        return stride == newStride ? this : new CentreSet(this, newStride);
    }

    public int getCentreCount() {
        return centreCount;
    }

    public int getDimension() {
        return dimension;
    }

    public float getCoordinate(int centre, int axis) {
        return columns[axis * stride + centre];
    }

    /** Returns a row-major copy of the centres. */
    public float[] toRowMajor() {
        float[] centres = new float[centreCount * dimension];
        for (int centre = 0; centre < centreCount; centre++) {
            for (int axis = 0; axis < dimension; axis++) {
                centres[centre * dimension + axis] = getCoordinate(centre, axis);
            }
        }
        return centres;
    }

    float[] getColumns() {
        return columns;
    }
}
