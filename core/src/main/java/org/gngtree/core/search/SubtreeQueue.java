package org.gngtree.core.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.gngtree.core.shard.Shard;
import org.gngtree.core.shard.StoredSubtree;
import org.jspecify.annotations.Nullable;

/** The subtrees of one task, roughly nearest first. Not thread-safe. */
interface SubtreeQueue {
    /** Returns the next subtree, or null. It may omit those with no row within {@code limit}, which must not increase. */
    @Nullable
    Entry findNextSubtree(double limit);

    static SubtreeQueue open(SearchTask task) {
        SearchTask.Route route = task.route();
        return route == null ? rankByCentre(task) : descendUpperTree(task, route);
    }

    private static SubtreeQueue descendUpperTree(SearchTask task, SearchTask.Route route) {
        RouteCursor cursor = route.router().openCursor(task.query(), route.shardIndexes());
        int[] shardIndexes = route.shardIndexes().stream().toArray();
        return limit -> {
            RouteCursor.Match match = cursor.findNextSubtree(limit);
            if (match == null) {
                return null;
            }
            Shard shard = task.shards()
                    .get(Arrays.binarySearch(shardIndexes, match.node().firstShard()));
            return new Entry(
                    shard.getSubtrees().get(match.node().subtreeIndex()), match.lowerBound(), match.lowerBound());
        };
    }

    /** The lower bounds of regions are mostly near zero, so the distance to the centre is the better order. */
    private static SubtreeQueue rankByCentre(SearchTask task) {
        QueryShape shape = QueryShape.of(task.query());
        Queue<Entry> entries =
                new PriorityQueue<>(Comparator.comparingDouble(Entry::priority).thenComparing(Entry.BY_MIN_ID));
        for (Shard shard : task.shards()) {
            for (StoredSubtree subtree : shard.getSubtrees()) {
                QueryShape.RegionDistance distance =
                        shape.measureRegion(subtree.getRoot().region());
                entries.add(new Entry(subtree, distance.lowerBound(), distance.centreDistance()));
            }
        }
        return _ -> entries.poll();
    }

    /** A subtree, and a lower bound of the distance of its rows. */
    record Entry(StoredSubtree subtree, double lowerBound, double priority) {
        static final Comparator<Entry> BY_MIN_ID =
                Comparator.comparingLong(entry -> entry.subtree.getRoot().minId());
    }
}
