package org.gngtree.core.tree;

import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.kernel.Kernels;

/** Collects the hyperbox and the row checksum of a leaf from runs of its rows, in any order. */
final class LeafAccumulator {
    private final float[] lower;
    private final float[] upper;
    private int totalRowCount;
    private long rowChecksum;

    LeafAccumulator(int dimension) {
        lower = new float[dimension];
        upper = new float[dimension];
    }

    /** Adds {@code rowCount} consecutive rows, of which there is at least one. */
    void addRows(RowBlock rows, int firstRow, int rowCount) {
        if (totalRowCount == 0) {
            System.arraycopy(rows.getValues(), firstRow * lower.length, lower, 0, lower.length);
            System.arraycopy(lower, 0, upper, 0, lower.length);
        }
        Kernels.extendBounds(rows.getValues(), firstRow, rowCount, lower, upper);
        rowChecksum += Hashes.sumRows(rows, firstRow, rowCount);
        totalRowCount += rowCount;
    }

    TreeNode toLeaf(int childIndex, int firstRow) {
        Hyperbox box = new Hyperbox(lower, upper);
        byte[] hash = TreeHash.hashLeaf(totalRowCount, rowChecksum, box);
        return new TreeNode(childIndex, firstRow, totalRowCount, box, hash, null, List.of());
    }
}
