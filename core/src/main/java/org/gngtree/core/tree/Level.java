package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.Splitter;

/**
 * The splitters of the upper tree nodes that are split together. Their children, empty ones included, get consecutive
 * labels in the order of parent label and child index. Immutable and thread-safe.
 */
public final class Level {
    private static final int VERSION_INITIAL = 1;
    private static final int PREFERRED_ROWS_PER_PARENT = 32;

    private final int[] parentLabels;
    private final List<Splitter> splitters;

    /** The label of each parent's first child, followed by the end of the last parent's labels. */
    private final int[] firstChildLabels;

    /** The index in {@link #parentLabels} of each label from the first parent's on, or {@link RowGroups#NO_GROUP}. */
    private final int[] parentIndexes;

    Level(int[] parentLabels, List<Splitter> splitters, int firstChildLabel) {
        if (parentLabels.length == 0 || splitters.size() != parentLabels.length) {
            throw new IllegalArgumentException("a level needs one splitter for each of at least one open label, got "
                    + splitters.size() + " splitters for " + parentLabels.length + " labels");
        }
        this.parentLabels = parentLabels;
        this.splitters = List.copyOf(splitters);
        this.firstChildLabels = new int[parentLabels.length + 1];
        this.parentIndexes = new int[parentLabels[parentLabels.length - 1] - parentLabels[0] + 1];
        Arrays.fill(parentIndexes, RowGroups.NO_GROUP);
        firstChildLabels[0] = firstChildLabel;
        for (int parent = 0; parent < parentLabels.length; parent++) {
            firstChildLabels[parent + 1] =
                    firstChildLabels[parent] + splitters.get(parent).getChildCount();
            parentIndexes[parentLabels[parent] - parentLabels[0]] = parent;
        }
    }

    /**
     * Returns the number of rows from which {@link #advanceLabels} is efficient. With fewer, loading a splitter's centres
     * takes longer than assigning its rows.
     */
    public int getPreferredRowCount() {
        return parentLabels.length * PREFERRED_ROWS_PER_PARENT;
    }

    public boolean splitsLabel(int label) {
        return getParentIndex(label) != RowGroups.NO_GROUP;
    }

    private int getParentIndex(int label) {
        int offset = label - parentLabels[0];
        return offset >= 0 && offset < parentIndexes.length ? parentIndexes[offset] : RowGroups.NO_GROUP;
    }

    /** Gives each row whose label this level splits the label of its child. {@code labels[i]} belongs to row i. */
    public void advanceLabels(RowBlock rows, int[] labels) {
        RowGroups groups = RowGroups.sort(findParents(labels, rows.getRowCount()), parentLabels.length, 0);
        int[] rowIndexes = groups.getRowIndexes();
        int[] childIndexes = new int[rowIndexes.length];
        for (int parent = 0; parent < parentLabels.length; parent++) {
            int start = groups.getStart(parent);
            int end = groups.getStart(parent + 1);
            if (start < end) {
                splitters.get(parent).assignRows(rows, rowIndexes, start, end, childIndexes);
                storeLabels(firstChildLabels[parent], childIndexes, rowIndexes, start, end, labels);
            }
        }
    }

    private int[] findParents(int[] labels, int rowCount) {
        int[] parents = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            parents[row] = getParentIndex(labels[row]);
        }
        return parents;
    }

    private static void storeLabels(
            int firstLabel, int[] childIndexes, int[] rowIndexes, int start, int end, int[] labels) {
        for (int index = start; index < end; index++) {
            labels[rowIndexes[index]] = firstLabel + childIndexes[index];
        }
    }

    /** Counts the rows whose label is a child of this level. The row with {@code labels[i]} has id {@code firstId + i}. */
    public Census takeCensus(long firstId, int[] labels) {
        Census census = Census.createEmpty(this);
        int childCount = getChildCount();
        for (int row = 0; row < labels.length; row++) {
            int child = labels[row] - firstChildLabels[0];
            if (child >= 0 && child < childCount) {
                census.addRows(child, 1, firstId + row, firstId + row);
            }
        }
        return census;
    }

    int[] getParentLabels() {
        return parentLabels;
    }

    List<Splitter> getSplitters() {
        return splitters;
    }

    /** Returns the specs that the children of {@code parents}, in label order, would have with {@code rowCount} rows each. */
    public List<NodeSpec> predictChildSpecs(List<NodeSpec> parents, long rowCount) {
        List<NodeSpec> children = new ArrayList<>(getChildCount());
        for (int index = 0; index < parentLabels.length; index++) {
            NodeSpec parent = parents.get(index);
            for (int child = 0; child < splitters.get(index).getChildCount(); child++) {
                children.add(parent.createChild(child, rowCount, parent.minId(), parent.maxId()));
            }
        }
        return children;
    }

    public int getFirstChildLabel() {
        return firstChildLabels[0];
    }

    int getChildCount() {
        return firstChildLabels[parentLabels.length] - firstChildLabels[0];
    }

    /** Encodes uint8 version, int32 first child label and int32 parent count, then each int32 label and its splitter. */
    public byte[] toBytes() {
        int splittersSize =
                splitters.stream().mapToInt(Splitter::getSerializedSize).sum();
        int size = (2 + parentLabels.length) * Integer.BYTES + splittersSize;
        return Buffers.encodeVersioned(VERSION_INITIAL, size, buffer -> {
            buffer.putInt(firstChildLabels[0]).putInt(parentLabels.length);
            for (int parent = 0; parent < parentLabels.length; parent++) {
                splitters.get(parent).writeTo(buffer.putInt(parentLabels[parent]));
            }
        });
    }

    public static Level fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "tree level", VERSION_INITIAL);
        int firstChildLabel = buffer.getInt();
        int[] parentLabels = new int[buffer.getInt()];
        List<Splitter> splitters = new ArrayList<>();
        for (int parent = 0; parent < parentLabels.length; parent++) {
            parentLabels[parent] = buffer.getInt();
            splitters.add(Splitter.readFrom(buffer));
        }
        return new Level(parentLabels, splitters, firstChildLabel);
    }
}
