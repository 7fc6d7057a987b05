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
 * <p>A tree node id is the index of a node; the root's is 0. A node is open while it is unsplit and has more rows than the
 * subtree row limit. Every other non-empty unsplit node becomes a {@link Subtree}. The limit decides only who splits a
 * node, not how, so the logical tree does not depend on it.
 */
public final class UpperTree {
    public static final int ROOT_NODE_ID = 0;

    /** The parent tree node id of the root. */
    public static final int NO_NODE_ID = -1;

    private static final int VERSION_INITIAL = 1;

    private final TreeParameters parameters;
    private final int dimension;
    private final long subtreeRowLimit;
    private final List<Node> nodes;
    private final List<Level> levels;
    private final List<ChildStatistics> levelStatistics;

    private UpperTree(
            TreeParameters parameters,
            int dimension,
            long subtreeRowLimit,
            List<Node> nodes,
            List<Level> levels,
            List<ChildStatistics> levelStatistics) {
        this.parameters = parameters;
        this.dimension = dimension;
        this.subtreeRowLimit = subtreeRowLimit;
        this.nodes = nodes;
        this.levels = levels;
        this.levelStatistics = levelStatistics;
    }

    /** Creates a tree of one node. {@code subtreeRowLimit} is raised to the leaf size. */
    public static UpperTree createRoot(
            TreeParameters parameters, int dimension, long rowCount, long minId, long maxId, long subtreeRowLimit) {
        Node root = new Node(NodeSpec.createRoot(parameters, rowCount, minId, maxId), NO_NODE_ID, null, NO_NODE_ID);
        long rowLimit = Math.max(subtreeRowLimit, parameters.leafSize());
        return new UpperTree(parameters, dimension, rowLimit, List.of(root), List.of(), List.of());
    }

    public TreeParameters getParameters() {
        return parameters;
    }

    public int getDimension() {
        return dimension;
    }

    public int getTreeNodeCount() {
        return nodes.size();
    }

    public NodeSpec getSpec(int treeNodeId) {
        return nodes.get(treeNodeId).spec();
    }

    /** Returns {@link #NO_NODE_ID} for the root. */
    public int getParentNodeId(int treeNodeId) {
        return nodes.get(treeNodeId).parentNodeId();
    }

    /** Returns null for an unsplit node. */
    public @Nullable Splitter getSplitter(int treeNodeId) {
        return nodes.get(treeNodeId).splitter();
    }

    /** Returns the children's tree node ids by child index, those without rows included; empty for an unsplit node. */
    public int[] getChildNodeIds(int treeNodeId) {
        Node node = nodes.get(treeNodeId);
        int childCount = node.splitter() == null ? 0 : node.splitter().getChildCount();
        return IntStream.range(node.firstChildNodeId(), node.firstChildNodeId() + childCount)
                .toArray();
    }

    /** Returns the tree node ids that the next level splits, ascending; empty once the upper tree is complete. */
    public int[] getOpenNodeIds() {
        int firstNodeId = levels.isEmpty() ? ROOT_NODE_ID : levels.getLast().getFirstChildNodeId();
        return IntStream.range(firstNodeId, nodes.size())
                .filter(treeNodeId -> getSpec(treeNodeId).rowCount() > subtreeRowLimit)
                .toArray();
    }

    /** Returns the tree node ids of the non-empty unsplit nodes in depth-first order. */
    public int[] getSubtreeNodeIds() {
        IntStream.Builder treeNodeIds = IntStream.builder();
        collectSubtreeNodeIds(ROOT_NODE_ID, treeNodeIds);
        return treeNodeIds.build().toArray();
    }

    private void collectSubtreeNodeIds(int treeNodeId, IntStream.Builder treeNodeIds) {
        if (getSplitter(treeNodeId) == null && getSpec(treeNodeId).rowCount() > 0) {
            treeNodeIds.add(treeNodeId);
        }
        for (int childNodeId : getChildNodeIds(treeNodeId)) {
            collectSubtreeNodeIds(childNodeId, treeNodeIds);
        }
    }

    public List<Level> getLevels() {
        return levels;
    }

    /** Creates the next level from one splitter per open tree node, in the order of {@link #getOpenNodeIds}. */
    public Level createLevel(List<Splitter> splitters) {
        return new Level(getOpenNodeIds(), splitters, nodes.size());
    }

    /**
     * Returns this tree with the children of {@code level} added.
     *
     * @param statistics the child statistics of {@code level} over all rows
     * @throws IllegalArgumentException if the child statistics do not count exactly the rows of each parent
     */
    public UpperTree grow(Level level, ChildStatistics statistics) {
        if (level.getFirstChildNodeId() != nodes.size() || !Arrays.equals(level.getParentNodeIds(), getOpenNodeIds())) {
            throw new IllegalArgumentException(
                    "level does not split the open tree nodes after " + levels.size() + " levels");
        }
        statistics.checkNodeIds(level.getFirstChildNodeId(), level.getChildCount());
        List<Node> grownNodes = new ArrayList<>(nodes);
        for (int index = 0; index < level.getParentNodeIds().length; index++) {
            splitNode(
                    grownNodes,
                    level.getParentNodeIds()[index],
                    level.getSplitters().get(index),
                    statistics);
        }
        return new UpperTree(
                parameters,
                dimension,
                subtreeRowLimit,
                grownNodes,
                append(levels, level),
                append(levelStatistics, statistics));
    }

    private static void splitNode(List<Node> nodes, int treeNodeId, Splitter splitter, ChildStatistics statistics) {
        Node parent = nodes.get(treeNodeId);
        nodes.set(treeNodeId, new Node(parent.spec(), parent.parentNodeId(), splitter, nodes.size()));
        long rowCount = 0;
        for (int childIndex = 0; childIndex < splitter.getChildCount(); childIndex++) {
            NodeSpec child = statistics.createChildSpec(parent.spec(), childIndex, nodes.size());
            nodes.add(new Node(child, treeNodeId, null, NO_NODE_ID));
            rowCount += child.rowCount();
        }
        if (rowCount != parent.spec().rowCount()) {
            throw new IllegalArgumentException("the child statistics count " + rowCount + " rows below tree node id "
                    + treeNodeId + ", expected " + parent.spec().rowCount());
        }
    }

    private static <T> List<T> append(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    /**
     * Encodes uint8 version, int64 seed, int32 leaf size, int32 dimension, int64 subtree row limit, and the root's int64
     * row count, minimum id and maximum id; then each level and its child statistics, each preceded by its int32 size.
     */
    public byte[] toBytes() {
        List<byte[]> sections = new ArrayList<>();
        for (int index = 0; index < levels.size(); index++) {
            sections.add(levels.get(index).toBytes());
            sections.add(levelStatistics.get(index).toBytes());
        }
        int sectionsSize = sections.stream()
                .mapToInt(section -> Integer.BYTES + section.length)
                .sum();
        NodeSpec root = getSpec(ROOT_NODE_ID);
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
            tree = tree.grow(Level.fromBytes(readSection(buffer)), ChildStatistics.fromBytes(readSection(buffer)));
        }
        return tree;
    }

    private static byte[] readSection(ByteBuffer buffer) {
        byte[] section = new byte[buffer.getInt()];
        buffer.get(section);
        return section;
    }

    private record Node(
            NodeSpec spec, int parentNodeId, @Nullable Splitter splitter, int firstChildNodeId) {}
}
