package org.gngtree.benchmarks.shard;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.gngtree.core.search.Query;

/** A kind of query. Most range queries are sized for each probe by searching the index. */
enum Workload {
    KNN_10,
    KNN_100,
    KNN_1000,
    RADIUS,
    BOX,
    PARTIAL_BOX,
    SIX_AXIS_BOX,
    NARROW_BOX;

    private static final int RADIUS_HIT_COUNT = 100;
    private static final int MIN_BOX_HIT_COUNT = 100;
    private static final int MAX_BOX_HIT_COUNT = 1000;
    private static final int MAX_BOX_TRIAL_COUNT = 12;
    private static final int MIN_PARTIAL_AXIS_COUNT = 2;
    private static final int MAX_PARTIAL_AXIS_COUNT = 16;

    static Workload parse(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    /** @param deviations the standard deviation of the probes on each axis */
    Query createQuery(float[] probe, double[] deviations, BenchmarkIndex index) throws IOException {
        return switch (this) {
            case KNN_10 -> new Query.Knn(probe, 10);
            case KNN_100 -> new Query.Knn(probe, 100);
            case KNN_1000 -> new Query.Knn(probe, 1000);
            case RADIUS -> Query.Radius.fromRadius(probe, findRadius(probe, index), -1, Query.MAX_HIT_COUNT);
            case BOX -> findCube(probe, index);
            case PARTIAL_BOX -> findPartialBox(probe, index);
            case SIX_AXIS_BOX -> createPartialBox(probe, 6, axis -> 0.15 * deviations[axis]);
            case NARROW_BOX -> createPartialBox(probe, 2, axis -> 0.01 * deviations[axis]);
        };
    }

    private static double findRadius(float[] probe, BenchmarkIndex index) throws IOException {
        Query query = new Query.Knn(probe, RADIUS_HIT_COUNT);
        return Math.sqrt(index.searchQueries(List.of(query)).getFirst().getBound(query));
    }

    /** Bisects the half-width, between that of the cube inside the radius query's ball and that of the cube around it. */
    private static Query findCube(float[] probe, BenchmarkIndex index) throws IOException {
        double maxHalfWidth = findRadius(probe, index);
        double minHalfWidth = maxHalfWidth / Math.sqrt(probe.length);
        for (int trial = 0; trial < MAX_BOX_TRIAL_COUNT; trial++) {
            double halfWidth = Math.cbrt(minHalfWidth * minHalfWidth * maxHalfWidth);
            Query cube = createCube(probe, (float) halfWidth);
            int hitCount = countHits(cube, index);
            if (hitCount > MAX_BOX_HIT_COUNT) {
                maxHalfWidth = halfWidth;
            } else if (hitCount < MIN_BOX_HIT_COUNT) {
                minHalfWidth = halfWidth;
            } else {
                return cube;
            }
        }
        return createCube(probe, (float) minHalfWidth);
    }

    /** Bounds 2 to 16 axes, and shrinks the box until it has few enough hits. */
    private static Query findPartialBox(float[] probe, BenchmarkIndex index) throws IOException {
        int axisCount = new SplittableRandom(Arrays.hashCode(probe))
                .split()
                .nextInt(MIN_PARTIAL_AXIS_COUNT, MAX_PARTIAL_AXIS_COUNT + 1);
        for (float halfWidth = (float) findRadius(probe, index); ; halfWidth *= 0.8f) {
            double trialHalfWidth = halfWidth;
            Query box = createPartialBox(probe, axisCount, _ -> trialHalfWidth);
            if (halfWidth < Float.MIN_NORMAL || countHits(box, index) <= MAX_BOX_HIT_COUNT) {
                return box;
            }
        }
    }

    /** Bounds random axes, which depend only on {@code probe}. */
    private static Query createPartialBox(float[] probe, int axisCount, IntToDoubleFunction halfWidthOfAxis) {
        Query.Box box = createCube(new float[probe.length], Float.MAX_VALUE);
        new SplittableRandom(Arrays.hashCode(probe))
                .ints(0, probe.length)
                .distinct()
                .limit(Math.min(probe.length, axisCount))
                .forEach(axis -> {
                    box.lower()[axis] = (float) (probe[axis] - halfWidthOfAxis.applyAsDouble(axis));
                    box.upper()[axis] = (float) (probe[axis] + halfWidthOfAxis.applyAsDouble(axis));
                });
        return box;
    }

    private static int countHits(Query box, BenchmarkIndex index) throws IOException {
        return index.searchQueries(List.of(box.withPage(-1, MAX_BOX_HIT_COUNT + 1)))
                .getFirst()
                .ids()
                .length;
    }

    private static Query.Box createCube(float[] centre, float halfWidth) {
        float[] lower = centre.clone();
        float[] upper = centre.clone();
        for (int axis = 0; axis < centre.length; axis++) {
            lower[axis] -= halfWidth;
            upper[axis] += halfWidth;
        }
        return new Query.Box(lower, upper, -1, Query.MAX_HIT_COUNT);
    }
}
