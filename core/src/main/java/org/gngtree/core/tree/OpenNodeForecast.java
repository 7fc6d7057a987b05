package org.gngtree.core.tree;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The children of a level that may stay open, as the training samples predict them before the rows are counted. It tells a pass which rows
 * are worth keeping, and never affects the tree.
 *
 * @param treeNodeIds ascending
 * @param rowCount the expected number of rows of those tree nodes
 */
public record OpenNodeForecast(int[] treeNodeIds, long rowCount) {
    /** The square root of a Poisson count has a standard deviation of 1/2, so this is a margin of four deviations. */
    private static final double SQUARE_ROOT_MARGIN = 2;

    /**
     * Predicts the open nodes that result when {@code tree} grows by a level.
     *
     * @param sampleCounts for each open node of {@code tree}, the sampled rows of each of its children; zeros if they are unknown
     */
    public static OpenNodeForecast fromSamples(UpperTree tree, List<int[]> sampleCounts, long subtreeRowLimit) {
        int[] parentNodeIds = tree.getOpenNodeIds();
        IntStream.Builder treeNodeIds = IntStream.builder();
        double rowCount = 0;
        int treeNodeId = tree.getTreeNodeCount();
        for (int parent = 0; parent < parentNodeIds.length; parent++) {
            int[] counts = sampleCounts.get(parent);
            int sampleRowCount = Arrays.stream(counts).sum();
            double parentRowCount = (double) tree.getSpec(parentNodeIds[parent]).rowCount();
            for (int count : counts) {
                double maxCount = Math.pow(Math.sqrt(count) + SQUARE_ROOT_MARGIN, 2);
                if (maxCount * parentRowCount > (double) subtreeRowLimit * sampleRowCount) {
                    treeNodeIds.add(treeNodeId);
                    rowCount += parentRowCount * (count + 1) / (sampleRowCount + counts.length);
                }
                treeNodeId++;
            }
        }
        return new OpenNodeForecast(treeNodeIds.build().toArray(), Math.round(rowCount));
    }
}
