package org.gngtree.simulation.check;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.jspecify.annotations.Nullable;

/** The answer to a query by the definition of the API, written without any code of the system. */
public final class ReferenceScan {
    private ReferenceScan() {}

    /** Returns the hits among the rows with the ascending {@code ids} of the row-major {@code values}, in answer order. */
    public static List<Hit> scanRows(float[] values, int dimension, long[] ids, QueryRequest request) {
        Stream<Hit> hits = Arrays.stream(ids)
                .mapToInt(Math::toIntExact)
                .filter(row -> request.afterId() == null || row > request.afterId())
                .filter(row -> request.lower() == null || isInBox(values, row * dimension, request))
                .mapToObj(row -> new Hit(row, computeSquaredDistance(values, row * dimension, request.vector())));
        Double radius = request.radius();
        if (radius != null) {
            hits = hits.filter(hit -> hit.squaredDistance <= radius * radius);
        }
        return hits.limit(Objects.requireNonNullElse(request.limit(), Integer.MAX_VALUE))
                .sorted(Comparator.comparingDouble(Hit::squaredDistance).thenComparingLong(Hit::id))
                .limit(Objects.requireNonNullElse(request.k(), Integer.MAX_VALUE))
                .toList();
    }

    /** Converts an answer of the cluster for comparison. */
    static List<Hit> toHits(Answer answer) {
        double[] distances = answer.squaredDistances();
        return IntStream.range(0, answer.ids().length)
                .mapToObj(index -> new Hit(answer.ids()[index], distances == null ? 0 : distances[index]))
                .toList();
    }

    private static boolean isInBox(float[] values, int offset, QueryRequest request) {
        double[] lower = Objects.requireNonNull(request.lower());
        double[] upper = Objects.requireNonNull(request.upper());
        for (int axis = 0; axis < lower.length; axis++) {
            if (values[offset + axis] < lower[axis] || values[offset + axis] > upper[axis]) {
                return false;
            }
        }
        return true;
    }

    private static double computeSquaredDistance(float[] values, int offset, double @Nullable [] vector) {
        double sum = 0;
        for (int axis = 0; vector != null && axis < vector.length; axis++) {
            double difference = values[offset + axis] - vector[axis];
            sum += difference * difference;
        }
        return sum;
    }

    /** A matching row. The distance is 0 for a box query. */
    public record Hit(long id, double squaredDistance) {}
}
