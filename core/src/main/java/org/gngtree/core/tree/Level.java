package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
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

    Level(int[] parentNodeIds, List<Splitter> splitters, int firstChildNodeId) {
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
     * Returns the number of rows from which {@link #assignRows} is efficient. With fewer, loading a splitter's centres
     * takes longer than assigning its rows.
     */
    public int getPreferredRowCount() {
        return parentNodeIds.length * PREFERRED_ROWS_PER_PARENT;
    }

    /** Returns the indexes of those {@code treeNodeIds} that this level splits. */
    public BitSet findSplitRows(int[] treeNodeIds) {
        long[] words = new long[Math.ceilDiv(treeNodeIds.length, Long.SIZE)];
        for (int index = 0; index < words.length; index++) {
            long word = 0;
            for (int row = Math.min(treeNodeIds.length, (index + 1) * Long.SIZE) - 1; row >= index * Long.SIZE; row--) {
                // Only NO_GROUP is negative. A branch would be unpredictable.
                word = (word << 1) | (~getParentIndex(treeNodeIds[row]) >>> (Integer.SIZE - 1));
            }
            words[index] = word;
        }
        return BitSet.valueOf(words);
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

    /** Counts the rows whose tree node id is a child of this level. The row with {@code treeNodeIds[i]} has the id that {@code idFunction} returns for i. */
    public ChildStatistics countChildren(IntToLongFunction idFunction, int[] treeNodeIds) {
        ChildStatistics statistics = ChildStatistics.createEmpty(this);
        int childCount = getChildCount();
        for (int row = 0; row < treeNodeIds.length; row++) {
            int child = treeNodeIds[row] - firstChildNodeIds[0];
            if (child >= 0 && child < childCount) {
                long id = idFunction.applyAsLong(row);
                statistics.addRows(child, 1, id, id);
            }
        }
        return statistics;
    }

    int[] getParentNodeIds() {
        return parentNodeIds;
    }

    List<Splitter> getSplitters() {
        return splitters;
    }

    /** Returns the specs that the children of {@code parents}, in tree node id order, would have with {@code rowCount} rows each. */
    public List<NodeSpec> predictChildSpecs(List<NodeSpec> parents, long rowCount) {
        List<NodeSpec> children = new ArrayList<>(getChildCount());
        for (int index = 0; index < parentNodeIds.length; index++) {
            NodeSpec parent = parents.get(index);
            for (int child = 0; child < splitters.get(index).getChildCount(); child++) {
                children.add(parent.createChild(child, rowCount, parent.minId(), parent.maxId()));
            }
        }
        return children;
    }

    public int getFirstChildNodeId() {
        return firstChildNodeIds[0];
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
