package org.gngtree.core.gng;

/**
 * Everything besides the rows on which a tree depends.
 *
 * @param leafSize the maximum number of rows in a leaf
 */
public record TreeParameters(long seed, int leafSize, TrainingVariant variant) {
    public static final int DEFAULT_LEAF_SIZE = 1024;
    public static final int MAX_LEAF_SIZE = 65_536;

    /** The object headers and scalar fields of a tree node. */
    private static final int NODE_OVERHEAD_BYTES = 256;

    public TreeParameters {
        if (leafSize < 1 || leafSize > MAX_LEAF_SIZE) {
            throw new IllegalArgumentException("leaf size must be 1 to " + MAX_LEAF_SIZE + ", got " + leafSize);
        }
    }

    /** Creates the parameters of a new build. */
    public TreeParameters(long seed, int leafSize) {
        this(seed, leafSize, TrainingVariant.STABLE);
    }

    /** Returns the number of children to aim for in a node of {@code rowCount} rows: one per half-full leaf. */
    public int getTargetChildCount(long rowCount) {
        long childCount = Math.min(rowCount, Math.ceilDiv(2 * rowCount, leafSize));
        return Math.clamp(childCount, 2, Splitter.MAX_CHILD_COUNT);
    }

    /**
     * Returns the size of the tree nodes per row, in memory or in a file, rounded down. It is 3 bytes with the default leaf size at
     * 64 dimensions, but several times the row itself with leaves of one row.
     */
    public long estimateTreeBytesPerRow(int dimension) {
        // A tree node has a box, a ball and a centre. Leaves are about half full, and inner nodes add up to half as
        // many.
        long nodeBytes = 4L * dimension * Float.BYTES + NODE_OVERHEAD_BYTES;
        return 3 * nodeBytes / Math.max(2, leafSize);
    }
}
