package org.gngtree.formats.generator;

import java.util.Arrays;

/**
 * Unit vectors near a curved manifold. A latent vector of 16 coordinates is drawn from overlapping Gaussians, rotated
 * into the full space, bent by a piecewise linear function of each coordinate, perturbed and normalized. Because of the
 * bend no linear subspace of 16 dimensions holds the rows.
 */
final class ManifoldModel implements RowModel {
    private static final int LATENT_DIMENSION = 16;
    private static final float NEGATIVE_SLOPE = 0.25f;

    /** The deviation of the noise on each coordinate, relative to that of a latent coordinate. */
    private static final float NOISE_DEVIATION = 0.02f;

    private final ClusterWeights weights = ClusterWeights.createEqual();
    private final RandomRotations rotations;
    private final float[][] latentCentres;

    ManifoldModel(long seed, int dimension) {
        rotations = new RandomRotations(seed, 1, dimension);
        latentCentres = new float[ClusterWeights.CLUSTER_COUNT][Math.min(LATENT_DIMENSION, dimension)];
        for (int cluster = 0; cluster < latentCentres.length; cluster++) {
            float[] centre = latentCentres[cluster];
            new RandomSequence(seed, RandomSequence.Purpose.CENTRES, cluster).fillGaussians(centre, centre.length);
        }
    }

    @Override
    public void drawRow(RandomSequence random, double quantile, float deviationScale, float[] row, float[] scratch) {
        float[] centre = latentCentres[weights.findCluster(quantile)];
        random.fillGaussians(row, centre.length);
        for (int axis = 0; axis < centre.length; axis++) {
            row[axis] = centre[axis] + deviationScale * row[axis];
        }
        Arrays.fill(row, centre.length, row.length, 0);
        rotations.rotateVector(0, row, scratch);
        random.fillGaussians(scratch, row.length);
        float noiseDeviation = NOISE_DEVIATION * deviationScale;
        for (int axis = 0; axis < row.length; axis++) {
            row[axis] = Math.max(row[axis], NEGATIVE_SLOPE * row[axis]) + noiseDeviation * scratch[axis];
        }
        normalizeVector(row);
    }

    private static void normalizeVector(float[] vector) {
        float squaredLength = 0;
        for (float value : vector) {
            squaredLength += value * value;
        }
        if (squaredLength == 0) {
            vector[0] = 1;
            return;
        }
        float factor = (float) (1 / Math.sqrt(squaredLength));
        for (int axis = 0; axis < vector.length; axis++) {
            vector[axis] *= factor;
        }
    }
}
