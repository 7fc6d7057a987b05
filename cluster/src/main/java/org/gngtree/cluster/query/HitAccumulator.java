package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/**
 * Merges partial answers as they arrive, in memory proportional to the size of the final answer. The caller counts each part
 * in the request's memory before it adds it.
 */
public final class HitAccumulator {
    /** An id and a distance. */
    public static final long BYTES_PER_HIT = Long.BYTES + Double.BYTES;

    private static final int EXTRA_PENDING_HIT_COUNT = 16_384;

    private final Query query;
    private final RequestMemory memory;
    private final List<Hits> parts = new ArrayList<>();
    private long pendingHitCount;

    public HitAccumulator(Query query, RequestMemory memory) {
        this.query = query;
        this.memory = memory;
    }

    /** Returns the memory that merging the answers to {@code queries} over {@code rowCount} rows is expected to take. */
    public static long estimateBytes(List<Query> queries, long rowCount) {
        long pendingHitCount = 0;
        long maxHitCount = 0;
        for (Query query : queries) {
            // Parts are merged once they hold twice the answer, and a query without a limit is refused before that.
            int partFactor = query.getMaxHitCount() > Query.MAX_HIT_COUNT ? 1 : 3;
            pendingHitCount += Math.min(rowCount, (long) partFactor * query.getMaxHitCount());
            maxHitCount = Math.max(maxHitCount, Math.min(rowCount, query.getMaxHitCount()));
        }
        return pendingHitCount * BYTES_PER_HIT + maxHitCount * Hits.SORT_BYTES_PER_HIT;
    }

    public synchronized void addHits(Hits hits) {
        if (hits.ids().length > 0) {
            parts.add(hits);
        }
        pendingHitCount += hits.ids().length;
        if (pendingHitCount > 2L * query.getMaxHitCount() + EXTRA_PENDING_HIT_COUNT) {
            mergeParts();
        }
    }

    public synchronized Hits getHits() {
        if (parts.size() != 1) {
            mergeParts();
        }
        return parts.getFirst();
    }

    /** Returns the size of the answer so far, without merging. */
    public synchronized int getHitCount() {
        return (int) Math.min(pendingHitCount, query.getMaxHitCount());
    }

    private void mergeParts() {
        long sortBytes = getHitCount() * Hits.SORT_BYTES_PER_HIT;
        memory.addBytes(sortBytes);
        Hits merged = Hits.merge(query, parts);
        memory.removeBytes(sortBytes + (pendingHitCount - merged.ids().length) * BYTES_PER_HIT);
        parts.clear();
        parts.add(merged);
        pendingHitCount = merged.ids().length;
    }
}
