package org.gngtree.core.shard;

import java.util.List;
import org.gngtree.core.filter.BoxBounds;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.gng.Splitter;
import org.jspecify.annotations.Nullable;

/**
 * The splitting hyperplanes of a tree node and of its descendants. It repeats the children's row ranges, so that a search excludes
 * a child without a cache miss on its {@link IndexNode}. A position counts the children that have rows. Immutable.
 */
public final class PlaneTree {
    /** Below this mean size of a child, scanning its codes costs less than testing its planes. */
    private static final int MIN_CHILD_ROW_COUNT = 1024;

    private final SplitPlanes planes;
    private final int[] childIndexes;

    /** The first row of each child, followed by the end of the last. */
    private final int[] firstRows;

    private final @Nullable PlaneTree[] children;

    private PlaneTree(IndexNode node, Splitter splitter) {
        List<IndexNode> childNodes = node.children();
        childIndexes = new int[childNodes.size()];
        firstRows = new int[childNodes.size() + 1];
        children = new PlaneTree[childNodes.size()];
        float[] centres = splitter.getCentres();
        double[] radii = new double[splitter.getChildCount()];
        for (int position = 0; position < children.length; position++) {
            IndexNode child = childNodes.get(position);
            childIndexes[position] = child.childIndex();
            firstRows[position] = child.firstRow();
            children[position] = createTree(child);
            radii[child.childIndex()] = BoxBounds.computeEnclosingRadius(
                    child.box(), centres, child.childIndex() * child.box().lower().length);
        }
        firstRows[children.length] = node.getEndRow();
        planes = new SplitPlanes(centres, radii);
    }

    /** Returns null for a leaf, a split by id and a node with small children. */
    static @Nullable PlaneTree createTree(IndexNode node) {
        Splitter splitter = node.splitter();
        return (splitter == null
                        || splitter.isSplitById()
                        || node.rowCount() < MIN_CHILD_ROW_COUNT * splitter.getChildCount())
                ? null
                : new PlaneTree(node, splitter);
    }

    public SplitPlanes getPlanes() {
        return planes;
    }

    public int getChildCount() {
        return children.length;
    }

    /** Returns the index of a child's centre in {@link #getPlanes}. */
    public int getChildIndex(int position) {
        return childIndexes[position];
    }

    /** Returns the first row of a child, or the row after the last child if {@code position} is the child count. */
    public int getFirstRow(int position) {
        return firstRows[position];
    }

    public @Nullable PlaneTree getChild(int position) {
        return children[position];
    }

    long getMemoryBytes() {
        long byteCount = 2L * IndexSubtree.NODE_OVERHEAD_BYTES + planes.getMemoryBytes();
        for (PlaneTree child : children) {
            byteCount += 3 * Integer.BYTES + (child == null ? 0 : child.getMemoryBytes());
        }
        return byteCount;
    }
}
