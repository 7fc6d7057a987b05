package org.gngtree.core.gng;

/**
 * Everything besides the rows on which a tree depends.
 *
 * @param leafSize the maximum number of rows in a leaf
 */
public record TreeParameters(long seed, int leafSize) {
    public static final int DEFAULT_LEAF_SIZE = 1024;
    public static final int MAX_LEAF_SIZE = 65_536;

    public TreeParameters {
        if (leafSize < 1 || leafSize > MAX_LEAF_SIZE) {
            throw new IllegalArgumentException("leaf size must be 1 to " + MAX_LEAF_SIZE + ", got " + leafSize);
        }
    }

    /** Returns the number of children to aim for in a node of {@code rowCount} rows: one per half-full leaf. */
    public int getTargetChildCount(long rowCount) {
        long childCount = Math.min(rowCount, Math.ceilDiv(2 * rowCount, leafSize));
        return Math.clamp(childCount, 2, Splitter.MAX_CHILD_COUNT);
    }
}
