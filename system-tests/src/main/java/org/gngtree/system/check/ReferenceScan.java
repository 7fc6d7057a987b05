package org.gngtree.system.check;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * The reference answer to one query, written from the specification and sharing no code with the search: squared
 * distances summed in float64 in dimension order, ties by ascending id, inclusive bounds. Rows may arrive in
 * any order and from several threads.
 */
public final class ReferenceScan {
    private static final Comparator<Hit> ID_ORDER = Comparator.comparingLong(Hit::id);
    private static final Comparator<Hit> ANSWER_ORDER =
            Comparator.comparingDouble(Hit::squaredDistance).thenComparing(ID_ORDER);

    private final boolean isKnn;
    private final boolean isBox;
    private final float[] vector;
    private final float[] lower;
    private final float[] upper;
    private final LongPredicate rowTest;
    private final long afterId;
    private final int maxHitCount;

    /** The head is the hit that is dropped first: the farthest one for kNN, and the greatest id for a page. */
    private final PriorityQueue<Hit> hits;

    // Both bounds only decrease, so a thread that reads an old value does needless work but misses no hit.
    private volatile double maxSquaredDistance;
    private volatile long maxId = Long.MAX_VALUE;

    public ReferenceScan(QueryRequest query) {
        this(query, _ -> true);
    }

    /** Creates a scan of only the rows whose id passes {@code rowTest}, which stands for the query's filter. */
    ReferenceScan(QueryRequest query, LongPredicate rowTest) {
        this.rowTest = rowTest;
        isKnn = "knn".equals(query.type());
        isBox = "box".equals(query.type());

        lower = roundToFloats(query.lower());
        upper = roundToFloats(query.upper());
        vector = isBox ? computeBoxCentre() : roundToFloats(query.vector());
        afterId = Objects.requireNonNullElse(query.afterId(), -1L);
        maxHitCount = Objects.requireNonNullElse(isKnn ? query.k() : query.limit(), Integer.MAX_VALUE);
        hits = new PriorityQueue<>((isKnn ? ANSWER_ORDER : ID_ORDER).reversed());
        maxSquaredDistance = query.radius() == null ? Double.POSITIVE_INFINITY : query.radius() * query.radius();
    }

    /** The rows within {@code block} must be in id order. */
    public void addRows(ScanBlock block) {
        RowBlock rows = block.getRows();
        if (rows.getIds()[0] > maxId) {
            return;
        }
        double[] prefixSums = block.computePrefixSums(vector);
        double bound = isBox ? computeCornerPrefixSum() : maxSquaredDistance;
        for (int rowIndex = 0; rowIndex < prefixSums.length; rowIndex++) {
            if (prefixSums[rowIndex] <= bound && rowTest.test(rows.getId(rowIndex))) {
                addRow(rows, rowIndex, prefixSums[rowIndex], bound);
            }
        }
    }

    /** Adds the hits of a finished scan of other rows with the same query. */
    void addHits(ReferenceScan other) {
        other.hits.forEach(this::addHit);
    }

    /** Returns the ids of the hits so far, in the order of an answer. */
    List<Long> listIds() {
        return hits.stream().sorted(ANSWER_ORDER).map(Hit::id).toList();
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

    private void addRow(RowBlock rows, int rowIndex, double prefixSum, double bound) {
        int offset = rowIndex * vector.length;
        double sum = isBox ? 0 : completeSum(prefixSum, rows.getValues(), offset, bound);
        if (isBox ? isInsideBox(rows.getValues(), offset) : sum <= bound) {
            addHit(new Hit(rows.getIds()[rowIndex], sum));
        }
    }

    private void addHit(Hit hit) {
        if (hit.id() <= afterId) {
            return;
        }
        synchronized (hits) {
            hits.add(hit);
            if (hits.size() > maxHitCount) {
                Hit dropped = hits.remove();
                if (isKnn) {
                    maxSquaredDistance = hits.element().squaredDistance();
                } else {
                    maxId = Math.min(maxId, dropped.id());
                }
            }
        }
    }

    /** Stops once the sum exceeds {@code bound}. That is exact, because adding a square never lowers a float64 sum. */
    private double completeSum(double prefixSum, float[] values, int offset, double bound) {
        double sum = prefixSum;
        for (int axis = ScanBlock.getPrefixLength(vector.length); axis < vector.length && sum <= bound; axis++) {
            double difference = (double) values[offset + axis] - (double) vector[axis];
            sum += difference * difference;
        }
        return sum;
    }

    private float[] computeBoxCentre() {
        float[] centre = new float[lower.length];
        for (int axis = 0; axis < centre.length; axis++) {
            centre[axis] = lower[axis] / 2 + upper[axis] / 2;
        }
        return centre;
    }

    /** Returns the prefix sum of the box's farthest corner. Rounding is monotonic, so no row inside has a greater one. */
    private double computeCornerPrefixSum() {
        double sum = 0;
        for (int axis = 0; axis < ScanBlock.getPrefixLength(vector.length); axis++) {
            double difference = Math.max(
                    Math.abs((double) lower[axis] - vector[axis]), Math.abs((double) upper[axis] - vector[axis]));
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
