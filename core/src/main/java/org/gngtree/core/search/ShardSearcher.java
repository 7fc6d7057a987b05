package org.gngtree.core.search;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.gngtree.core.shard.Shard;
import org.gngtree.core.shard.ShardNode;
import org.gngtree.core.shard.StoredSubtree;

/**
 * Exact search over open shards: one best-first traversal of all their subtrees, pruned by hyperbox, ball and id range.
 * Thread-safe.
 */
public final class ShardSearcher {
    private final QueryShape shape;
    private final boolean nearestFirst;
    private final HitCollector collector;
    private final LeafScanner scanner;
    private final PriorityQueue<Visit> visits = new PriorityQueue<>();

    private ShardSearcher(Query query, double bound) {
        shape = QueryShape.of(query);
        nearestFirst = query instanceof Query.Knn;
        collector = new HitCollector(query, bound);
        scanner = new LeafScanner(shape, collector, query.getDimension());
    }

    /**
     * Returns the answer over {@code shards}.
     *
     * @param bound for a kNN query, rows with a greater squared distance are omitted; other queries ignore it
     * @throws CorruptDataException if bytes that the answer depends on are damaged
     */
    public static Hits search(List<Shard> shards, Query query, double bound) throws IOException {
        ShardSearcher searcher = new ShardSearcher(query, bound);
        for (Shard shard : shards) {
            query.checkDimension(shard.getDimension());
            for (StoredSubtree subtree : shard.getSubtrees()) {
                searcher.enqueueNode(subtree, subtree.getRoot());
            }
        }
        return searcher.visitNodes();
    }

    /**
     * Writes and searches a small synthetic shard until the JIT compiler has seen enough calls to optimize the kernels;
     * before that, Vector API code is far slower. Only the first call in a JVM does any work.
     */
    public static void warmUp() {
        SearchWarmUp.runOnce();
    }

    private Hits visitNodes() throws IOException {
        for (Visit visit = visits.poll(); visit != null; visit = visits.poll()) {
            ShardNode node = visit.node;
            if (!collector.canAccept(node.minId(), node.maxId(), visit.lowerBound)) {
                continue;
            }
            double lowerBound = shape.tightenLowerBound(node.region(), visit.lowerBound, collector.getDistanceLimit());
            if (!collector.canAccept(node.minId(), node.maxId(), lowerBound)) {
                continue;
            }
            if (node.isLeaf()) {
                scanner.scanLeaf(visit.subtree, node, lowerBound);
            }
            for (ShardNode child : node.children()) {
                enqueueNode(visit.subtree, child);
            }
        }
        return collector.toHits();
    }

    /**
     * For kNN, leaves are visited by centre distance: their lower bounds are mostly near zero, and finding near rows early
     * tightens the limit that decides which rows are read. Range queries visit small ids first, for their page limit.
     */
    private void enqueueNode(StoredSubtree subtree, ShardNode node) {
        QueryShape.RegionDistance distance = shape.measureRegion(node.region());
        if (collector.canAccept(node.minId(), node.maxId(), distance.lowerBound())) {
            double nearness = node.isLeaf() ? distance.centreDistance() : distance.lowerBound();
            visits.add(new Visit(nearestFirst ? nearness : 0, node.minId(), distance.lowerBound(), subtree, node));
        }
    }

    private record Visit(double priority, long minId, double lowerBound, StoredSubtree subtree, ShardNode node)
            implements Comparable<Visit> {
        @Override
        public int compareTo(Visit other) {
            return priority == other.priority ? Long.compare(minId, other.minId) : priority < other.priority ? -1 : 1;
        }
    }
}
