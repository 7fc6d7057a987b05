package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.Splitter;

/**
 * The splitters of the upper tree nodes that are split together. Their children, empty ones included, get consecutive
 * tree node ids in the order of parent tree node id and child index. Immutable and thread-safe.
 */
public final class Level {
    private static final int VERSION_INITIAL = 1;
    private static final int PREFERRED_ROWS_PER_PARENT = 32;

    private final int[] parentNodeIds;
    private final List<Splitter> splitters;

    /** The tree node id of each parent's first child, followed by the end of the last parent's tree node ids. */
    private final int[] firstChildNodeIds;

    /** The index in {@link #parentNodeIds} of each tree node id from the first parent's on, or {@link RowGroups#NO_GROUP}. */
    private final int[] parentIndexes;

    /** Creates the level that gives the ascending {@code parentNodeIds} one splitter each. */
    public Level(int[] parentNodeIds, List<Splitter> splitters, int firstChildNodeId) {
        if (parentNodeIds.length == 0 || splitters.size() != parentNodeIds.length) {
            throw new IllegalArgumentException(
                    "a level needs one splitter for each of at least one open tree node, got " + splitters.size()
                            + " splitters for " + parentNodeIds.length + " tree node ids");
        }
        this.parentNodeIds = parentNodeIds;
        this.splitters = List.copyOf(splitters);
        this.firstChildNodeIds = new int[parentNodeIds.length + 1];
        this.parentIndexes = new int[parentNodeIds[parentNodeIds.length - 1] - parentNodeIds[0] + 1];
        Arrays.fill(parentIndexes, RowGroups.NO_GROUP);
        firstChildNodeIds[0] = firstChildNodeId;
        for (int parent = 0; parent < parentNodeIds.length; parent++) {
            firstChildNodeIds[parent + 1] =
                    firstChildNodeIds[parent] + splitters.get(parent).getChildCount();
            parentIndexes[parentNodeIds[parent] - parentNodeIds[0]] = parent;
        }
    }

    /**
     * Returns the number of rows from which {@link #assignRows} is efficient for all {@code levels}. With fewer, loading a splitter's
     * centres takes longer than assigning its rows.
     */
    public static int computePreferredRowCount(List<Level> levels) {
        return levels.stream()
                        .mapToInt(level -> level.parentNodeIds.length)
                        .max()
                        .orElse(0)
                * PREFERRED_ROWS_PER_PARENT;
    }

    private int getParentIndex(int treeNodeId) {
        int offset = treeNodeId - parentNodeIds[0];
        return offset >= 0 && offset < parentIndexes.length ? parentIndexes[offset] : RowGroups.NO_GROUP;
    }

    /** Gives each row whose tree node id this level splits the tree node id of its child. {@code treeNodeIds[i]} belongs to row i. */
    public void assignRows(RowBlock rows, int[] treeNodeIds) {
        RowGroups groups = RowGroups.sort(findParents(treeNodeIds, rows.getRowCount()), parentNodeIds.length, 0);
        int[] rowIndexes = groups.getRowIndexes();
        int[] childIndexes = new int[rowIndexes.length];
        for (int parent = 0; parent < parentNodeIds.length; parent++) {
            int start = groups.getStart(parent);
            int end = groups.getStart(parent + 1);
            if (start < end) {
                splitters.get(parent).assignRows(rows, rowIndexes, start, end, childIndexes);
                storeNodeIds(firstChildNodeIds[parent], childIndexes, rowIndexes, start, end, treeNodeIds);
            }
        }
    }

    private int[] findParents(int[] treeNodeIds, int rowCount) {
        int[] parents = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            parents[row] = getParentIndex(treeNodeIds[row]);
        }
        return parents;
    }

    private static void storeNodeIds(
            int firstNodeId, int[] childIndexes, int[] rowIndexes, int start, int end, int[] treeNodeIds) {
        for (int index = start; index < end; index++) {
            treeNodeIds[rowIndexes[index]] = firstNodeId + childIndexes[index];
        }
    }

    int[] getParentNodeIds() {
        return parentNodeIds;
    }

    List<Splitter> getSplitters() {
        return splitters;
    }

    public int getFirstChildNodeId() {
        return firstChildNodeIds[0];
    }

    /** Returns the tree node id that follows those of all children. */
    public int getEndNodeId() {
        return firstChildNodeIds[parentNodeIds.length];
    }

    int getChildCount() {
        return firstChildNodeIds[parentNodeIds.length] - firstChildNodeIds[0];
    }

    /** Encodes uint8 version, int32 first child tree node id and int32 parent count, then each int32 tree node id and its splitter. */
    public byte[] toBytes() {
        int splittersSize =
                splitters.stream().mapToInt(Splitter::getSerializedSize).sum();
        int size = (2 + parentNodeIds.length) * Integer.BYTES + splittersSize;
        return Buffers.encodeVersioned(VERSION_INITIAL, size, buffer -> {
            buffer.putInt(firstChildNodeIds[0]).putInt(parentNodeIds.length);
            for (int parent = 0; parent < parentNodeIds.length; parent++) {
                splitters.get(parent).writeTo(buffer.putInt(parentNodeIds[parent]));
            }
        });
    }

    public static Level fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "tree level", VERSION_INITIAL);
        int firstChildNodeId = buffer.getInt();
        int[] parentNodeIds = new int[buffer.getInt()];
        List<Splitter> splitters = new ArrayList<>();
        for (int parent = 0; parent < parentNodeIds.length; parent++) {
            parentNodeIds[parent] = buffer.getInt();
            splitters.add(Splitter.readFrom(buffer));
        }
        return new Level(parentNodeIds, splitters, firstChildNodeId);
    }
}
