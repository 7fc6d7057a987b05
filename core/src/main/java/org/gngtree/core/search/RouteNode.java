package org.gngtree.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.core.filter.Region;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.SubtreeSummary;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * A node of the upper tree that has rows. It holds no reference into its manifest.
 *
 * @param childIndex the index that the parent's splitter assigns to this node's rows
 * @param region null for a subtree with a small share of the rows, whose own region is left to the worker that searches it
 * @param shards the ascending indexes of the shards that hold this node's rows
 * @param subtreeIndex the index of a subtree in its shard; -1 for an inner node
 * @param planes null for a subtree and for a split by id
 * @param children empty for a subtree
 */
record RouteNode(
        int childIndex,
        @Nullable Region region,
        int[] shards,
        int subtreeIndex,
        @Nullable SplitPlanes planes,
        List<RouteNode> children) {
    /** At most this many subtrees keep their region. journal/routing-at-scale.md has what the others would exclude. */
    private static final int MAX_SUBTREE_REGION_COUNT = 4096;

    /** The record, and its entry in the parent's list and shards. */
    private static final int NODE_BYTES = 48;

    private static final int REGION_OVERHEAD_BYTES = 112;

    /** Returns the root, or null if the index has no rows. An inner node's region encloses the rows of its children. */
    static @Nullable RouteNode createRoot(Manifest manifest) {
        return createNode(manifest.getUpperTree(), UpperTree.ROOT_NODE_ID, 0, new SubtreeReader(manifest));
    }

    /** Returns whether this node has rows in one of {@code selectedShards}. Each step skips a gap of either set. */
    boolean overlapsShards(BitSet selectedShards) {
        for (int index = 0; index < shards.length; ) {
            int shard = selectedShards.nextSetBit(shards[index]);
            if (shard == shards[index] || shard < 0) {
                return shard >= 0;
            }
            int position = Arrays.binarySearch(shards, index + 1, shards.length, shard);
            index = position < 0 ? -position - 1 : position;
        }
        return false;
    }

    /** Returns false only if no row of this node is within {@code limit} of {@code shape}. */
    boolean isRegionWithin(QueryShape shape, double limit) {
        return region == null || shape.measureRegion(region).lowerBound() <= limit;
    }

    /** Returns the heap size of this node and its descendants. */
    long estimateBytes() {
        long byteCount = NODE_BYTES
                + (planes == null ? 0 : planes.getMemoryBytes())
                + (region == null ? 0 : REGION_OVERHEAD_BYTES + 3L * Float.BYTES * region.centre().length);
        return byteCount + children.stream().mapToLong(RouteNode::estimateBytes).sum();
    }

    private static @Nullable RouteNode createNode(
            UpperTree tree, int treeNodeId, int childIndex, SubtreeReader subtrees) {
        Splitter splitter = tree.getSplitter(treeNodeId);
        if (splitter == null) {
            return subtrees.takeNode(treeNodeId, childIndex);
        }
        long minRegionRowCount = tree.getSpec(UpperTree.ROOT_NODE_ID).rowCount() / MAX_SUBTREE_REGION_COUNT;
        int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
        float[] centres = splitter.getCentres();
        double[] radii = new double[childNodeIds.length];
        List<Region> regions = new ArrayList<>();
        List<RouteNode> children = new ArrayList<>();
        for (int index = 0; index < childNodeIds.length; index++) {
            RouteNode child = createNode(tree, childNodeIds[index], index, subtrees);
            if (child == null) {
                continue;
            }
            regions.add(Objects.requireNonNull(child.region));
            if (!splitter.isSplitById()) {
                int offset = index * tree.getDimension();
                radii[index] = regions.getLast()
                        .computeEnclosingRadius(Arrays.copyOfRange(centres, offset, offset + tree.getDimension()));
            }
            boolean keepsRegion = !child.children.isEmpty()
                    || tree.getSpec(childNodeIds[index]).rowCount() >= minRegionRowCount;
            children.add(
                    keepsRegion
                            ? child
                            : new RouteNode(index, null, child.shards, child.subtreeIndex, null, List.of()));
        }
        return new RouteNode(
                childIndex,
                Region.encloseRegions(regions),
                children.stream()
                        .flatMapToInt(child -> Arrays.stream(child.shards))
                        .sorted()
                        .distinct()
                        .toArray(),
                -1,
                splitter.isSplitById() ? null : new SplitPlanes(centres, radii),
                List.copyOf(children));
    }

    /** Decodes a shard's regions when its first subtree is taken, so that those of a whole manifest are seldom in memory together. */
    private static final class SubtreeReader {
        private final Manifest manifest;
        private final Map<Integer, RouteNode> decodedNodes = new HashMap<>();

        SubtreeReader(Manifest manifest) {
            this.manifest = manifest;
        }

        /** Returns null for a tree node without rows. */
        @Nullable
        RouteNode takeNode(int treeNodeId, int childIndex) {
            int shard = manifest.getPlan().getShard(treeNodeId);
            if (shard == ShardPlan.NO_SHARD) {
                return null;
            }
            if (!decodedNodes.containsKey(treeNodeId)) {
                int[] shards = {shard};
                int[] treeNodeIds = manifest.getPlan().getTreeNodeIds(shard);
                List<SubtreeSummary> subtrees = manifest.getSummary(shard).decodeSubtrees();
                for (int index = 0; index < treeNodeIds.length; index++) {
                    decodedNodes.put(
                            treeNodeIds[index],
                            new RouteNode(0, subtrees.get(index).region(), shards, index, null, List.of()));
                }
            }
            RouteNode node = Objects.requireNonNull(decodedNodes.remove(treeNodeId));
            return new RouteNode(childIndex, node.region, node.shards, node.subtreeIndex, null, List.of());
        }
    }
}
