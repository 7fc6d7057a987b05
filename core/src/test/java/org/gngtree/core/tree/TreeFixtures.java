package org.gngtree.core.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RoundStatistics;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TreeParameters;

/** Builds trees in memory, either as one subtree or by the steps of a cluster build. */
public final class TreeFixtures {
    private TreeFixtures() {}

    /** Returns the same subtree with its rows stored in leaf order. */
    public static Subtree copyInLeafOrder(Subtree subtree) {
        return new Subtree(
                subtree.root(),
                subtree.copyRows(subtree.root(), new RowBlock(subtree.rows().getDimension(), 0)));
    }

    /** Builds one subtree from a shuffled copy of {@code rows}, whose ids ascend. */
    public static Subtree buildWholeTree(TreeParameters parameters, RowBlock rows, Random random) {
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, rows.getRowCount()).boxed().toList());
        Collections.shuffle(order, random);
        RowBlock shuffled = new RowBlock(rows.getDimension(), 0);
        order.forEach(row -> shuffled.addRow(rows, row));
        long[] ids = rows.getIds();
        return SubtreeBuilder.build(
                parameters, NodeSpec.createRoot(parameters, order.size(), ids[0], ids[order.size() - 1]), shuffled);
    }

    public static String computeDigest(TreeParameters parameters, RowBlock rows) {
        return HexFormat.of()
                .formatHex(
                        buildWholeTree(parameters, rows, new Random(0)).root().hash());
    }

    /**
     * Grows an upper tree by exchanging statistics between partitions of random size, with every message sent through its
     * encoding, and returns the digest. The ids of {@code rows} are consecutive.
     */
    static String computePartitionedDigest(
            TreeParameters parameters, RowBlock rows, int partitionCount, int subtreeRowLimit, Random random) {
        List<Partition> partitions = splitRows(rows, partitionCount, random);
        long firstId = rows.getIds()[0];
        UpperTree tree = UpperTree.createRoot(
                parameters,
                rows.getDimension(),
                rows.getRowCount(),
                firstId,
                firstId + rows.getRowCount() - 1,
                subtreeRowLimit);
        while (tree.getOpenNodeIds().length > 0) {
            List<Splitter> splitters = new ArrayList<>();
            for (int treeNodeId : tree.getOpenNodeIds()) {
                splitters.add(trainNode(tree, treeNodeId, partitions));
            }
            Level level = Level.fromBytes(tree.createLevel(splitters).toBytes());
            ChildStatistics statistics = ChildStatistics.createEmpty(level);
            for (Partition partition : partitions) {
                level.assignRows(partition.rows(), partition.treeNodeIds());
                statistics = statistics.merge(ChildStatistics.fromBytes(
                        level.countChildren(row -> partition.firstId() + row, partition.treeNodeIds())
                                .toBytes()));
            }
            tree = UpperTree.fromBytes(tree.grow(level, statistics).toBytes());
        }
        return HexFormat.of().formatHex(hashNode(tree, UpperTree.ROOT_NODE_ID, partitions));
    }

    private static List<Partition> splitRows(RowBlock rows, int partitionCount, Random random) {
        int dimension = rows.getDimension();
        int[] bounds = IntStream.concat(
                        IntStream.of(0, rows.getRowCount()), random.ints(partitionCount - 1, 0, rows.getRowCount()))
                .sorted()
                .toArray();
        List<Partition> partitions = new ArrayList<>();
        for (int index = 0; index < partitionCount; index++) {
            long firstId = rows.getIds()[0] + bounds[index];
            float[] values =
                    Arrays.copyOfRange(rows.getValues(), bounds[index] * dimension, bounds[index + 1] * dimension);
            partitions.add(new Partition(
                    firstId, RowBlock.wrap(dimension, firstId, values), new int[values.length / dimension]));
        }
        Collections.shuffle(partitions, random);
        return partitions;
    }

    private static Splitter trainNode(UpperTree tree, int treeNodeId, List<Partition> partitions) {
        List<RowBlock> parts = partitions.stream()
                .map(partition -> partition.selectRows(treeNodeId))
                .toList();
        GngState state = GngState.start(tree.getParameters(), tree.getSpec(treeNodeId), tree.getDimension());
        while (!state.isFinished()) {
            RoundStatistics merged = parts.stream()
                    .map(state::accumulate)
                    .reduce(RoundStatistics::merge)
                    .orElseThrow();
            state = GngState.fromBytes(
                    state.update(RoundStatistics.fromBytes(merged.toBytes())).toBytes());
        }
        return state.toSplitter();
    }

    private static byte[] hashNode(UpperTree tree, int treeNodeId, List<Partition> partitions) {
        Splitter splitter = tree.getSplitter(treeNodeId);
        if (splitter != null) {
            int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
            return TreeHash.hashInnerNode(
                    splitter,
                    child -> tree.getSpec(childNodeIds[child]).rowCount() == 0
                            ? null
                            : hashNode(tree, childNodeIds[child], partitions));
        }
        RowBlock rows = new RowBlock(tree.getDimension(), 0);
        partitions.forEach(partition -> rows.addRows(partition.selectRows(treeNodeId)));
        return SubtreeBuilder.build(tree.getParameters(), tree.getSpec(treeNodeId), rows)
                .root()
                .hash();
    }

    private record Partition(long firstId, RowBlock rows, int[] treeNodeIds) {
        RowBlock selectRows(int treeNodeId) {
            RowBlock selected = new RowBlock(rows.getDimension(), 0);
            IntStream.range(0, treeNodeIds.length)
                    .filter(row -> treeNodeIds[row] == treeNodeId)
                    .forEach(row -> selected.addRow(rows, row));
            return selected;
        }
    }
}
