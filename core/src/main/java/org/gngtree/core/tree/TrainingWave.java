package org.gngtree.core.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.BatchedTrainer;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.StableTrainer;
import org.gngtree.core.gng.TreeParameters;

/** Training tasks that can run concurrently, all stable or all batched, and the levels that lead rows to their nodes. Thread-safe. */
public final class TrainingWave {
    private final TreeParameters parameters;
    private final int dimension;
    private final long subtreeRowLimit;
    private final List<Level> levels;
    private final List<TrainingTask> tasks;
    private final HashSample sample;
    private final long rankLimit;
    private final List<LongPredicate> selectors;
    /** The index of the task of each tree node id, or {@link RowGroups#NO_GROUP}. */
    private final int[] taskIndexes;

    public TrainingWave(
            TreeParameters parameters,
            int dimension,
            long subtreeRowLimit,
            List<Level> levels,
            List<TrainingTask> tasks) {
        this.parameters = parameters;
        this.dimension = dimension;
        this.subtreeRowLimit = Math.max(subtreeRowLimit, parameters.leafSize());
        this.levels = levels;
        this.tasks = tasks;
        this.sample = new HashSample(parameters, dimension);
        this.rankLimit = tasks.stream().mapToLong(TrainingTask::rankLimit).max().orElseThrow();
        this.selectors = tasks.stream()
                .map(task -> task.createSelector(parameters, sample))
                .toList();
        this.taskIndexes = new int[levels.isEmpty() ? 1 : levels.getLast().getEndNodeId()];
        Arrays.fill(taskIndexes, RowGroups.NO_GROUP);
        for (int index = 0; index < tasks.size(); index++) {
            taskIndexes[tasks.get(index).treeNodeId()] = index;
        }
    }

    public List<Level> getLevels() {
        return levels;
    }

    public List<TrainingTask> getTasks() {
        return tasks;
    }

    /** Returns whether all tasks need only rows of the {@link HashSample}. */
    public boolean isStable() {
        return tasks.getFirst().batchedSpec() == null;
    }

    /** Returns the rank below which the rows of all tasks lie. */
    public long getRankLimit() {
        return rankLimit;
    }

    /** Divides the task indexes into runs whose samples have at most {@code maxRowCount} rows together, or that have one task. */
    public List<List<Integer>> groupTasks(long maxRowCount) {
        List<List<Integer>> groups = new ArrayList<>();
        long rowCount = 0;
        for (int index = 0; index < tasks.size(); index++) {
            if (groups.isEmpty() || rowCount + tasks.get(index).maxRowCount() > maxRowCount) {
                groups.add(new ArrayList<>());
                rowCount = 0;
            }
            groups.getLast().add(index);
            rowCount += tasks.get(index).maxRowCount();
        }
        return groups;
    }

    /** Groups the sampled ones among {@code rows}, which the first {@code levelCount} levels have assigned, by the index of their task. */
    public GroupedRows groupSamples(AssignedRows rows, int levelCount) {
        return new GroupedRows(rows.rows(), RowGroups.sort(findTasks(rows, levelCount), tasks.size(), 0));
    }

    /** Like {@link #groupSamples}, and returns the task index of each row, or {@link RowGroups#NO_GROUP}. */
    public int[] findTasks(AssignedRows rows, int levelCount) {
        long[] ids = rows.rows().getIds();
        // Only a row that some task may sample descends the levels.
        int[] groups = new int[rows.treeNodeIds().length];
        for (int row = 0; row < groups.length; row++) {
            groups[row] = sample.computeRank(ids[row]) < rankLimit ? rows.treeNodeIds()[row] : UpperTree.NO_NODE_ID;
        }
        new AssignedRows(rows.rows(), groups).applyLevels(levels.subList(levelCount, levels.size()));
        for (int row = 0; row < groups.length; row++) {
            int index = groups[row] == UpperTree.NO_NODE_ID ? RowGroups.NO_GROUP : taskIndexes[groups[row]];
            groups[row] =
                    index != RowGroups.NO_GROUP && selectors.get(index).test(ids[row]) ? index : RowGroups.NO_GROUP;
        }
        return groups;
    }

    /** Runs a task on exactly its sample, in any order. */
    public TrainedNode runTask(int taskIndex, RowBlock rows) {
        TrainingTask task = tasks.get(taskIndex);
        NodeSpec spec = task.batchedSpec();
        int[] rowIndexes = RowGroups.createRange(0, rows.getRowCount());
        if (spec == null) {
            return trainStably(task.depth(), task.isOpen(), task.rankLimit(), rows, rowIndexes);
        }
        Splitter splitter = BatchedTrainer.train(parameters, spec, rows);
        int[] sampleCounts = new int[splitter.getChildCount()];
        Arrays.stream(splitter.assignRows(rows, 0, rows.getRowCount())).forEach(child -> sampleCounts[child]++);
        return TrainedNode.createBatched(splitter, spec, sampleCounts);
    }

    /** Runs a batched task whose sample does not fit in memory; see {@link BatchedTrainer#trainOnPieces}. */
    public TrainedNode runTaskOnPieces(NodeSpec spec, Consumer<Consumer<RowBlock>> source) {
        Splitter splitter = BatchedTrainer.trainOnPieces(parameters, spec, dimension, source);
        return TrainedNode.createBatched(splitter, spec, new int[splitter.getChildCount()]);
    }

    /**
     * Splits a node and its descendants as far as {@code rowIndexes}, its rows below {@code taskRankLimit}, determine them. Whether a node is
     * split depends only on its part of the whole sample, so the upper tree is the same for all rank limits, and thus for all heaps.
     */
    private TrainedNode trainStably(int depth, boolean isOpen, long taskRankLimit, RowBlock rows, int[] rowIndexes) {
        RowCountEstimate estimate =
                new RowCountEstimate(rowIndexes.length, (double) HashSample.RANK_COUNT / taskRankLimit);
        if (taskRankLimit < sample.getRankLimit() && rowIndexes.length < sample.getMaxRowCount()) {
            return TrainedNode.createUnsplit(estimate, true);
        }
        Splitter splitter =
                isOpen || rowIndexes.length >= sample.getMaxRowCount() || estimate.getUpperBound() > subtreeRowLimit
                        ? StableTrainer.train(parameters, depth, rows, rowIndexes)
                        : null;
        if (splitter == null) {
            return TrainedNode.createUnsplit(estimate, false);
        }
        int[] childIndexes = new int[rowIndexes.length];
        splitter.assignRows(rows, rowIndexes, 0, rowIndexes.length, childIndexes);
        RowGroups groups = RowGroups.sort(childIndexes, splitter.getChildCount(), rowIndexes, 0);
        List<TrainedNode> children = new ArrayList<>();
        for (int child = 0; child < splitter.getChildCount(); child++) {
            int[] childRows =
                    Arrays.copyOfRange(groups.getRowIndexes(), groups.getStart(child), groups.getStart(child + 1));
            children.add(trainStably(depth + 1, false, taskRankLimit, rows, childRows));
        }
        return new TrainedNode(splitter, children, estimate, false);
    }
}
