package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TreeParameters;
import org.jspecify.annotations.Nullable;

/**
 * The top of the tree, grown one level at a time while the rows stay in their partitions. Immutable.
 *
 * <p>A label is the index of a node; the root's is 0. A node is open while it is unsplit and has more rows than the
 * subtree row limit. Every other non-empty unsplit node becomes a {@link Subtree}. The limit decides only who splits a
 * node, not how, so the logical tree does not depend on it.
 */
public final class UpperTree {
    public static final int ROOT_LABEL = 0;

    /** The parent label of the root. */
    public static final int NO_LABEL = -1;

    private static final int VERSION_INITIAL = 1;

    private final TreeParameters parameters;
    private final int dimension;
    private final long subtreeRowLimit;
    private final List<Node> nodes;
    private final List<Level> levels;
    private final List<Census> censuses;

    private UpperTree(
            TreeParameters parameters,
            int dimension,
            long subtreeRowLimit,
            List<Node> nodes,
            List<Level> levels,
            List<Census> censuses) {
        this.parameters = parameters;
        this.dimension = dimension;
        this.subtreeRowLimit = subtreeRowLimit;
        this.nodes = nodes;
        this.levels = levels;
        this.censuses = censuses;
    }

    /** Creates a tree of one node. {@code subtreeRowLimit} is raised to the leaf size. */
    public static UpperTree createRoot(
            TreeParameters parameters, int dimension, long rowCount, long minId, long maxId, long subtreeRowLimit) {
        Node root = new Node(NodeSpec.createRoot(parameters, rowCount, minId, maxId), NO_LABEL, null, NO_LABEL);
        long rowLimit = Math.max(subtreeRowLimit, parameters.leafSize());
        return new UpperTree(parameters, dimension, rowLimit, List.of(root), List.of(), List.of());
    }

    public TreeParameters getParameters() {
        return parameters;
    }

    public int getDimension() {
        return dimension;
    }

    public int getLabelCount() {
        return nodes.size();
    }

    public NodeSpec getSpec(int label) {
        return nodes.get(label).spec();
    }

    /** Returns {@link #NO_LABEL} for the root. */
    public int getParentLabel(int label) {
        return nodes.get(label).parentLabel();
    }

    /** Returns null for an unsplit node. */
    public @Nullable Splitter getSplitter(int label) {
        return nodes.get(label).splitter();
    }

    /** Returns the children's labels by child index, those without rows included; empty for an unsplit node. */
    public int[] getChildLabels(int label) {
        Node node = nodes.get(label);
        int childCount = node.splitter() == null ? 0 : node.splitter().getChildCount();
        return IntStream.range(node.firstChildLabel(), node.firstChildLabel() + childCount)
                .toArray();
    }

    /** Returns the labels that the next level splits, ascending; empty once the upper tree is complete. */
    public int[] getOpenLabels() {
        int firstLabel = levels.isEmpty() ? ROOT_LABEL : levels.getLast().getFirstChildLabel();
        return IntStream.range(firstLabel, nodes.size())
                .filter(label -> getSpec(label).rowCount() > subtreeRowLimit)
                .toArray();
    }

    /** Returns the labels of the non-empty unsplit nodes in depth-first order. */
    public int[] getSubtreeLabels() {
        IntStream.Builder labels = IntStream.builder();
        collectSubtreeLabels(ROOT_LABEL, labels);
        return labels.build().toArray();
    }

    private void collectSubtreeLabels(int label, IntStream.Builder labels) {
        if (getSplitter(label) == null && getSpec(label).rowCount() > 0) {
            labels.add(label);
        }
        for (int childLabel : getChildLabels(label)) {
            collectSubtreeLabels(childLabel, labels);
        }
    }

    public List<Level> getLevels() {
        return levels;
    }

    /** Creates the next level from one splitter per open label, in the order of {@link #getOpenLabels}. */
    public Level createLevel(List<Splitter> splitters) {
        return new Level(getOpenLabels(), splitters, nodes.size());
    }

    /**
     * Returns this tree with the children of {@code level} added.
     *
     * @param census the census of {@code level} over all rows
     * @throws IllegalArgumentException if the census does not count exactly the rows of each parent
     */
    public UpperTree grow(Level level, Census census) {
        if (level.getFirstChildLabel() != nodes.size() || !Arrays.equals(level.getParentLabels(), getOpenLabels())) {
            throw new IllegalArgumentException(
                    "level does not split the open labels after " + levels.size() + " levels");
        }
        census.checkLabels(level.getFirstChildLabel(), level.getChildCount());
        List<Node> grownNodes = new ArrayList<>(nodes);
        for (int index = 0; index < level.getParentLabels().length; index++) {
            splitNode(
                    grownNodes,
                    level.getParentLabels()[index],
                    level.getSplitters().get(index),
                    census);
        }
        return new UpperTree(
                parameters, dimension, subtreeRowLimit, grownNodes, append(levels, level), append(censuses, census));
    }

    private static void splitNode(List<Node> nodes, int label, Splitter splitter, Census census) {
        Node parent = nodes.get(label);
        nodes.set(label, new Node(parent.spec(), parent.parentLabel(), splitter, nodes.size()));
        long rowCount = 0;
        for (int childIndex = 0; childIndex < splitter.getChildCount(); childIndex++) {
            NodeSpec child = census.createChildSpec(parent.spec(), childIndex, nodes.size());
            nodes.add(new Node(child, label, null, NO_LABEL));
            rowCount += child.rowCount();
        }
        if (rowCount != parent.spec().rowCount()) {
            throw new IllegalArgumentException("census counts " + rowCount + " rows below label " + label
                    + ", expected " + parent.spec().rowCount());
        }
    }

    private static <T> List<T> append(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    /**
     * Encodes uint8 version, int64 seed, int32 leaf size, int32 dimension, int64 subtree row limit, and the root's int64
     * row count, minimum id and maximum id; then each level and its census, each preceded by its int32 size.
     */
    public byte[] toBytes() {
        List<byte[]> sections = new ArrayList<>();
        for (int index = 0; index < levels.size(); index++) {
            sections.add(levels.get(index).toBytes());
            sections.add(censuses.get(index).toBytes());
        }
        int sectionsSize = sections.stream()
                .mapToInt(section -> Integer.BYTES + section.length)
                .sum();
        NodeSpec root = getSpec(ROOT_LABEL);
        return Buffers.encodeVersioned(VERSION_INITIAL, 5 * Long.BYTES + 2 * Integer.BYTES + sectionsSize, buffer -> {
            buffer.putLong(parameters.seed())
                    .putInt(parameters.leafSize())
                    .putInt(dimension)
                    .putLong(subtreeRowLimit);
            buffer.putLong(root.rowCount()).putLong(root.minId()).putLong(root.maxId());
            sections.forEach(section -> buffer.putInt(section.length).put(section));
        });
    }

    public static UpperTree fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "upper tree", VERSION_INITIAL);
        TreeParameters parameters = new TreeParameters(buffer.getLong(), buffer.getInt());
        int dimension = buffer.getInt();
        long subtreeRowLimit = buffer.getLong();
        UpperTree tree = createRoot(
                parameters, dimension, buffer.getLong(), buffer.getLong(), buffer.getLong(), subtreeRowLimit);
        while (buffer.hasRemaining()) {
            tree = tree.grow(Level.fromBytes(readSection(buffer)), Census.fromBytes(readSection(buffer)));
        }
        return tree;
    }

    private static byte[] readSection(ByteBuffer buffer) {
        byte[] section = new byte[buffer.getInt()];
        buffer.get(section);
        return section;
    }

    private record Node(
            NodeSpec spec, int parentLabel, @Nullable Splitter splitter, int firstChildLabel) {}
}
