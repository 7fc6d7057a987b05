package org.gngtree.core.shuffle;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Weights each worker's share of a build's rows. The rows that a worker holds reflect its speed in earlier builds, so the weights are a moving
 * average of the speeds, and the noise of one measurement moves few rows. See journal/subtree-placement.md.
 */
public final class WorkerShares {
    /** The exponent of the latest speed. The held rows have the rest, so that a constant speed leads to a proportional share. */
    private static final double SPEED_EXPONENT = 0.25;

    /** Bound the imbalance of disks and queries. */
    private static final double MIN_WEIGHT = 0.5;

    private static final double MAX_WEIGHT = 1.2;

    /** A worker with fewer rows in relation to the median is new or has lost files, which says nothing about its speed. */
    private static final double MIN_HELD_RATIO = 0.4;

    /** A worker may have this many shards more than the mean, within the following bounds of its load. */
    private static final double MAX_EXTRA_SHARD_COUNT = 2.4;

    private static final double MIN_LOAD_LIMIT = 1.1;
    private static final double MAX_LOAD_LIMIT = 1.3;

    private WorkerShares() {}

    /**
     * Returns the multiple of the mean rows that a worker may build. The size of a shard follows from the heap, so a worker with many has little
     * spare memory for the codes of further ones.
     */
    public static double computeLoadLimit(double shardsPerWorker) {
        return Math.clamp(1 + MAX_EXTRA_SHARD_COUNT / shardsPerWorker, MIN_LOAD_LIMIT, MAX_LOAD_LIMIT);
    }

    /**
     * Returns the weights of a {@link SubtreePlacement}.
     *
     * @param speeds of each worker in this build's pass, or 0 if unknown
     * @param heldRowCounts the rows in each worker's row files
     * @param loadLimit see {@link #computeLoadLimit}
     */
    public static double[] computeWeights(double[] speeds, double[] heldRowCounts, double loadLimit) {
        double maxWeight = Math.min(MAX_WEIGHT, loadLimit / SubtreePlacement.MAX_LOAD_FACTOR);
        double[] speedRatios = divideByMedian(speeds);
        double[] heldRatios = divideByMedian(heldRowCounts);
        return IntStream.range(0, speeds.length)
                .mapToDouble(worker -> Math.pow(speedRatios[worker], SPEED_EXPONENT)
                        * (heldRatios[worker] < MIN_HELD_RATIO ? 1 : Math.pow(heldRatios[worker], 1 - SPEED_EXPONENT)))
                .map(weight -> Math.clamp(weight, MIN_WEIGHT, maxWeight))
                .toArray();
    }

    /** Zeros do not count, and become 1. */
    private static double[] divideByMedian(double[] values) {
        double[] sorted =
                Arrays.stream(values).filter(value -> value > 0).sorted().toArray();
        return Arrays.stream(values)
                .map(value -> value > 0 ? value / sorted[sorted.length / 2] : 1)
                .toArray();
    }
}
