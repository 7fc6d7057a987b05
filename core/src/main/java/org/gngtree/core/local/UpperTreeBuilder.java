package org.gngtree.core.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.GroupedRows;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.NodeCounts;
import org.gngtree.core.tree.TrainedNode;
import org.gngtree.core.tree.TrainingWave;
import org.gngtree.core.tree.UpperTree;
import org.gngtree.core.tree.UpperTreeDriver;
import org.jspecify.annotations.Nullable;

/** Runs the tasks and passes of an {@link UpperTreeDriver} in this process. */
final class UpperTreeBuilder implements UpperTreeDriver.Executor {
    private final InputScanner input;
    private final TaskPool pool;
    private final BuildLimits limits;
    /** The hash sample once a wave has read it, if it fits in memory. */
    private @Nullable List<AssignedRows> hashSample;

    UpperTreeBuilder(InputScanner input, TaskPool pool, BuildLimits limits) {
        this.input = input;
        this.pool = pool;
        this.limits = limits;
    }

    UpperTree growTree(UpperTree root) throws IOException {
        try {
            return new UpperTreeDriver(root).growTree(this, UpperTreeDriver.Listener.NONE);
        } catch (UncheckedIOException error) {
            throw error.getCause();
        }
    }

    @Override
    public long computeMaxTaskRowCount() {
        return limits.sampleRowCount();
    }

    /** Sorting in this pass would need an index of each run's subtrees, which outgrows a small heap. */
    @Override
    public NodeCounts countRows(UpperTree tree, List<Level> levels, boolean areLikelyLast) {
        AtomicReference<NodeStatistics> total = new AtomicReference<>(NodeStatistics.EMPTY);
        try {
            input.scanBatches(
                    levels,
                    blocks -> pool.mapAll(
                            blocks,
                            block -> total.accumulateAndGet(
                                    NodeStatistics.countRows(block, levels), NodeStatistics::merge)));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return Objects.requireNonNull(total.get());
    }

    /** Takes more than one pass only if the samples of the wave exceed their share of memory. */
    @Override
    public List<TrainedNode> runWave(UpperTree tree, TrainingWave wave) {
        List<TrainedNode> results = new ArrayList<>();
        try {
            for (List<Integer> taskIndexes : wave.groupTasks(limits.sampleRowCount())) {
                Map<Integer, RowBlock> samples = gatherSamples(tree, wave, taskIndexes);
                results.addAll(pool.mapAll(
                        taskIndexes, index -> wave.runTask(index, Objects.requireNonNull(samples.get(index)))));
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return results;
    }

    private Map<Integer, RowBlock> gatherSamples(UpperTree tree, TrainingWave wave, List<Integer> taskIndexes)
            throws IOException {
        Map<Integer, RowBlock> samples = new HashMap<>();
        taskIndexes.forEach(index -> samples.put(
                index,
                new RowBlock(tree.getDimension(), wave.getTasks().get(index).maxRowCount())));
        if (wave.isStable() && tryLoadHashSample(tree)) {
            addSamples(wave, Objects.requireNonNull(hashSample), 0, samples);
        } else {
            input.scanBatches(
                    tree.getLevels(),
                    blocks -> addSamples(wave, blocks, tree.getLevels().size(), samples));
        }
        return samples;
    }

    private void addSamples(
            TrainingWave wave, List<AssignedRows> blocks, int levelCount, Map<Integer, RowBlock> samples)
            throws IOException {
        List<GroupedRows> parts = pool.mapAll(blocks, block -> wave.groupSamples(block, levelCount));
        pool.mapAll(List.copyOf(samples.entrySet()), entry -> {
            parts.forEach(part -> part.appendRows(entry.getKey(), entry.getValue()));
            return entry;
        });
    }

    /** The sample and the tasks' copy of it must both fit. */
    private boolean tryLoadHashSample(UpperTree tree) throws IOException {
        HashSample sample = new HashSample(tree.getParameters(), tree.getDimension());
        long rowCount = tree.getSpec(UpperTree.ROOT_NODE_ID).rowCount() / sample.getRowsPerSampledRow();
        if (hashSample == null && 2 * rowCount <= limits.sampleRowCount()) {
            List<AssignedRows> parts = new ArrayList<>();
            input.scanBatches(
                    tree.getLevels(),
                    blocks -> parts.addAll(
                            pool.mapAll(blocks, block -> AssignedRows.createAtRoot(sample.copyRows(block.rows())))));
            hashSample = parts;
        }
        return hashSample != null;
    }
}
