package org.gngtree.formats.generator;

/**
 * Randomly rotated Gaussians with centres uniform in [-1, 1). The deviation along axis i, counted from 1, is 1/i times
 * a factor per cluster in [0.5, 1.5).
 */
final class GaussianMixtureModel implements RowModel {
    private final ClusterWeights weights;
    private final RandomRotations rotations;
    private final float[] axisDeviations;
    private final float[] clusterFactors = new float[ClusterWeights.CLUSTER_COUNT];
    private final float[][] centres;

    GaussianMixtureModel(long seed, int dimension, ClusterWeights weights) {
        this.weights = weights;
        rotations = new RandomRotations(seed, ClusterWeights.CLUSTER_COUNT, dimension);
        axisDeviations = new float[dimension];
        for (int axis = 0; axis < dimension; axis++) {
            axisDeviations[axis] = 1f / (axis + 1);
        }
        centres = new float[ClusterWeights.CLUSTER_COUNT][dimension];
        for (int cluster = 0; cluster < centres.length; cluster++) {
            RandomSequence random = new RandomSequence(seed, RandomSequence.Purpose.CENTRES, cluster);
            clusterFactors[cluster] = (float) (0.5 + random.nextFraction());
            for (int axis = 0; axis < dimension; axis++) {
                centres[cluster][axis] = random.nextSignedFraction();
            }
        }
    }

    @Override
    public void drawRow(RandomSequence random, double quantile, float deviationScale, float[] row, float[] scratch) {
        int cluster = weights.findCluster(quantile);
        random.fillGaussians(row, row.length);
        for (int axis = 0; axis < row.length; axis++) {
            row[axis] *= axisDeviations[axis];
        }
        rotations.rotateVector(cluster, row, scratch);
        float factor = clusterFactors[cluster] * deviationScale;
        float[] centre = centres[cluster];
        for (int axis = 0; axis < row.length; axis++) {
            row[axis] = centre[axis] + factor * row[axis];
        }
    }

    /** Returns the model whose rows are exact copies of the centres of this one. */
    RowModel createDuplicatesModel() {
        return (random, quantile, deviationScale, row, scratch) ->
                System.arraycopy(centres[weights.findCluster(quantile)], 0, row, 0, row.length);
    }
}
