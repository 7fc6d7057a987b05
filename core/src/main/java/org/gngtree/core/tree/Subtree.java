package org.gngtree.core.tree;

import org.gngtree.core.data.RowBlock;

/**
 * The complete tree below one unsplit node of the upper tree.
 *
 * @param rows the rows in leaf order, with ids ascending within each leaf; must not be modified
 */
public record Subtree(TreeNode root, RowBlock rows) {
    /** Returns the sum over all rows of the squared distance to the mean of the row's leaf. */
    public double computeSquaredError() {
        return root.getLeaves().stream().mapToDouble(this::computeLeafError).sum();
    }

    /** Measures from the leaf's first row, so that a large common offset does not cancel. */
    private double computeLeafError(TreeNode leaf) {
        int dimension = rows.getDimension();
        float[] values = rows.getValues();
        int origin = leaf.firstRow() * dimension;
        double[] sums = new double[dimension];
        double[] squareSums = new double[dimension];
        for (int offset = origin; offset < origin + leaf.rowCount() * dimension; offset += dimension) {
            for (int axis = 0; axis < dimension; axis++) {
                double difference = (double) values[offset + axis] - values[origin + axis];
                sums[axis] += difference;
                squareSums[axis] += difference * difference;
            }
        }
        double error = 0;
        for (int axis = 0; axis < dimension; axis++) {
            error += squareSums[axis] - sums[axis] * sums[axis] / leaf.rowCount();
        }
        return error;
    }
}
