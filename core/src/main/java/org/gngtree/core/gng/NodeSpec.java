package org.gngtree.core.gng;

import org.gngtree.core.kernel.Hashes;

/**
 * What is known of a tree node before it is trained. No component depends on how the rows are partitioned.
 *
 * @param key a hash of the seed and the path from the root; the source of all randomness in this node
 * @param splitById whether training is skipped, because of the depth bound or because the parent's split put all rows
 *     in this child
 */
public record NodeSpec(long key, int depth, long rowCount, long minId, long maxId, boolean splitById) {
    /** From this depth on nodes are split by id, which at least halves the id range, so every tree is finite. */
    public static final int MAX_TRAINED_DEPTH = 20;

    public static NodeSpec createRoot(TreeParameters parameters, long rowCount, long minId, long maxId) {
        return new NodeSpec(Hashes.combine(parameters.seed(), 0), 0, rowCount, minId, maxId, false);
    }

    /** Returns the spec of the child that the splitter of this node numbers {@code childIndex}. */
    public NodeSpec createChild(int childIndex, long childRowCount, long childMinId, long childMaxId) {
        boolean childSplitById = depth + 1 >= MAX_TRAINED_DEPTH || childRowCount == rowCount;
        return new NodeSpec(
                Hashes.combine(key, childIndex), depth + 1, childRowCount, childMinId, childMaxId, childSplitById);
    }
}
