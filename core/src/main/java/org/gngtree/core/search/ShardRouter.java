package org.gngtree.core.search;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Selects the shards for a query, and the subtrees within them, with a {@link RouteCursor}. Thread-safe. */
public final class ShardRouter {
    private final UpperTree upperTree;
    private final ShardPlan plan;
    private final @Nullable RouteNode root;

    public ShardRouter(Manifest manifest) {
        upperTree = manifest.getUpperTree();
        plan = manifest.getPlan();
        root = RouteNode.createRoot(manifest);
    }

    /**
     * Returns the shards to search first for the bound of a kNN query: the one that the query vector descends to, and
     * its neighbours in depth-first order until they hold {@code k} rows. Other queries need none.
     */
    public BitSet selectSeedShards(Query query) {
        query.checkDimension(upperTree.getDimension());
        BitSet shards = new BitSet();
        if (root != null && query instanceof Query.Knn knn) {
            int shard = findHomeShard(knn.vector(), root);
            for (long rowCount = 0;
                    rowCount < knn.k() && !shards.get(shard);
                    shard = (shard + 1) % plan.getShardCount()) {
                shards.set(shard);
                rowCount += plan.getRowCount(shard);
            }
        }
        return shards;
    }

    /**
     * Returns the shards that can hold a hit.
     *
     * @param bound for a kNN query, rows with a greater squared distance are not hits; other queries ignore it
     */
    public BitSet selectShards(Query query, double bound) {
        BitSet excluded = new BitSet();
        excluded.set(0, plan.getShardCount());
        RouteCursor cursor = openCursor(query, excluded);
        QueryShape shape = QueryShape.of(query);
        double limit = new HitCollector(query, bound).getDistanceLimit();
        for (RouteCursor.Match match = cursor.findNextSubtree(limit);
                match != null;
                match = cursor.findNextSubtree(limit)) {
            if (shape.measureRegion(match.node().region()).lowerBound() <= limit) {
                excluded.clear(match.node().firstShard());
            }
        }
        excluded.flip(0, plan.getShardCount());
        return excluded;
    }

    RouteCursor openCursor(Query query, BitSet shards) {
        query.checkDimension(upperTree.getDimension());
        return new RouteCursor(root, QueryShape.of(query), shards);
    }

    /** Follows the splitters, or the nearest centres of the regions if the splitters lead to a node without rows. */
    private int findHomeShard(float[] vector, RouteNode rootNode) {
        int treeNodeId = UpperTree.ROOT_NODE_ID;
        for (Splitter splitter = upperTree.getSplitter(treeNodeId);
                splitter != null;
                splitter = upperTree.getSplitter(treeNodeId)) {
            treeNodeId = upperTree.getChildNodeIds(treeNodeId)[splitter.findNearestChild(vector)];
        }
        if (plan.getShard(treeNodeId) != ShardPlan.NO_SHARD) {
            return plan.getShard(treeNodeId);
        }
        RouteNode node = rootNode;
        while (!node.children().isEmpty()) {
            node = Collections.min(
                    node.children(),
                    Comparator.comparingDouble(child -> child.region().estimateCentreDistance(vector)));
        }
        return node.firstShard();
    }
}
