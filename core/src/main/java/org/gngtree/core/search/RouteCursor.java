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
    private final Queue<Entry> entries = new PriorityQueue<>();

    /** @param shards the shards whose subtrees are yielded; the caller may clear bits between calls */
    RouteCursor(@Nullable RouteNode root, QueryShape shape, BitSet shards) {
        this.shape = shape;
        this.shards = shards;
        if (root != null) {
            entries.add(new Entry(0, root, Halfspace.createUnbounded(shape.getCentre().length), null));
        }
    }

    /** Returns the next subtree that can hold a row within {@code limit}, which must not increase, or null. */
    @Nullable
    Match findNextSubtree(double limit) {
        return findNextSubtree(limit, _ -> false);
    }

    /** Like {@link #findNextSubtree(double)}, but tests a subtree that {@code isCheap} only by its plane with the nearest centre. */
    @Nullable
    Match findNextSubtree(double limit, Predicate<RouteNode> isCheap) {
        return findNextMatch(limit, 0, isCheap);
    }

    /** Like {@link #findNextSubtree(double)}, but yields an inner node with at most {@code maxShardCount} shards instead of its subtrees. */
    @Nullable
    Match findNextNode(double limit, int maxShardCount) {
        return findNextMatch(limit, maxShardCount, _ -> false);
    }

    private @Nullable Match findNextMatch(double limit, int maxShardCount, Predicate<RouteNode> isCheap) {
        for (Entry entry = entries.poll(); entry != null && entry.lowerBound <= limit; entry = entries.poll()) {
            RouteNode node = entry.node;
            if (!node.overlapsShards(shards)) {
                continue;
            }
            Halfspace halfspace = entry.siblings == null || (node.children().isEmpty() && isCheap.test(node))
                    ? entry.parentHalfspace
                    : entry.siblings.computeHalfspace(node.childIndex(), shape.getSquaredExtent(limit));
            double lowerBound = Math.max(entry.lowerBound, shape.measureHalfspace(halfspace));
            if (lowerBound > limit) {
                continue;
            }
            if (node.children().isEmpty() || node.shards().length <= maxShardCount) {
                return new Match(node, lowerBound, halfspace);
            }
            if (node.isRegionWithin(shape, limit)) {
                enqueueChildren(node, halfspace, lowerBound, limit);
            }
        }
        return null;
    }

    private void enqueueChildren(RouteNode node, Halfspace halfspace, double lowerBound, double limit) {
        SplitPlanes planes = node.planes();
        SplitPlanes.ChildBounds bounds = planes == null ? null : planes.new ChildBounds(shape.getCentre(), halfspace);
        for (RouteNode child : node.children()) {
            double planeBound = bounds == null ? 0 : bounds.computeLowerBound(child.childIndex());
            if (planeBound <= shape.getSquaredExtent(limit) && child.overlapsShards(shards)) {
                // The extent of a box never shrinks, so a half-space that stays far within it is of no use.
                boolean isBall = shape instanceof QueryShape.Ball;
                boolean needsPlanes = isBall || SplitPlanes.isWorthRefining(planeBound, shape.getSquaredExtent(limit));
                entries.add(new Entry(
                        isBall ? Math.max(lowerBound, planeBound) : lowerBound,
                        child,
                        halfspace,
                        needsPlanes ? bounds : null));
            }
        }
    }

    /** A node, a lower bound of the distance of its rows, and a half-space that contains them. */
    record Match(RouteNode node, double lowerBound, Halfspace halfspace) {
        int getShard() {
            return node.shards()[0];
        }
    }

    /** @param siblings null if the node keeps its parent's half-space */
    private record Entry(
            double lowerBound, RouteNode node, Halfspace parentHalfspace, SplitPlanes.@Nullable ChildBounds siblings)
            implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return Double.compare(lowerBound, other.lowerBound);
        }
    }
}
