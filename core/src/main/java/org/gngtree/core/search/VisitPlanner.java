package org.gngtree.core.search;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.IndexNode;
import org.jspecify.annotations.Nullable;

/**
 * Divides the subtrees of one task into passes. A kNN query without a bound first scans the tree node that its vector
 * descends to, then the nearest subtrees, so that the last pass, which has nearly all rows, starts with a tight limit. Range
 * queries have one pass, with small ids first, for their page limit. Not thread-safe.
 */
final class VisitPlanner {
    private static final int SEED_NODE_ROWS_PER_HIT = 2;
    private static final int MIN_NEAR_ROW_COUNT = 16_384;

    private final Query query;
    private final VisitQueue queue;
    private List<SubtreeVisit> deferredVisits = new ArrayList<>();
    private @Nullable SubtreeVisit seedRemainder;
    private boolean isStarted;
    private boolean isExhausted;

    VisitPlanner(ScopedQuery task) {
        query = task.query();
        queue = VisitQueue.open(task);
    }

    /** Returns the visits of the next pass, or none if no row within {@code limit} is left. */
    List<SubtreeVisit> planPass(double limit) {
        if (!deferredVisits.isEmpty()) {
            List<SubtreeVisit> visits = deferredVisits;
            deferredVisits = new ArrayList<>();
            return visits;
        }
        List<SubtreeVisit> visits = new ArrayList<>();
        boolean needsSeed = !isStarted && limit == Double.POSITIVE_INFINITY;
        isStarted = true;
        if (!(query instanceof Query.Knn knn)) {
            addVisits(Long.MAX_VALUE, limit, visits);
            visits.sort(SubtreeVisit.BY_MIN_ID);
        } else if (needsSeed) {
            addVisits(1, limit, visits);
            visits.replaceAll(visit -> selectSeed(visit, knn));
        } else if (seedRemainder != null) {
            visits.add(seedRemainder);
            addVisits(
                    (long) MIN_NEAR_ROW_COUNT
                            - seedRemainder.subtree().getRoot().rowCount(),
                    limit,
                    visits);
            seedRemainder = null;
        } else {
            addVisits(Long.MAX_VALUE, limit, visits);
        }
        return visits;
    }

    /** Adds {@code visit} to the next pass. */
    void deferVisit(SubtreeVisit visit) {
        deferredVisits.add(visit);
    }

    private void addVisits(long minRowCount, double limit, List<SubtreeVisit> visits) {
        for (long rowCount = 0; rowCount < minRowCount && !isExhausted; ) {
            SubtreeVisit visit = queue.findNextVisit(limit);
            if (visit == null) {
                isExhausted = true;
            } else {
                visits.add(visit);
                rowCount += visit.subtree().getRoot().rowCount();
            }
        }
    }

    private SubtreeVisit selectSeed(SubtreeVisit visit, Query.Knn knn) {
        IndexNode node = findSeedNode(visit.subtree().getRoot(), knn);
        seedRemainder = visit.withoutNode(node);
        return visit.withRows(node.firstRow(), node.getEndRow());
    }

    private static IndexNode findSeedNode(IndexNode node, Query.Knn knn) {
        Splitter splitter = node.splitter();
        int childIndex = splitter == null ? -1 : splitter.findNearestChild(knn.vector());
        for (IndexNode child : node.children()) {
            if (child.childIndex() == childIndex && child.rowCount() >= SEED_NODE_ROWS_PER_HIT * knn.k()) {
                return findSeedNode(child, knn);
            }
        }
        return node;
    }
}
