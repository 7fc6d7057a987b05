package org.gngtree.core.gng;

import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;

/** Equally weighted spherical Gaussians of deviation 1, with centres uniform in [0, 100) on each axis. */
final class GaussianMixture {
    static final int DIMENSION = 16;

    private GaussianMixture() {}

    /** The row with id i belongs to cluster {@code i % clusterCount}. */
    static RowBlock generateRows(long seed, int clusterCount, int rowCount) {
        SplittableRandom random = new SplittableRandom(seed);
        double[] centres =
                random.doubles((long) clusterCount * DIMENSION, 0, 100).toArray();
        float[] values = new float[rowCount * DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian(centres[index % centres.length], 1);
        }
        return RowBlock.wrap(DIMENSION, 0, values);
    }
}
