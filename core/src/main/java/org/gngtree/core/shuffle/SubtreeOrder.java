package org.gngtree.core.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.UpperTree;

/**
 * Orders the subtrees so that a consecutive range is compact, and a query reaches fewer of the workers that hold such ranges.
 * See journal/query-calls.md.
 */
public final class SubtreeOrder {
    private SubtreeOrder() {}

    /**
     * Returns {@link UpperTree#getSubtreeNodeIds} in a depth-first order in which each child is followed by its nearest remaining sibling.
     * The children on the last level keep their order, since queries are not routed among them.
     */
    public static int[] sortByProximity(UpperTree tree) {
        IntStream.Builder treeNodeIds = IntStream.builder();
        collectSubtrees(tree, UpperTree.ROOT_NODE_ID, treeNodeIds);
        return treeNodeIds.build().toArray();
    }

    private static void collectSubtrees(UpperTree tree, int treeNodeId, IntStream.Builder treeNodeIds) {
        Splitter splitter = tree.getSplitter(treeNodeId);
        if (splitter == null) {
            if (tree.getSpec(treeNodeId).rowCount() > 0) {
                treeNodeIds.add(treeNodeId);
            }
            return;
        }
        int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
        boolean isLastLevel = Arrays.stream(childNodeIds).allMatch(child -> tree.getSplitter(child) == null);
        List<Integer> childIndexes = isLastLevel || splitter.isSplitById()
                ? IntStream.range(0, childNodeIds.length).boxed().toList()
                : findShortPath(splitter.getCentres(), tree.getDimension());
        childIndexes.forEach(index -> collectSubtrees(tree, childNodeIds[index], treeNodeIds));
    }

    /** Returns the indexes of {@code centres} along the greedy nearest-neighbour path from the first one. */
    static List<Integer> findShortPath(float[] centres, int dimension) {
        List<Integer> path = new ArrayList<>(
                IntStream.range(0, centres.length / dimension).boxed().toList());
        for (int index = 1; index < path.size(); index++) {
            int previous = path.get(index - 1);
            Integer nearest = Collections.min(
                    path.subList(index, path.size()),
                    Comparator.comparingDouble(other -> IntStream.range(0, dimension)
                            .mapToDouble(axis ->
                                    (double) centres[previous * dimension + axis] - centres[other * dimension + axis])
                            .map(offset -> offset * offset)
                            .sum()));
            Collections.swap(path, index, path.indexOf(nearest));
        }
        return path;
    }
}
