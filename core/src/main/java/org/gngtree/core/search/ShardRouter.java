package org.gngtree.core.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.SubtreeSummary;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * Selects the shards for a query. It descends the upper tree, whose inner nodes get regions that enclose those of the
 * manifest's subtrees, so its cost grows with the subtrees near the query and not with the manifest. Thread-safe.
 */
public final class ShardRouter {
    private final UpperTree upperTree;
    private final ShardPlan plan;
    private final @Nullable Node root;

    public ShardRouter(Manifest manifest) {
        upperTree = manifest.getUpperTree();
        plan = manifest.getPlan();
        Map<Integer, Node> subtreeNodes = new HashMap<>();
        for (int shard = 0; shard < plan.getShardCount(); shard++) {
            int[] labels = plan.getLabels(shard);
            List<SubtreeSummary> subtrees = manifest.getSummary(shard).decodeSubtrees();
            for (int index = 0; index < labels.length; index++) {
                subtreeNodes.put(labels[index], new Node(subtrees.get(index).region(), shard, shard, List.of()));
            }
        }
        root = createNode(UpperTree.ROOT_LABEL, subtreeNodes);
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
        query.checkDimension(upperTree.getDimension());
        BitSet shards = new BitSet();
        if (root != null) {
            addShards(root, QueryShape.of(query), new HitCollector(query, bound).getDistanceLimit(), shards);
        }
        return shards;
    }

    private static void addShards(Node node, QueryShape shape, double limit, BitSet shards) {
        boolean isSelected = shards.nextClearBit(node.firstShard) > node.lastShard;
        if (isSelected || shape.measureRegion(node.region).lowerBound() > limit) {
            return;
        }
        if (node.children.isEmpty()) {
            shards.set(node.firstShard);
        }
        for (Node child : node.children) {
            addShards(child, shape, limit, shards);
        }
    }

    /** Follows the splitters, or the nearest centres of the regions if the splitters lead to a node without rows. */
    private int findHomeShard(float[] vector, Node rootNode) {
        int label = UpperTree.ROOT_LABEL;
        for (Splitter splitter = upperTree.getSplitter(label);
                splitter != null;
                splitter = upperTree.getSplitter(label)) {
            label = upperTree.getChildLabels(label)[splitter.findNearestChild(vector)];
        }
        if (plan.getShard(label) != ShardPlan.NO_SHARD) {
            return plan.getShard(label);
        }
        Node node = rootNode;
        while (!node.children.isEmpty()) {
            node = Collections.min(
                    node.children, Comparator.comparingDouble(child -> child.region.estimateCentreDistance(vector)));
        }
        return node.firstShard;
    }

    /** Returns null for a node without rows. */
    private @Nullable Node createNode(int label, Map<Integer, Node> subtreeNodes) {
        if (upperTree.getSplitter(label) == null) {
            return subtreeNodes.get(label);
        }
        List<Node> children = new ArrayList<>();
        for (int childLabel : upperTree.getChildLabels(label)) {
            Node child = createNode(childLabel, subtreeNodes);
            if (child != null) {
                children.add(child);
            }
        }
        Region region =
                Region.encloseRegions(children.stream().map(Node::region).toList());
        return new Node(region, children.getFirst().firstShard, children.getLast().lastShard, children);
    }

    /** A node of the upper tree, whose rows are in the shards from {@code firstShard} to {@code lastShard}. */
    private record Node(Region region, int firstShard, int lastShard, List<Node> children) {}
}
