package org.gngtree.core.search;

import java.util.BitSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.filter.SplitPlanes;
import org.jspecify.annotations.Nullable;

/**
 * Descends the upper tree best first, and yields the subtrees that the splitting hyperplanes and the regions of their
 * ancestors do not exclude. Its cost grows with the subtrees near the query and not with the manifest. Not thread-safe.
 */
final class RouteCursor {
    private final QueryShape shape;
    private final BitSet shards;
    private final Predicate<RouteNode> hasRows;
    private final Queue<Match> entries = new PriorityQueue<>();

    /**
     * @param shards the shards whose subtrees are yielded; the caller may clear bits between calls
     * @param hasRows returns false for a subtree of those shards that need not be yielded
     */
    RouteCursor(@Nullable RouteNode root, QueryShape shape, BitSet shards, Predicate<RouteNode> hasRows) {
        this.hasRows = hasRows;
        this.shape = shape;
        this.shards = shards;
        if (root != null) {
            entries.add(new Match(0, root, Halfspace.createUnbounded(shape.getCentre().length), null));
        }
    }

    /** Returns the next subtree that can hold a row within {@code limit}, which must not increase, or null. */
    @Nullable
    Match findNextSubtree(double limit) {
        return findNextNode(limit, 0);
    }

    /** Like {@link #findNextSubtree}, but yields an inner node with at most {@code maxShardCount} shards instead of its subtrees. */
    @Nullable
    Match findNextNode(double limit, int maxShardCount) {
        for (Match entry = entries.poll(); entry != null && entry.lowerBound <= limit; entry = entries.poll()) {
            RouteNode node = entry.node;
            if (!node.overlapsShards(shards)) {
                continue;
            }
            // The entry's bound already is the distance of a ball from the half-space.
            if (shape instanceof QueryShape.Box && shape.measureHalfspace(entry.computeHalfspace()) > limit) {
                continue;
            }
            if (node.children().isEmpty() || node.shards().length <= maxShardCount) {
                return entry;
            }
            if (node.isRegionWithin(shape, limit)) {
                enqueueChildren(node, entry.computeHalfspace(), entry.lowerBound, limit);
            }
        }
        return null;
    }

    private void enqueueChildren(RouteNode node, Halfspace halfspace, double lowerBound, double limit) {
        SplitPlanes planes = node.planes();
        SplitPlanes.ChildBounds bounds = null;
        for (RouteNode child : node.children()) {
            if (!child.overlapsShards(shards) || (child.children().isEmpty() && !hasRows.test(child))) {
                continue;
            }
            if (bounds == null && planes != null) {
                bounds = planes.new ChildBounds(shape.getCentre(), halfspace);
            }
            double planeBound =
                    bounds == null ? 0 : bounds.computeLowerBound(child.childIndex(), shape.getSquaredExtent(limit));
            if (planeBound <= shape.getSquaredExtent(limit)) {
                // The extent of a box never shrinks, so a half-space that stays far within it is of no use.
                boolean isBall = shape instanceof QueryShape.Ball;
                boolean needsPlanes = isBall || SplitPlanes.isWorthRefining(planeBound, shape.getSquaredExtent(limit));
                entries.add(new Match(
                        isBall ? Math.max(lowerBound, planeBound) : lowerBound,
                        child,
                        halfspace,
                        needsPlanes ? bounds : null));
            }
        }
    }

    /**
     * A node, and a lower bound of the distance of its rows.
     *
     * @param siblings null if the node keeps its parent's half-space
     */
    record Match(
            double lowerBound, RouteNode node, Halfspace parentHalfspace, SplitPlanes.@Nullable ChildBounds siblings)
            implements Comparable<Match> {
        int getShard() {
            return node.shards()[0];
        }

        /** Returns a half-space that contains the node's rows. */
        Halfspace computeHalfspace() {
            return siblings == null ? parentHalfspace : siblings.computeHalfspace(node.childIndex());
        }

        @Override
        public int compareTo(Match other) {
            return Double.compare(lowerBound, other.lowerBound);
        }
    }
}
