package org.gngtree.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.shard.IndexSubtree;
import org.jspecify.annotations.Nullable;

/** The subtrees of one task, roughly nearest first. Not thread-safe. */
interface VisitQueue {
    /** Returns the next subtree, or null. It may omit those with no row within {@code limit}, which must not increase. */
    @Nullable
    SubtreeVisit findNextVisit(double limit);

    static VisitQueue open(ScopedQuery task) {
        ScopedQuery.Route route = task.route();
        return route == null ? rankByCentre(task) : descendUpperTree(task, route);
    }

    private static VisitQueue descendUpperTree(ScopedQuery task, ScopedQuery.Route route) {
        int[] shardIndexes = route.shardIndexes().stream().toArray();
        @Nullable RowMask[] masks = new RowMask[shardIndexes.length];
        Arrays.setAll(masks, task::findRowMask);
        RouteCursor cursor = route.router().openCursor(task.query(), route.shardIndexes(), node -> {
            int shard = Arrays.binarySearch(shardIndexes, node.shards()[0]);
            RowMask mask = masks[shard];
            return mask == null || mask.hasRowsInSubtree(task.shards().get(shard), node.subtreeIndex());
        });
        return limit -> {
            RouteCursor.Match match = cursor.findNextSubtree(limit);
            if (match == null) {
                return null;
            }
            int shard = Arrays.binarySearch(shardIndexes, match.getShard());
            IndexSubtree subtree =
                    task.shards().get(shard).getSubtrees().get(match.node().subtreeIndex());
            return SubtreeVisit.create(
                    shard,
                    subtree,
                    match.lowerBound(),
                    subtree.getPlaneTree() == null ? match.parentHalfspace() : match.computeHalfspace());
        };
    }

    /** The lower bounds of regions are mostly near zero, so the distance to the centre is the better order. */
    private static VisitQueue rankByCentre(ScopedQuery task) {
        record Entry(SubtreeVisit visit, double centreDistance) {}
        QueryShape shape = QueryShape.of(task.query());
        Halfspace unbounded = Halfspace.createUnbounded(task.query().getDimension());
        List<Entry> entries = new ArrayList<>();
        for (int shard = 0; shard < task.shards().size(); shard++) {
            for (IndexSubtree subtree : task.shards().get(shard).getSubtrees()) {
                QueryShape.RegionDistance distance = shape.measureRegion(subtree.getRegion());
                entries.add(new Entry(
                        SubtreeVisit.create(shard, subtree, distance.lowerBound(), unbounded),
                        distance.centreDistance()));
            }
        }
        entries.sort(
                Comparator.comparingDouble(Entry::centreDistance).thenComparing(Entry::visit, SubtreeVisit.BY_MIN_ID));
        Iterator<Entry> iterator = entries.iterator();
        return _ -> iterator.hasNext() ? iterator.next().visit : null;
    }
}
