package org.gngtree.core.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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
 * <p>For kNN, subtrees are visited nearest first, and so are the leaves of the seed subtrees: finding near rows early
 * tightens the limit. All other leaves are visited in storage order, which the processor prefetches. Range queries visit subtrees with small ids first, for their page limit.
 */
final class TaskSearcher {
    private static final int SEED_SUBTREE_COUNT = 2;

    private final SearchTask task;
    private final QueryShape shape;
    private final boolean isKnn;
    private final HitCollector collector;
    private final SearchCounts counts = new SearchCounts();
    private final LeafScanner scanner;
    private boolean isCancelled;

    /** @param predictsLimit whether a kNN query uses a {@link LimitPredictor}, so that it may not be {@link #isComplete} */
    TaskSearcher(SearchTask task, boolean predictsLimit, RecordReader reader) {
        for (Shard shard : task.shards()) {
            task.query().checkDimension(shard.getDimension());
        }
        this.task = task;
        shape = QueryShape.of(task.query());
        isKnn = task.query() instanceof Query.Knn;
        collector = new HitCollector(task.query(), task.bound());
        LimitPredictor predictor =
                (isKnn && predictsLimit) ? new LimitPredictor(task.query().getMaxHitCount()) : null;
        scanner = new LeafScanner(task.query(), collector, predictor, counts, reader);
    }

    /**
     * Searches the seed subtrees, which give a kNN query without a bound its first limit. Returns the other subtrees that
     * can still hold a hit, most promising first.
     */
    List<SubtreeQueue.Entry> searchSeedSubtrees() throws IOException {
        SubtreeQueue queue = SubtreeQueue.open(task);
        int seedCount = (isKnn && task.bound() == Double.POSITIVE_INFINITY) ? SEED_SUBTREE_COUNT : 0;
        List<SubtreeQueue.Entry> remaining = new ArrayList<>();
        for (SubtreeQueue.Entry entry = queue.findNextSubtree(scanner.getLimit());
                entry != null;
                entry = queue.findNextSubtree(scanner.getLimit())) {
            if (seedCount-- > 0 || (scanner.getLimit() == Double.POSITIVE_INFINITY && isKnn)) {
                searchSubtree(entry, true);
            } else if (entry.lowerBound() <= scanner.getLimit()) {
                remaining.add(entry);
            }
        }
        if (!isKnn) {
            remaining.sort(SubtreeQueue.Entry.BY_MIN_ID);
        }
        return remaining;
    }

    void searchSubtree(SubtreeQueue.Entry entry, boolean nearestFirst) throws IOException {
        if (entry.lowerBound() > scanner.getLimit()) {
            return;
        }
        StoredSubtree subtree = entry.subtree();
        Visit root = new Visit(
                subtree.getRoot(), shape.measureRegion(subtree.getRoot().region()));
        if (!scanner.acceptsNode(root.node, root.distance.lowerBound()) || updateCancellation()) {
            return;
        }
        ProjectedCodes codes = subtree.getProjectedCodes();
        ProjectedFilter filter = (codes != null && shape instanceof QueryShape.Ball ball)
                ? ProjectedFilter.create(codes, ball.vector(), root.distance.centreDistance())
                : null;
        if (codes != null && filter != null) {
            searchProjectedLeaves(subtree, codes, filter, nearestFirst);
        } else {
            searchNode(subtree, root, nearestFirst);
        }
    }

    /** Reads the remaining candidates, after all subtrees have been searched. */
    SearchResult finishSearch() throws IOException {
        if (!isCancelled) {
            scanner.readCandidates();
        }
        return new SearchResult(isCancelled ? null : collector.toHits(), counts);
    }

    /** Returns false if a predicted limit was below the distance of the k-th hit, so that nearer rows may be missing. */
    boolean isComplete() {
        return isCancelled || scanner.getLimit() == collector.getDistanceLimit();
    }

    /** Returns the task with the bound that the rows read so far prove. */
    SearchTask createBoundedTask() {
        return task.withBound(collector.getDistanceLimit());
    }

    private void searchProjectedLeaves(
            StoredSubtree subtree, ProjectedCodes codes, ProjectedFilter filter, boolean nearestFirst)
            throws IOException {
        filter.setLimit(scanner.getLimit());
        for (long key : rankLeaves(codes.getLeafCount(), filter, nearestFirst)) {
            int leafIndex = (int) key;
            if (!filter.acceptsLeaf(leafIndex)) {
                continue;
            }
            int rowCount = codes.getRowCount(leafIndex);
            counts.countFilteredRows(rowCount);
            if (filter.selectRows(leafIndex, scanner.getMasks(rowCount))) {
                ShardNode leaf = subtree.getLeaves().get(leafIndex);
                double lowerBound = tightenLowerBound(
                        leaf, shape.measureRegion(leaf.region()).lowerBound());
                if (scanner.acceptsNode(leaf, lowerBound)
                        && scanner.scanLeaf(subtree, leaf, lowerBound)
                        && updateCancellation()) {
                    return;
                }
                filter.setLimit(scanner.getLimit());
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

    private void searchNode(StoredSubtree subtree, Visit visit, boolean nearestFirst) throws IOException {
        ShardNode node = visit.node;
        double lowerBound = tightenLowerBound(node, visit.distance.lowerBound());
        if (isCancelled || !scanner.acceptsNode(node, lowerBound)) {
            return;
        }
        if (node.isLeaf()) {
            counts.countFilteredRows(node.rowCount());
            LeafCodes.selectAllRows(node.rowCount(), scanner.getMasks(node.rowCount()));
            if (scanner.scanLeaf(subtree, node, lowerBound)) {
                updateCancellation();
            }
            return;
        }
        List<Visit> visits = new ArrayList<>(node.children().size());
        for (ShardNode child : node.children()) {
            visits.add(new Visit(child, shape.measureRegion(child.region())));
        }
        if (nearestFirst) {
            visits.sort(Comparator.comparingDouble(childVisit -> childVisit.distance.centreDistance()));
        }
        for (Visit childVisit : visits) {
            searchNode(subtree, childVisit, nearestFirst);
        }
    }

    private double tightenLowerBound(ShardNode node, double lowerBound) {
        double limit = collector.getDistanceLimit();
        return lowerBound > limit ? lowerBound : shape.tightenLowerBound(node.region(), lowerBound, limit);
    }

    /** Returns whether the task is cancelled. */
    private boolean updateCancellation() {
        counts.setHitCount(collector.getHitCount());
        isCancelled = isCancelled || task.shouldCancel().test(counts);
        return isCancelled;
    }

    private record Visit(ShardNode node, QueryShape.RegionDistance distance) {}
}
