package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.jspecify.annotations.Nullable;

/**
 * The top of the tree, which an {@link UpperTreeTrainer} grows while the rows stay in their partitions. Immutable.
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
    /** Adds the training variant. {@link TrainingVariant#BATCHED} keeps the initial version, so that a repair yields the recorded bytes. */
    private static final int VERSION_VARIANT = 2;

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

    long getSubtreeRowLimit() {
        return subtreeRowLimit;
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

    /** Returns the ids of the open tree nodes, ascending; empty once the upper tree is complete. */
    public int[] getOpenNodeIds() {
        return IntStream.range(ROOT_NODE_ID, nodes.size())
                .filter(treeNodeId ->
                        getSplitter(treeNodeId) == null && getSpec(treeNodeId).rowCount() > subtreeRowLimit)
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

    /**
     * Returns this tree with the children of {@code newLevels} added.
     *
     * @param counts covers all rows, and is asked only for the children that {@code newLevels} leave unsplit
     * @throws IllegalArgumentException if {@code counts} does not have exactly the rows of each parent
     */
    public UpperTree grow(List<Level> newLevels, NodeCounts counts) {
        ChildStatistics totals = ChildStatistics.createEmpty(newLevels);
        BitSet splitNodes = new BitSet();
        for (Level level : newLevels.reversed()) {
            int childId = level.getFirstChildNodeId();
            for (int index = 0; index < level.getParentNodeIds().length; index++) {
                int parentId = level.getParentNodeIds()[index];
                splitNodes.set(parentId);
                for (int end = childId + level.getSplitters().get(index).getChildCount(); childId < end; childId++) {
                    if (!splitNodes.get(childId)) {
                        totals.addNode(childId, counts, childId);
                    }
                    if (parentId >= nodes.size()) {
                        totals.addNode(parentId, totals, childId);
                    }
                }
            }
        }
        UpperTree tree = this;
        for (Level level : newLevels) {
            ChildStatistics statistics = ChildStatistics.createEmpty(List.of(level));
            IntStream.range(level.getFirstChildNodeId(), level.getEndNodeId())
                    .forEach(childId -> statistics.addNode(childId, totals, childId));
            tree = tree.addLevel(level, statistics);
        }
        return tree;
    }

    private UpperTree addLevel(Level level, ChildStatistics statistics) {
        if (level.getFirstChildNodeId() != nodes.size()
                || Arrays.stream(level.getParentNodeIds()).anyMatch(parentId -> getSplitter(parentId) != null)) {
            throw new IllegalArgumentException(
                    "level does not split unsplit tree nodes of the first " + levels.size() + " levels");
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
            int childId = nodes.size();
            NodeSpec child = parent.spec()
                    .createChild(
                            childIndex,
                            statistics.getRowCount(childId),
                            statistics.getMinId(childId),
                            statistics.getMaxId(childId));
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
     * Encodes uint8 version, from version 2 on uint8 training variant, int64 seed, int32 leaf size, int32 dimension, int64 subtree row limit, and the root's int64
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
        boolean hasVariant = parameters.variant() != TrainingVariant.BATCHED;
        int size = (hasVariant ? 1 : 0) + 5 * Long.BYTES + 2 * Integer.BYTES + sectionsSize;
        return Buffers.encodeVersioned(hasVariant ? VERSION_VARIANT : VERSION_INITIAL, size, buffer -> {
            if (hasVariant) {
                buffer.put(parameters.variant().getCode());
            }
            buffer.putLong(parameters.seed())
                    .putInt(parameters.leafSize())
                    .putInt(dimension)
                    .putLong(subtreeRowLimit);
            buffer.putLong(root.rowCount()).putLong(root.minId()).putLong(root.maxId());
            sections.forEach(section -> buffer.putInt(section.length).put(section));
        });
    }

    public static UpperTree fromBytes(byte[] bytes) {
        boolean hasVariant = bytes[0] != VERSION_INITIAL;
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "upper tree", hasVariant ? VERSION_VARIANT : VERSION_INITIAL);
        TrainingVariant variant = hasVariant ? TrainingVariant.fromCode(buffer.get()) : TrainingVariant.BATCHED;
        TreeParameters parameters = new TreeParameters(buffer.getLong(), buffer.getInt(), variant);
        int dimension = buffer.getInt();
        long subtreeRowLimit = buffer.getLong();
        UpperTree tree = createRoot(
                parameters, dimension, buffer.getLong(), buffer.getLong(), buffer.getLong(), subtreeRowLimit);
        while (buffer.hasRemaining()) {
            tree = tree.addLevel(Level.fromBytes(readSection(buffer)), ChildStatistics.fromBytes(readSection(buffer)));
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
