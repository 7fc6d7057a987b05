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

    private final ScopedQuery task;
    private final VisitQueue queue;
    private List<SubtreeVisit> deferredVisits = new ArrayList<>();
    private @Nullable SubtreeVisit seedRemainder;
    private boolean isStarted;
    private boolean isExhausted;

    VisitPlanner(ScopedQuery task) {
        this.task = task;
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
        if (!(task.query() instanceof Query.Knn knn)) {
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
            } else if (hasRows(visit, visit.subtree().getRoot(), 1)) {
                visits.add(visit);
                rowCount += visit.subtree().getRoot().rowCount();
            }
        }
    }

    private SubtreeVisit selectSeed(SubtreeVisit visit, Query.Knn knn) {
        IndexNode node = findSeedNode(visit, visit.subtree().getRoot(), knn);
        seedRemainder = visit.withoutNode(node);
        return visit.withRows(node.firstRow(), node.getEndRow());
    }

    /** Returns whether {@code node} has at least {@code minRowCount} rows that the task's mask does not exclude. */
    private boolean hasRows(SubtreeVisit visit, IndexNode node, int minRowCount) {
        RowMask mask = task.findRowMask(visit.shard());
        return mask == null
                ? node.rowCount() >= minRowCount
                : mask.containsRows(node.firstRow(), node.getEndRow(), minRowCount);
    }

    private IndexNode findSeedNode(SubtreeVisit visit, IndexNode node, Query.Knn knn) {
        Splitter splitter = node.splitter();
        int childIndex = splitter == null ? -1 : splitter.findNearestChild(knn.vector());
        for (IndexNode child : node.children()) {
            if (child.childIndex() == childIndex && hasRows(visit, child, SEED_NODE_ROWS_PER_HIT * knn.k())) {
                return findSeedNode(visit, child, knn);
            }
        }
        return node;
    }
}
