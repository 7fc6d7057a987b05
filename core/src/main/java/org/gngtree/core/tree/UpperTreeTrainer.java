package org.gngtree.core.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.BatchedTrainer;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.Splitter;
import org.jspecify.annotations.Nullable;

/**
 * Trains the levels below the open nodes of an upper tree, for local and cluster builds. It splits every stable node that may exceed
 * the subtree row limit from the {@link HashSample} alone, in waves, so that one pass can then count the rows of all levels. An open node
 * that is not stable gets one level by {@link BatchedTrainer}. The levels and their tree node ids depend only on the rows and the given
 * tree. See journal/stable-training.md.
 */
public final class UpperTreeTrainer {
    /** A task has room for this multiple of the rows that one node trains on, so that an inexact size rarely costs a wave. */
    private static final double MIN_TASK_SIZE_RATIO = 1.25;

    private final UpperTree tree;
    private final HashSample sample;
    private final long maxTaskRowCount;
    private final Function<TrainingWave, List<TrainedNode>> executor;
    private final List<Node> openNodes = new ArrayList<>();
    private List<Level> newLevels = List.of();
    private List<Node> unsplitNodes = List.of();

    private UpperTreeTrainer(UpperTree tree, long maxTaskRowCount, Function<TrainingWave, List<TrainedNode>> executor) {
        this.tree = tree;
        this.sample = new HashSample(tree.getParameters(), tree.getDimension());
        this.maxTaskRowCount = maxTaskRowCount;
        this.executor = executor;
    }

    /**
     * Splits all open nodes of {@code tree}, of which there must be at least one.
     *
     * @param maxTaskRowCount the sampled rows that one task should hold; it has no effect on the result
     * @param executor returns the result of each task of a wave
     */
    public static NewLevels trainLevels(
            UpperTree tree, long maxTaskRowCount, Function<TrainingWave, List<TrainedNode>> executor) {
        return new UpperTreeTrainer(tree, maxTaskRowCount, executor).splitOpenNodes();
    }

    private NewLevels splitOpenNodes() {
        for (int treeNodeId : tree.getOpenNodeIds()) {
            openNodes.add(createOpenNode(treeNodeId));
        }
        numberNodes();
        while (runWave(node -> node.result.needsLargerSample(), this::createStableTask)) {
            numberNodes();
        }
        if (runWave(node -> node.openSpec != null, this::createBatchedTask)) {
            numberNodes();
        }
        return new NewLevels(
                newLevels,
                unsplitNodes.stream().allMatch(node -> node.result.size().getMean() <= tree.getSubtreeRowLimit()));
    }

    private Node createOpenNode(int treeNodeId) {
        NodeSpec spec = tree.getSpec(treeNodeId);
        TrainedNode result = TrainedNode.createUnsplit(
                new RowCountEstimate(1, (double) spec.rowCount()), spec.rowCount() >= sample.getMinRowCount());
        if (spec.splitById()) {
            Splitter splitter = BatchedTrainer.train(tree.getParameters(), spec, new RowBlock(tree.getDimension(), 0));
            result = TrainedNode.createBatched(splitter, spec, new int[splitter.getChildCount()]);
        }
        Node node = new Node(spec.depth(), spec, result);
        node.treeNodeId = treeNodeId;
        return node;
    }

    /** Runs a task for each unsplit node that {@code filter} accepts, and returns whether there was any. */
    private boolean runWave(Predicate<Node> filter, Function<Node, TrainingTask> taskFactory) {
        List<Node> nodes = unsplitNodes.stream().filter(filter).toList();
        if (nodes.isEmpty()) {
            return false;
        }
        List<TrainedNode> results = executor.apply(new TrainingWave(
                tree.getParameters(),
                tree.getDimension(),
                tree.getSubtreeRowLimit(),
                new NewLevels(newLevels, false).appendTo(tree),
                nodes.stream().map(taskFactory).toList()));
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).setResult(results.get(index));
        }
        return true;
    }

    /** Takes the node's whole part of the sample if that fits a task, and otherwise only what the node itself trains on. */
    private TrainingTask createStableTask(Node node) {
        // The root's task runs alone, so it leaves the children to the next wave.
        double taskRowCount = Math.max(
                node.depth == 0 ? 0 : (double) maxTaskRowCount,
                MIN_TASK_SIZE_RATIO * RowCountEstimate.addMargin(sample.getMaxRowCount()));
        RowCountEstimate size = node.result.size();
        double upperBound = node.openSpec != null ? (double) node.openSpec.rowCount() : size.getUpperBound();
        double lowerBound = node.openSpec != null ? upperBound : size.getLowerBound();
        double wholeFraction = 1.0 / sample.getRowsPerSampledRow();
        double fraction = upperBound * wholeFraction <= taskRowCount
                ? wholeFraction
                : Math.min(taskRowCount / upperBound, RowCountEstimate.addMargin(sample.getMaxRowCount()) / lowerBound);
        // The limit rises with each attempt, so the node is decided at the latest with its whole part.
        node.rankLimit = (long) Math.min(
                (double) sample.getRankLimit(),
                Math.max(fraction * HashSample.RANK_COUNT, node.rankLimit * MIN_TASK_SIZE_RATIO));
        int maxRowCount = (int) RowCountEstimate.addMargin(upperBound * node.rankLimit / HashSample.RANK_COUNT);
        return new TrainingTask(node.treeNodeId, node.depth, node.rankLimit, null, node.openSpec != null, maxRowCount);
    }

    private TrainingTask createBatchedTask(Node node) {
        NodeSpec spec = Objects.requireNonNull(node.openSpec);
        long expectedCount = SampleSelector.of(tree.getParameters(), spec).getExpectedRowCount();
        int maxRowCount = (int) Math.min((double) spec.rowCount(), RowCountEstimate.addMargin((double) expectedCount));
        return new TrainingTask(node.treeNodeId, node.depth, HashSample.RANK_COUNT, spec, true, maxRowCount);
    }

    /** Forms one level per distance from the open nodes, so that the tree node ids do not depend on the waves. */
    private void numberNodes() {
        newLevels = new ArrayList<>();
        unsplitNodes = new ArrayList<>();
        int nextNodeId = tree.getTreeNodeCount();
        for (List<Node> nodes = openNodes; !nodes.isEmpty(); ) {
            nodes.stream().filter(node -> node.children.isEmpty()).forEach(unsplitNodes::add);
            List<Node> parents =
                    nodes.stream().filter(node -> !node.children.isEmpty()).toList();
            if (!parents.isEmpty()) {
                newLevels.add(new Level(
                        parents.stream().mapToInt(node -> node.treeNodeId).toArray(),
                        parents.stream()
                                .map(node -> Objects.requireNonNull(node.result.splitter()))
                                .toList(),
                        nextNodeId));
            }
            nodes = parents.stream().flatMap(node -> node.children.stream()).toList();
            for (Node child : nodes) {
                child.treeNodeId = nextNodeId++;
            }
        }
    }

    /**
     * Levels whose rows have not been counted; see {@link UpperTree#grow}.
     *
     * @param areLikelyLast whether the samples predict that no child is open
     */
    public record NewLevels(List<Level> levels, boolean areLikelyLast) {
        /** Returns the levels of {@code tree}, followed by these. */
        public List<Level> appendTo(UpperTree tree) {
            List<Level> allLevels = new ArrayList<>(tree.getLevels());
            allLevels.addAll(levels);
            return allLevels;
        }
    }

    /** An open node or one of its new descendants. Only an open node has been counted. */
    private static final class Node {
        private final int depth;
        private final @Nullable NodeSpec openSpec;
        private final List<Node> children = new ArrayList<>();
        private TrainedNode result;
        private int treeNodeId;
        /** The rank limit of the last task for this node, or 0. */
        private long rankLimit;

        Node(int depth, @Nullable NodeSpec openSpec, TrainedNode result) {
            this.depth = depth;
            this.openSpec = openSpec;
            this.result = result;
            addChildren();
        }

        void setResult(TrainedNode newResult) {
            result = newResult;
            addChildren();
        }

        private void addChildren() {
            result.children().forEach(child -> children.add(new Node(depth + 1, null, child)));
        }
    }
}
