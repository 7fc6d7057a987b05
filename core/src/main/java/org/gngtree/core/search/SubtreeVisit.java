package org.gngtree.core.search;

import java.util.Comparator;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSubtree;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a subtree that a task has yet to scan: those from {@code firstRow} to {@code endRow}, exclusive, that are not in
 * {@code scannedNode}.
 *
 * @param shard an index into the task's shards
 * @param lowerBound at most the distance of every row
 * @param halfspace contains every row
 */
record SubtreeVisit(
        int shard,
        IndexSubtree subtree,
        double lowerBound,
        Halfspace halfspace,
        int firstRow,
        int endRow,
        @Nullable IndexNode scannedNode) {
    static final Comparator<SubtreeVisit> BY_MIN_ID =
            Comparator.comparingLong(visit -> visit.subtree.getRoot().minId());

    /** Returns a visit of all rows. */
    static SubtreeVisit create(int shard, IndexSubtree subtree, double lowerBound, Halfspace halfspace) {
        return new SubtreeVisit(
                shard,
                subtree,
                lowerBound,
                halfspace,
                subtree.getRoot().firstRow(),
                subtree.getRoot().getEndRow(),
                null);
    }

    SubtreeVisit withRows(int newFirstRow, int newEndRow) {
        return new SubtreeVisit(shard, subtree, lowerBound, halfspace, newFirstRow, newEndRow, scannedNode);
    }

    SubtreeVisit withoutNode(IndexNode node) {
        return new SubtreeVisit(shard, subtree, lowerBound, halfspace, firstRow, endRow, node);
    }

    /** Returns false if this visit has no row from {@code start} to {@code end}, exclusive. */
    boolean overlapsRows(int start, int end) {
        return start < endRow
                && end > firstRow
                && (scannedNode == null || start < scannedNode.firstRow() || end > scannedNode.getEndRow());
    }
}
