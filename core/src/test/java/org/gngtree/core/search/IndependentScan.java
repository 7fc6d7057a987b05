package org.gngtree.core.search;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.core.data.RowBlock;

/** The specification of an answer, written without any production code: measure all rows, filter, sort. */
public final class IndependentScan {
    private IndependentScan() {}

    public static Hits scanRows(RowBlock rows, Query query) {
        Comparator<Hit> byId = Comparator.comparingLong(Hit::id);
        Comparator<Hit> byDistance = Comparator.comparingDouble(Hit::distance).thenComparing(byId);
        IntStream indexes = IntStream.range(0, rows.getRowCount());
        Stream<Hit> selected = switch (query) {
            case Query.Knn knn ->
                indexes.mapToObj(row -> measureHit(rows, row, knn.vector()))
                        .sorted(byDistance)
                        .limit(knn.k());
            case Query.Radius radius ->
                indexes.mapToObj(row -> measureHit(rows, row, radius.vector()))
                        .filter(hit -> hit.distance <= radius.squaredRadius() && hit.id > radius.afterId())
                        .sorted(byId)
                        .limit(radius.limit())
                        .sorted(byDistance);
            case Query.Box box ->
                indexes.filter(row -> isInBox(rows, row, box.lower(), box.upper()))
                        .mapToObj(row -> new Hit(rows.getIds()[row], 0))
                        .filter(hit -> hit.id > box.afterId())
                        .sorted(byId)
                        .limit(box.limit());
        };
        List<Hit> hits = selected.toList();
        return new Hits(
                hits.stream().mapToLong(Hit::id).toArray(),
                query instanceof Query.Box
                        ? null
                        : hits.stream().mapToDouble(Hit::distance).toArray());
    }

    public static double measureRow(RowBlock rows, int row, float[] vector) {
        double sum = 0;
        for (int axis = 0; axis < vector.length; axis++) {
            double difference = (double) rows.getValues()[row * vector.length + axis] - (double) vector[axis];
            sum += difference * difference;
        }
        return sum;
    }

    public static boolean isInBox(RowBlock rows, int row, float[] lower, float[] upper) {
        for (int axis = 0; axis < lower.length; axis++) {
            float value = rows.getValues()[row * lower.length + axis];
            if (!(lower[axis] <= value && value <= upper[axis])) {
                return false;
            }
        }
        return true;
    }

    private static Hit measureHit(RowBlock rows, int row, float[] vector) {
        return new Hit(rows.getIds()[row], measureRow(rows, row, vector));
    }

    private record Hit(long id, double distance) {}
}
