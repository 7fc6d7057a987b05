package org.gngtree.core.tree;

import java.util.Arrays;
import java.util.List;
import org.gngtree.core.gng.NodeSpec;

/** The tree nodes that the next level of an upper tree splits, by ascending id. */
public record OpenNodes(int[] treeNodeIds, List<NodeSpec> specs) {
    public static OpenNodes fromTree(UpperTree tree) {
        int[] treeNodeIds = tree.getOpenNodeIds();
        return new OpenNodes(
                treeNodeIds, Arrays.stream(treeNodeIds).mapToObj(tree::getSpec).toList());
    }

    public NodeSpec findSpec(int treeNodeId) {
        return specs.get(Arrays.binarySearch(treeNodeIds, treeNodeId));
    }
}
