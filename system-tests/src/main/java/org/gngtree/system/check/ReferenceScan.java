package org.gngtree.system.check;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * The reference answer to one query, written from the specification and sharing no code with the search: squared
 * distances summed in float64 in dimension order, ties by ascending id, inclusive bounds. Rows must arrive in id order.
 */
public final class ReferenceScan {
    private static final Comparator<Hit> ANSWER_ORDER =
            Comparator.comparingDouble(Hit::squaredDistance).thenComparingLong(Hit::id);

    private final boolean isKnn;
    private final boolean isBox;
    private final float[] vector;
    private final float[] lower;
    private final float[] upper;
    private final long afterId;
    private final int maxHitCount;
    private final PriorityQueue<Hit> hits = new PriorityQueue<>(ANSWER_ORDER.reversed());
    private double maxSquaredDistance;

    public ReferenceScan(QueryRequest query) {
        isKnn = "knn".equals(query.type());
        isBox = "box".equals(query.type());
        vector = roundToFloats(query.vector());
        lower = roundToFloats(query.lower());
        upper = roundToFloats(query.upper());
        afterId = Objects.requireNonNullElse(query.afterId(), -1L);
        maxHitCount = Objects.requireNonNullElse(isKnn ? query.k() : query.limit(), Integer.MAX_VALUE);
        maxSquaredDistance = query.radius() == null ? Double.POSITIVE_INFINITY : query.radius() * query.radius();
    }

    public void addRows(RowBlock rows) {
        for (int rowIndex = 0; rowIndex < rows.getRowCount() && (isKnn || hits.size() < maxHitCount); rowIndex++) {
            long id = rows.getIds()[rowIndex];
            int offset = rowIndex * rows.getDimension();
            if (id <= afterId || (isBox && !isInsideBox(rows.getValues(), offset))) {
                continue;
            }
            double squaredDistance = computeSquaredDistance(rows.getValues(), offset);
            if (squaredDistance <= maxSquaredDistance) {
                hits.add(new Hit(id, squaredDistance));
                if (hits.size() > maxHitCount) {
                    hits.remove();
                }
                if (isKnn && hits.size() == maxHitCount) {
                    maxSquaredDistance = hits.element().squaredDistance();
                }
            }
        }
    }

    /** Returns how {@code answer} differs from the scan of the rows added so far, if it does. */
    public Optional<String> findDifference(Answer answer) {
        List<Hit> expected = hits.stream().sorted(ANSWER_ORDER).toList();
        long[] ids = answer.ids();
        double[] distances = answer.squaredDistances();
        if (ids.length != expected.size()) {
            return Optional.of("%d hits, expected %d".formatted(ids.length, expected.size()));
        }
        if (isBox ? distances != null : distances == null || distances.length != ids.length) {
            return Optional.of("squared_distances must match ids, and be absent for a box");
        }
        for (int index = 0; index < ids.length; index++) {
            Hit actual = new Hit(ids[index], distances == null ? 0 : distances[index]);
            if (!actual.equals(expected.get(index))) {
                return Optional.of("hit %d is %s, expected %s".formatted(index, actual, expected.get(index)));
            }
        }
        return Optional.empty();
    }

    /** Stops once the sum exceeds the bound. That is exact, because adding a square never lowers a float64 sum. */
    private double computeSquaredDistance(float[] values, int offset) {
        double sum = 0;
        for (int axis = 0; axis < vector.length && sum <= maxSquaredDistance; axis++) {
            double difference = (double) values[offset + axis] - (double) vector[axis];
            sum += difference * difference;
        }
        return sum;
    }

    private boolean isInsideBox(float[] values, int offset) {
        for (int axis = 0; axis < lower.length; axis++) {
            if (values[offset + axis] < lower[axis] || values[offset + axis] > upper[axis]) {
                return false;
            }
        }
        return true;
    }

    private static float[] roundToFloats(double @Nullable [] values) {
        if (values == null) {
            return new float[0];
        }
        float[] floats = new float[values.length];
        for (int index = 0; index < floats.length; index++) {
            floats[index] = (float) values[index];
        }
        return floats;
    }

    private record Hit(long id, double squaredDistance) {}
}
