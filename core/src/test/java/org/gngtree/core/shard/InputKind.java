package org.gngtree.core.shard;

import java.util.SplittableRandom;

/** The inputs on which exactness is hardest to keep. Every kind produces finite values. */
public enum InputKind {
    CLUSTERS,
    SORTED,
    /** Few distinct integer values, so that many rows in different shards tie and lie on query boundaries. */
    LATTICE,
    IDENTICAL,
    /** One row with each value moved by at most two units in the last place. */
    NEARLY_IDENTICAL,
    /** One row, with a different row at 1% of the ids. */
    MOSTLY_IDENTICAL,
    LARGE_OFFSET,
    /** Uniformly random bit patterns. */
    WHOLE_RANGE,
    /** Signed zeros, the smallest and largest denormals, and the largest magnitudes. */
    EXTREME_VALUES,
    DENORMAL,
    HUGE,
    /** Each axis has its own power-of-two scale. */
    MIXED_SCALES,
    /** Ordinary rows, with a huge value in 1% of them. */
    OUTLIERS,
    /** Rows in a subspace of five dimensions, where a projection loses nothing and only its margins keep a hit. */
    LOW_RANK;

    private static final float[] EXTREMES = {
        0f,
        -0f,
        Float.MIN_VALUE,
        -Float.MIN_VALUE,
        Math.nextDown(Float.MIN_NORMAL),
        Float.MIN_NORMAL,
        1,
        Float.MAX_VALUE,
        -Float.MAX_VALUE,
        Math.nextDown(Float.MAX_VALUE)
    };
    private static final int CLUSTER_COUNT = 7;
    private static final int LOW_RANK_DIMENSION = 5;

    /** Returns row-major values. */
    public float[] generateValues(SplittableRandom random, int rowCount, int dimension) {
        float[] centres = new float[CLUSTER_COUNT * dimension];
        for (int index = 0; index < centres.length; index++) {
            centres[index] = random.nextFloat(-1, 1);
        }
        float[] values = new float[rowCount * dimension];
        for (int row = 0; row < rowCount; row++) {
            int cluster = this == SORTED ? row * CLUSTER_COUNT / rowCount : random.nextInt(CLUSTER_COUNT);
            boolean rare = random.nextInt(100) == 0;
            if (this == LOW_RANK) {
                combineCentres(random, centres, values, row * dimension);
                continue;
            }
            for (int axis = 0; axis < dimension; axis++) {
                float clustered = centres[cluster * dimension + axis] + (float) random.nextGaussian(0, 0.1);
                values[row * dimension + axis] = drawValue(random, clustered, centres[axis], rare);
            }
        }
        return values;
    }

    private static void combineCentres(SplittableRandom random, float[] centres, float[] values, int offset) {
        int dimension = centres.length / CLUSTER_COUNT;
        for (int centre = 0; centre < LOW_RANK_DIMENSION; centre++) {
            float weight = (float) random.nextGaussian();
            for (int axis = 0; axis < dimension; axis++) {
                values[offset + axis] += weight * centres[centre * dimension + axis];
            }
        }
    }

    private float drawValue(SplittableRandom random, float clustered, float axisConstant, boolean rare) {
        return switch (this) {
            case CLUSTERS, SORTED, LOW_RANK -> clustered;
            case LATTICE -> random.nextInt(3);
            case IDENTICAL -> axisConstant;
            case NEARLY_IDENTICAL -> axisConstant + random.nextInt(-2, 3) * Math.ulp(axisConstant);
            case MOSTLY_IDENTICAL -> rare ? axisConstant + clustered / 16 : axisConstant;
            case LARGE_OFFSET -> 1e6f + clustered;
            case WHOLE_RANGE -> (random.nextBoolean() ? 1 : -1) * Float.intBitsToFloat(random.nextInt(0x7f800000));
            case EXTREME_VALUES -> EXTREMES[random.nextInt(EXTREMES.length)];
            case DENORMAL -> Math.scalb(clustered, -142);
            case HUGE -> Math.clamp(Math.scalb(clustered, 127), -Float.MAX_VALUE, Float.MAX_VALUE);
            case MIXED_SCALES -> Math.scalb(clustered, (int) (axisConstant * 120));
            case OUTLIERS -> (rare && random.nextInt(4) == 0) ? clustered * 1e30f : clustered;
        };
    }
}
