package org.gngtree.core.gng;

import java.util.Arrays;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the cell of each neuron in two, by a hyperplane through the neuron whose normal is a hash of its lineage, and sums the residuals
 * of the rows above the cut. A row's side is the sign of an integer, so it is the same on every processor.
 */
final class CellCuts {
    /** The weights of a normal are the odd integers up to this magnitude, so its product with a residual fits 31 bits. */
    private static final int MAX_WEIGHT = 7;

    private final NeuronGraph graph;
    private final float scale;
    private final int[][] normals;
    private final ResidualSums[] upperHalves;

    CellCuts(long key, NeuronGraph graph) {
        this.graph = graph;
        this.scale = graph.computeScale();
        this.normals = new int[graph.getNeuronCount()][graph.getDimension()];
        this.upperHalves = new ResidualSums[graph.getNeuronCount()];
        for (int neuron = 0; neuron < normals.length; neuron++) {
            long lineageKey = Hashes.combine(key, graph.getLineage(neuron));
            Arrays.setAll(
                    normals[neuron], axis -> 2 * (int) (Hashes.combine(lineageKey, axis) & MAX_WEIGHT) - MAX_WEIGHT);
            upperHalves[neuron] = new ResidualSums(graph.getDimension());
        }
    }

    /** Returns the sums of the half of the cell of {@code winner} that has the row at {@code values[offset]}. */
    ResidualSums selectHalf(int winner, float[] values, int offset, ResidualSums lowerHalf) {
        return Kernels.projectResidual(values, offset, graph.getCentre(winner), scale, normals[winner]) > 0
                ? upperHalves[winner]
                : lowerHalf;
    }

    ResidualSums getUpperHalf(int neuron) {
        return upperHalves[neuron];
    }

    /** Returns half the difference between the means of the two halves of {@code cell}, or null if one has no rows. */
    double @Nullable [] computeHalfOffset(int neuron, ResidualSums cell) {
        ResidualSums upper = upperHalves[neuron];
        int lowerCount = cell.getRowCount() - upper.getRowCount();
        if (lowerCount == 0 || upper.getRowCount() == 0) {
            return null;
        }
        double[] offset = new double[graph.getDimension()];
        for (int axis = 0; axis < offset.length; axis++) {
            double upperMean = (double) upper.getSum(axis) / upper.getRowCount();
            double lowerMean = (double) (cell.getSum(axis) - upper.getSum(axis)) / lowerCount;
            offset[axis] = (upperMean - lowerMean) / 2 / scale;
        }
        return offset;
    }
}
