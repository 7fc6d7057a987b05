package org.gngtree.core.search;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a query over some rows, ordered by (squared distance, id), or by id for a box query.
 *
 * @param squaredDistances null for a box query
 */
public record Hits(long[] ids, double @Nullable [] squaredDistances) {
    /** Selecting and sorting hits takes two heaps whose arrays double, and the result. */
    public static final long SORT_BYTES_PER_HIT = 88;

    /** Combines the answers over disjoint sets of rows into the answer over their union. */
    public static Hits merge(Query query, List<Hits> parts) {
        return merge(query, Double.POSITIVE_INFINITY, parts);
    }

    /** The same, without the hits of a kNN query whose squared distance exceeds {@code bound}. */
    public static Hits merge(Query query, double bound, List<Hits> parts) {
        HitCollector collector = new HitCollector(query, bound);
        for (Hits part : parts) {
            double[] distances = part.squaredDistances;
            for (int index = 0; index < part.ids.length; index++) {
                collector.offerHit(part.ids[index], distances == null ? 0 : distances[index]);
            }
        }
        return collector.toHits();
    }

    /** Returns the squared distance above which no further row can enter the answer to a kNN query, or +infinity. */
    public double getBound(Query query) {
        return (query instanceof Query.Knn knn && squaredDistances != null && ids.length >= knn.k())
                ? squaredDistances[knn.k() - 1]
                : Double.POSITIVE_INFINITY;
    }

    /** Returns the largest id, or -1 if there are no hits. */
    public long findMaxId() {
        return Arrays.stream(ids).max().orElse(-1);
    }

    /** Layout: int32 hit count, uint8 1 if distances are present, int64 ids, float64 squared distances. */
    public byte[] toBytes() {
        int hitSize = Long.BYTES + (squaredDistances == null ? 0 : Double.BYTES);
        return Buffers.encode(Integer.BYTES + 1 + ids.length * hitSize, buffer -> {
            buffer.putInt(ids.length).put((byte) (squaredDistances == null ? 0 : 1));
            buffer.asLongBuffer().put(ids);
            buffer.position(buffer.position() + ids.length * Long.BYTES);
            if (squaredDistances != null) {
                buffer.asDoubleBuffer().put(squaredDistances);
            }
        });
    }

    public static Hits fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        int hitCount = buffer.getInt();
        double[] distances = buffer.get() == 0 ? null : new double[hitCount];
        long[] ids = new long[hitCount];
        buffer.asLongBuffer().get(ids);
        buffer.position(buffer.position() + hitCount * Long.BYTES);
        if (distances != null) {
            buffer.asDoubleBuffer().get(distances);
        }
        return new Hits(ids, distances);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Hits hits
                && Arrays.equals(ids, hits.ids)
                && Arrays.equals(squaredDistances, hits.squaredDistances);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(ids) + Arrays.hashCode(squaredDistances);
    }

    @Override
    public String toString() {
        return "Hits[ids=" + Arrays.toString(ids) + ", squaredDistances=" + Arrays.toString(squaredDistances) + "]";
    }
}
