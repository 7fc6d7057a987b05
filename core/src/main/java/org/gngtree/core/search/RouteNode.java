package org.gngtree.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.core.filter.Region;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.SubtreeSummary;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * A node of the upper tree that has rows, which are in the shards from {@code firstShard} to {@code lastShard}.
 *
 * @param childIndex the index that the parent's splitter assigns to this node's rows
 * @param subtreeIndex the index of a subtree in its shard; -1 for an inner node
 * @param planes null for a subtree and for a split by id
 * @param children empty for a subtree
 */
record RouteNode(
        int childIndex,
        Region region,
        int firstShard,
        int lastShard,
        int subtreeIndex,
        @Nullable SplitPlanes planes,
        List<RouteNode> children) {
    /** Returns the root, or null if the index has no rows. An inner node's region encloses those of its children. */
    static @Nullable RouteNode createRoot(Manifest manifest) {
        Map<Integer, Location> locations = new HashMap<>();
        for (int shard = 0; shard < manifest.getPlan().getShardCount(); shard++) {
            int[] treeNodeIds = manifest.getPlan().getTreeNodeIds(shard);
            List<SubtreeSummary> subtrees = manifest.getSummary(shard).decodeSubtrees();
            for (int index = 0; index < treeNodeIds.length; index++) {
                locations.put(
                        treeNodeIds[index], new Location(subtrees.get(index).region(), shard, index));
            }
        }
        return createNode(manifest.getUpperTree(), UpperTree.ROOT_NODE_ID, 0, locations);
    }

    private static @Nullable RouteNode createNode(
            UpperTree tree, int treeNodeId, int childIndex, Map<Integer, Location> locations) {
        Splitter splitter = tree.getSplitter(treeNodeId);
        if (splitter == null) {
            Location location = locations.get(treeNodeId);
            return location == null
                    ? null
                    : new RouteNode(
                            childIndex,
                            location.region,
                            location.shard,
                            location.shard,
                            location.subtreeIndex,
                            null,
                            List.of());
        }
        int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
        List<RouteNode> children = new ArrayList<>();
        for (int index = 0; index < childNodeIds.length; index++) {
            RouteNode child = createNode(tree, childNodeIds[index], index, locations);
            if (child != null) {
                children.add(child);
            }
        }
        return new RouteNode(
                childIndex,
                Region.encloseRegions(children.stream().map(RouteNode::region).toList()),
                children.getFirst().firstShard,
                children.getLast().lastShard,
                -1,
                splitter.isSplitById() ? null : createPlanes(splitter, children, tree.getDimension()),
                children);
    }

    private static SplitPlanes createPlanes(Splitter splitter, List<RouteNode> children, int dimension) {
        float[] centres = splitter.getCentres();
        double[] radii = new double[splitter.getChildCount()];
        for (RouteNode child : children) {
            int offset = child.childIndex * dimension;
            radii[child.childIndex] =
                    child.region.computeEnclosingRadius(Arrays.copyOfRange(centres, offset, offset + dimension));
        }
        return new SplitPlanes(centres, radii);
    }

    private record Location(Region region, int shard, int subtreeIndex) {}
}
