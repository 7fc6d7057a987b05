package org.gngtree.benchmarks.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.api.QueryRequest;

/** A range query whose size is not known yet: it bounds {@code axes} around {@code centre}, and should have {@code hitCount} hits. */
public record RangeTarget(QueryType type, float[] centre, int[] axes, int hitCount) {
    private static final int MIN_PARTIAL_AXIS_COUNT = 2;
    private static final int MAX_PARTIAL_AXIS_COUNT = 16;

    static RangeTarget drawTarget(QueryType type, float[] centre, int maxHitCount, SplittableRandom random) {
        List<Integer> axes =
                new ArrayList<>(IntStream.range(0, centre.length).boxed().toList());
        int axisCount = centre.length;
        if (type == QueryType.PARTIAL_BOX) {
            Collections.shuffle(axes, random);
            axisCount = random.nextInt(MIN_PARTIAL_AXIS_COUNT, MAX_PARTIAL_AXIS_COUNT + 1);
        }
        return new RangeTarget(
                type,
                centre,
                axes.stream().limit(axisCount).mapToInt(Integer::intValue).toArray(),
                1 + random.nextInt(maxHitCount));
    }

    /** Returns the half-width of the smallest box that contains {@code row}. */
    double measureHalfWidth(float[] row) {
        double halfWidth = 0;
        for (int axis : axes) {
            double difference = Math.abs((double) row[axis] - centre[axis]);
            if (difference > halfWidth) {
                halfWidth = difference;
            }
        }
        return halfWidth;
    }

    /** Rounds the bounds inwards, so that the box contains no row beyond {@code halfWidth}. */
    QueryRequest createBox(double halfWidth) {
        float[] lower = new float[centre.length];
        float[] upper = new float[centre.length];
        Arrays.fill(lower, -Float.MAX_VALUE);
        Arrays.fill(upper, Float.MAX_VALUE);
        for (int axis : axes) {
            lower[axis] = -roundDown(halfWidth - centre[axis]);
            upper[axis] = roundDown(centre[axis] + halfWidth);
        }
        return QueryRequest.createBox(lower, upper);
    }

    private static float roundDown(double value) {
        float nearest = (float) value;
        return nearest > value ? Math.nextDown(nearest) : nearest;
    }
}
