package org.gngtree.core.search;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.ReferenceDistance;

/**
 * An exact query. Bounds are inclusive. The arrays are not copied and must not be modified.
 *
 * <p>Constructors throw {@link IllegalArgumentException} with a message for the user.
 */
public sealed interface Query {
    int MAX_K = 10_000;

    /** The largest answer. A range query with a limit of one more detects an answer that is too large. */
    int MAX_HIT_COUNT = 1_000_000;

    int getDimension();

    /** Returns the largest number of hits in the answer: {@code k} or {@code limit}. */
    int getMaxHitCount();

    /** Returns the id above which hits must lie, which is -1 for a kNN query. */
    default long getAfterId() {
        return switch (this) {
            case Knn _ -> -1;
            case Radius radius -> radius.afterId();
            case Box box -> box.afterId();
        };
    }

    /** Returns another page of this range query. */
    default Query withPage(long afterId, int limit) {
        return switch (this) {
            case Knn _ -> throw new IllegalStateException("a kNN query has no pages");
            case Radius radius -> new Radius(radius.vector(), radius.squaredRadius(), afterId, limit);
            case Box box -> new Box(box.lower(), box.upper(), afterId, limit);
        };
    }

    /** Returns the reference squared distance of the row at {@code values[offset]}: for a box, 0 inside and +infinity outside. */
    default double measureRow(float[] values, int offset) {
        return switch (this) {
            case Knn knn -> ReferenceDistance.computeSquaredDistance(knn.vector(), values, offset);
            case Radius radius -> ReferenceDistance.computeSquaredDistance(radius.vector(), values, offset);
            case Box box -> box.containsRow(values, offset) ? 0 : Double.POSITIVE_INFINITY;
        };
    }

    default byte[] toBytes() {
        return QueryCodec.encodeQuery(this);
    }

    static Query fromBytes(byte[] bytes) {
        return QueryCodec.decodeQuery(bytes);
    }

    /** The {@code k} rows with the smallest (squared distance, id). */
    record Knn(float[] vector, int k) implements Query {
        public Knn {
            checkCoordinates("vector", vector);
            if (k < 1 || k > MAX_K) {
                throw new IllegalArgumentException("k must be 1 to " + MAX_K + ", got " + k);
            }
        }

        @Override
        public int getDimension() {
            return vector.length;
        }

        @Override
        public int getMaxHitCount() {
            return k;
        }
    }

    /**
     * The rows whose squared distance is at most {@code squaredRadius}. Of these, the answer holds the {@code limit}
     * rows with the smallest ids above {@code afterId}, which is -1 for the first page.
     */
    record Radius(float[] vector, double squaredRadius, long afterId, int limit) implements Query {
        public Radius {
            checkCoordinates("vector", vector);
            if (!(squaredRadius >= 0)) {
                throw new IllegalArgumentException("squared_radius must be at least 0, got " + squaredRadius);
            }
            checkPage(afterId, limit);
        }

        /** Returns the query whose squared radius is {@code radius * radius} in float64, which may be infinite. */
        public static Radius fromRadius(float[] vector, double radius, long afterId, int limit) {
            if (!Double.isFinite(radius) || radius < 0) {
                throw new IllegalArgumentException("radius must be finite and not negative, got " + radius);
            }
            return new Radius(vector, radius * radius, afterId, limit);
        }

        @Override
        public int getDimension() {
            return vector.length;
        }

        @Override
        public int getMaxHitCount() {
            return limit;
        }
    }

    /**
     * The rows between {@code lower} and {@code upper} in every dimension, paged like {@link Radius}. A lower bound above
     * its upper bound matches no row.
     */
    record Box(float[] lower, float[] upper, long afterId, int limit) implements Query {
        public Box {
            checkCoordinates("lower", lower);
            checkCoordinates("upper", upper);
            if (lower.length != upper.length) {
                throw new IllegalArgumentException("lower and upper must have the same length, got %d and %d"
                        .formatted(lower.length, upper.length));
            }
            checkPage(afterId, limit);
        }

        private boolean containsRow(float[] values, int offset) {
            for (int axis = 0; axis < lower.length; axis++) {
                float value = values[offset + axis];
                if (value < lower[axis] || value > upper[axis]) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public int getDimension() {
            return lower.length;
        }

        @Override
        public int getMaxHitCount() {
            return limit;
        }
    }

    /** Throws {@link IllegalArgumentException} unless the query has the dimension of the rows. */
    default void checkDimension(int rowDimension) {
        if (getDimension() != rowDimension) {
            throw new IllegalArgumentException("the query has dimension %d, but the rows have dimension %d"
                    .formatted(getDimension(), rowDimension));
        }
    }

    private static void checkCoordinates(String parameterName, float[] coordinates) {
        if (coordinates.length < 1 || coordinates.length > RowBlock.MAX_DIMENSION) {
            throw new IllegalArgumentException("%s must have 1 to %d values, got %d"
                    .formatted(parameterName, RowBlock.MAX_DIMENSION, coordinates.length));
        }
        for (int axis = 0; axis < coordinates.length; axis++) {
            if (!Float.isFinite(coordinates[axis])) {
                throw new IllegalArgumentException("%s[%d] must be a finite float32 value, got %s"
                        .formatted(parameterName, axis, coordinates[axis]));
            }
        }
    }

    private static void checkPage(long afterId, int limit) {
        if (afterId < -1) {
            throw new IllegalArgumentException("after_id must be -1 or a row id, got " + afterId);
        }
        if (limit < 1 || limit > MAX_HIT_COUNT + 1) {
            throw new IllegalArgumentException("limit must be 1 to " + MAX_HIT_COUNT + ", got " + limit);
        }
    }
}
