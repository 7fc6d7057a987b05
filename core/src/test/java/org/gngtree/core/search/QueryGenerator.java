package org.gngtree.core.search;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.InputKind;

/** Draws queries whose boundaries pass exactly through rows, or miss them by one unit in the last place. */
public final class QueryGenerator {
    private static final int[] K_VALUES = {1, 2, 10, 100, Query.MAX_K};

    private final SplittableRandom random;
    private final InputKind kind;
    private final RowBlock rows;
    private final int dimension;

    public QueryGenerator(SplittableRandom random, InputKind kind, RowBlock rows) {
        this.random = random;
        this.kind = kind;
        this.rows = rows;
        this.dimension = rows.getDimension();
    }

    public Query generateQuery() {
        boolean paged = rows.getRowCount() > 0 && random.nextInt(3) == 0;
        long afterId = (paged && random.nextBoolean()) ? rows.getIds()[random.nextInt(rows.getRowCount())] : -1;
        int limit = paged ? random.nextInt(1, 40) : Query.MAX_HIT_COUNT + 1;
        float[] vector = generateVector();
        return switch (random.nextInt(3)) {
            case 0 -> new Query.Knn(vector, K_VALUES[random.nextInt(K_VALUES.length)]);
            case 1 -> new Query.Radius(vector, generateSquaredRadius(vector), afterId, limit);
            default -> generateBox(afterId, limit);
        };
    }

    /** Returns a row, a slightly changed row, the midpoint of two rows, or a vector of this or any other input kind. */
    public float[] generateVector() {
        float[] vector = copyRandomRow();
        float[] other = copyRandomRow();
        int axis = random.nextInt(dimension);
        switch (random.nextInt(6)) {
            case 0 -> vector[axis] = Math.nextAfter(vector[axis], 0);
            case 1 -> vector[axis] = other[axis];
            case 2 ->
                IntStream.range(0, dimension).forEach(index -> vector[index] = vector[index] / 2 + other[index] / 2);
            case 3 -> {
                InputKind vectorKind =
                        random.nextBoolean() ? kind : InputKind.values()[random.nextInt(InputKind.values().length)];
                return vectorKind.generateValues(random, 1, dimension);
            }
            default -> {
                return other;
            }
        }
        return vector;
    }

    /** Returns the bounding box of a few rows, sometimes with one face moved inward or most faces removed. */
    public Query.Box generateBox(long afterId, int limit) {
        float[] lower = copyRandomRow();
        float[] upper = lower.clone();
        for (int count = random.nextInt(6); count > 0; count--) {
            float[] row = copyRandomRow();
            for (int axis = 0; axis < dimension; axis++) {
                lower[axis] = Math.min(lower[axis], row[axis]);
                upper[axis] = Math.max(upper[axis], row[axis]);
            }
        }
        int chosenAxis = random.nextInt(dimension);
        int variant = random.nextInt(4);
        for (int axis = 0; axis < dimension; axis++) {
            if (variant == 0 && axis == chosenAxis) {
                upper[axis] = Math.nextAfter(upper[axis], -Float.MAX_VALUE);
            } else if (variant == 1 && axis != chosenAxis) {
                lower[axis] = -Float.MAX_VALUE;
                upper[axis] = Float.MAX_VALUE;
            } else if (variant == 2) {
                lower[axis] = lower[axis] == 0 ? 0f : lower[axis];
                upper[axis] = upper[axis] == 0 ? -0f : upper[axis];
            }
        }
        return new Query.Box(lower, upper, afterId, limit);
    }

    private double generateSquaredRadius(float[] vector) {
        double[] distances = IndependentScan.scanRows(
                        rows, new Query.Knn(vector, K_VALUES[random.nextInt(K_VALUES.length)]))
                .squaredDistances();
        double boundary = distances.length == 0 ? 1 : distances[distances.length - 1];
        return switch (random.nextInt(10)) {
            case 0 -> Double.POSITIVE_INFINITY;
            case 1 -> 1e308;
            case 2 -> 1e-320;
            case 3, 4 -> Math.nextUp(boundary);
            case 5 -> Math.nextAfter(boundary, 0);
            default -> boundary;
        };
    }

    private float[] copyRandomRow() {
        if (rows.getRowCount() == 0) {
            return kind.generateValues(random, 1, dimension);
        }
        int offset = random.nextInt(rows.getRowCount()) * dimension;
        return Arrays.copyOfRange(rows.getValues(), offset, offset + dimension);
    }
}
