package org.gngtree.formats.generator;

import java.util.Arrays;

/** The share of the rows that each cluster of a mixture holds. */
final class ClusterWeights {
    static final int CLUSTER_COUNT = 1001;
    private static final double LARGEST_CLUSTER_SHARE = 0.4;

    /** Element i is the total share of clusters 0 to i. */
    private final double[] cumulativeShares;

    private ClusterWeights(double[] shares) {
        cumulativeShares = shares;
        for (int cluster = 1; cluster < CLUSTER_COUNT; cluster++) {
            cumulativeShares[cluster] += cumulativeShares[cluster - 1];
        }
    }

    static ClusterWeights createEqual() {
        double[] shares = new double[CLUSTER_COUNT];
        Arrays.fill(shares, 1.0 / CLUSTER_COUNT);
        return new ClusterWeights(shares);
    }

    /** Gives cluster 0 a share of 40%, and every other cluster i a share proportional to 1/i. */
    static ClusterWeights createSkewed() {
        double harmonicSum = 0;
        for (int cluster = 1; cluster < CLUSTER_COUNT; cluster++) {
            harmonicSum += 1.0 / cluster;
        }
        double[] shares = new double[CLUSTER_COUNT];
        shares[0] = LARGEST_CLUSTER_SHARE;
        for (int cluster = 1; cluster < CLUSTER_COUNT; cluster++) {
            shares[cluster] = (1 - LARGEST_CLUSTER_SHARE) / (cluster * harmonicSum);
        }
        return new ClusterWeights(shares);
    }

    /** Returns the cluster at a quantile in [0, 1). */
    int findCluster(double quantile) {
        int position = Arrays.binarySearch(cumulativeShares, 0, CLUSTER_COUNT - 1, quantile);
        return position < 0 ? -position - 1 : position + 1;
    }
}
