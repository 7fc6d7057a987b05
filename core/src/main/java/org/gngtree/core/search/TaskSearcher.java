package org.gngtree.core.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.filter.ProjectedFilter;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.Shard;
import org.gngtree.core.shard.ShardNode;
import org.gngtree.core.shard.StoredSubtree;

/**
 * The state of one {@link SearchTask}. A kNN or radius query selects a subtree's leaves by its projected codes, if it has
 * them; otherwise the search descends the subtree's nodes, pruned by hyperbox, ball and id range. Not thread-safe.
 *
 * <p>For kNN, subtrees and the leaves of the seed subtrees are visited by centre distance: lower bounds are mostly near
 * zero, and finding near rows early tightens the limit that decides which rows are read. All other leaves are visited in
 * storage order, which the processor prefetches. Range queries visit subtrees with small ids first, for their page limit.
 */
final class TaskSearcher {
    private static final int SEED_SUBTREE_COUNT = 2;

    private final SearchTask task;
    private final List<StoredSubtree> seeds = new ArrayList<>();
    private final QueryShape shape;
    private final boolean isKnn;
    private final HitCollector collector;
    private final SearchCounts counts = new SearchCounts();
    private final LeafScanner scanner;
    private boolean isCancelled;

    TaskSearcher(SearchTask task, RecordReader reader) {
        for (Shard shard : task.shards()) {
            task.query().checkDimension(shard.getDimension());
        }
        this.task = task;
        shape = QueryShape.of(task.query());
        isKnn = task.query() instanceof Query.Knn;
        collector = new HitCollector(task.query(), task.bound());
        scanner = new LeafScanner(shape, collector, counts, reader, task.query().getDimension());
    }

    /** Gives a kNN query without a bound its first one, from the subtrees with the nearest centres. */
    void searchSeedSubtrees() throws IOException {
        if (!(task.query() instanceof Query.Knn knn) || task.bound() < Double.POSITIVE_INFINITY) {
            return;
        }
        Queue<Visit> nearest = new PriorityQueue<>(Comparator.reverseOrder());
        for (Shard shard : task.shards()) {
            for (StoredSubtree subtree : shard.getSubtrees()) {
                ShardNode root = subtree.getRoot();
                double distance = root.region().estimateCentreDistance(knn.vector());
                if (nearest.size() < SEED_SUBTREE_COUNT || distance < nearest.element().priority) {
                    nearest.add(new Visit(distance, root.minId(), 0, subtree, root));
                }
                if (nearest.size() > SEED_SUBTREE_COUNT) {
                    nearest.remove();
                }
            }
        }
        while (!nearest.isEmpty()) {
            seeds.addFirst(nearest.remove().subtree);
        }
        for (StoredSubtree seed : seeds) {
            searchSubtree(seed, true);
        }
    }

    /** Returns the subtrees other than the seeds that can still hold a hit, most promising first. */
    List<StoredSubtree> rankOtherSubtrees() {
        Queue<Visit> visits = new PriorityQueue<>();
        for (Shard shard : task.shards()) {
            for (StoredSubtree subtree : shard.getSubtrees()) {
                if (!seeds.contains(subtree)) {
                    enqueueNode(subtree, subtree.getRoot(), isKnn, visits);
                }
            }
        }
        List<StoredSubtree> subtrees = new ArrayList<>();
        while (!visits.isEmpty()) {
            subtrees.add(visits.remove().subtree);
        }
        return subtrees;
    }

    void searchSubtree(StoredSubtree subtree, boolean isSeed) throws IOException {
        ShardNode root = subtree.getRoot();
        QueryShape.RegionDistance distance = shape.measureRegion(root.region());
        if (!collector.canAccept(root.minId(), root.maxId(), distance.lowerBound()) || updateCancellation()) {
            return;
        }
        ProjectedCodes codes = subtree.getProjectedCodes();
        ProjectedFilter filter = (codes != null && shape instanceof QueryShape.Ball ball)
                ? ProjectedFilter.create(codes, ball.vector(), distance.centreDistance())
                : null;
        if (codes != null && filter != null) {
            searchProjectedLeaves(subtree, codes, filter, isSeed);
        } else {
            searchNodes(subtree, isSeed);
        }
    }

    SearchResult getResult() {
        return new SearchResult(isCancelled ? null : collector.toHits(), counts);
    }

    private void searchProjectedLeaves(
            StoredSubtree subtree, ProjectedCodes codes, ProjectedFilter filter, boolean nearestFirst)
            throws IOException {
        filter.setLimit(collector.getDistanceLimit());
        for (long key : rankLeaves(codes.getLeafCount(), filter, nearestFirst)) {
            int leafIndex = (int) key;
            if (!filter.acceptsLeaf(leafIndex)) {
                continue;
            }
            int rowCount = codes.getRowCount(leafIndex);
            counts.countLeaf(rowCount);
            if (filter.selectRows(leafIndex, scanner.getMasks(rowCount))) {
                ShardNode leaf = subtree.getLeaves().get(leafIndex);
                double lowerBound = tightenLowerBound(
                        leaf, shape.measureRegion(leaf.region()).lowerBound());
                if (collector.canAccept(leaf.minId(), leaf.maxId(), lowerBound)
                        && scanner.scanLeaf(subtree, leaf, lowerBound)
                        && updateCancellation()) {
                    return;
                }
                filter.setLimit(collector.getDistanceLimit());
            }
        }
    }

    /** Returns the accepted leaves in visiting order, each in the low half of its sort key. */
    private static long[] rankLeaves(int leafCount, ProjectedFilter filter, boolean nearestFirst) {
        long[] keys = new long[leafCount];
        int keyCount = 0;
        for (int leaf = 0; leaf < leafCount; leaf++) {
            keys[keyCount] = ((long) Float.floatToRawIntBits(filter.getCentreDistance(leaf)) << Integer.SIZE) | leaf;
            keyCount += filter.acceptsLeaf(leaf) ? 1 : 0;
        }
        if (nearestFirst) {
            Arrays.sort(keys, 0, keyCount);
        }
        return Arrays.copyOf(keys, keyCount);
    }

    private void searchNodes(StoredSubtree subtree, boolean nearestFirst) throws IOException {
        Queue<Visit> visits = new PriorityQueue<>();
        enqueueNode(subtree, subtree.getRoot(), nearestFirst, visits);
        for (Visit visit = visits.poll(); visit != null; visit = visits.poll()) {
            ShardNode node = visit.node;
            double lowerBound = tightenLowerBound(node, visit.lowerBound);
            if (!collector.canAccept(node.minId(), node.maxId(), lowerBound)) {
                continue;
            }
            for (ShardNode child : node.children()) {
                enqueueNode(subtree, child, nearestFirst, visits);
            }
            if (node.isLeaf()) {
                counts.countLeaf(node.rowCount());
                LeafCodes.selectAllRows(node.rowCount(), scanner.getMasks(node.rowCount()));
                if (scanner.scanLeaf(subtree, node, lowerBound) && updateCancellation()) {
                    return;
                }
            }
        }
    }

    private void enqueueNode(StoredSubtree subtree, ShardNode node, boolean nearestFirst, Queue<Visit> visits) {
        QueryShape.RegionDistance distance = shape.measureRegion(node.region());
        if (collector.canAccept(node.minId(), node.maxId(), distance.lowerBound())) {
            double priority = nearestFirst ? distance.centreDistance() : node.firstRow();
            visits.add(new Visit(priority, node.minId(), distance.lowerBound(), subtree, node));
        }
    }

    private double tightenLowerBound(ShardNode node, double lowerBound) {
        double limit = collector.getDistanceLimit();
        return lowerBound > limit ? lowerBound : shape.tightenLowerBound(node.region(), lowerBound, limit);
    }

    /** Returns whether the task is cancelled. */
    private boolean updateCancellation() {
        isCancelled = isCancelled || task.shouldCancel().test(counts);
        return isCancelled;
    }

    private record Visit(double priority, long minId, double lowerBound, StoredSubtree subtree, ShardNode node)
            implements Comparable<Visit> {
        @Override
        public int compareTo(Visit other) {
            return priority == other.priority ? Long.compare(minId, other.minId) : priority < other.priority ? -1 : 1;
        }
    }
}
