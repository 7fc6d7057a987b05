package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/** Merges partial answers as they arrive, in memory proportional to the size of the final answer. */
final class HitAccumulator {
    private static final int EXTRA_PENDING_HIT_COUNT = 16_384;

    private final Query query;
    private final List<Hits> parts = new ArrayList<>();
    private long pendingHitCount;

    HitAccumulator(Query query) {
        this.query = query;
    }

    synchronized void addHits(Hits hits) {
        if (hits.ids().length > 0) {
            parts.add(hits);
        }
        pendingHitCount += hits.ids().length;
        if (pendingHitCount > 2L * query.getMaxHitCount() + EXTRA_PENDING_HIT_COUNT) {
            mergeParts();
        }
    }

    synchronized Hits getHits() {
        if (parts.size() != 1) {
            mergeParts();
        }
        return parts.getFirst();
    }

    /** Returns the size of the answer so far, without merging. */
    synchronized int getHitCount() {
        return (int) Math.min(pendingHitCount, query.getMaxHitCount());
    }

    private void mergeParts() {
        Hits merged = Hits.merge(query, parts);
        parts.clear();
        parts.add(merged);
        pendingHitCount = merged.ids().length;
    }
}
