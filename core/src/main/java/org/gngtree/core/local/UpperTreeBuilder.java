package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.ChildStatistics;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.PartitionedBlock;
import org.gngtree.core.tree.UpperTree;

/** Grows the upper tree of a local build. A level takes one pass to gather samples and one to assign and count rows. */
final class UpperTreeBuilder {
    private final InputScanner input;
    private final TaskPool pool;
    private final BuildLimits limits;
    private final ThreadBuffers buffers;

    UpperTreeBuilder(InputScanner input, TaskPool pool, BuildLimits limits, ThreadBuffers buffers) {
        this.buffers = buffers;
        this.input = input;
        this.pool = pool;
        this.limits = limits;
    }

    UpperTree growTree(UpperTree root) throws IOException {
        UpperTree tree = root;
        while (tree.getOpenNodeIds().length > 0) {
            Level level = tree.createLevel(trainOpenNodes(tree));
            tree = tree.grow(level, countChildren(tree, level));
        }
        return tree;
    }

    /** Takes more than one pass only if the samples of the level exceed their share of memory. */
    private List<Splitter> trainOpenNodes(UpperTree tree) throws IOException {
        List<Splitter> splitters = new ArrayList<>();
        List<Sample> samples = new ArrayList<>();
        long sampleRowCount = 0;
        for (int treeNodeId : tree.getOpenNodeIds()) {
            SampleSelector selector = SampleSelector.of(tree.getParameters(), tree.getSpec(treeNodeId));
            sampleRowCount += selector.getExpectedRowCount();
            if (sampleRowCount > limits.sampleRowCount() && !samples.isEmpty()) {
                splitters.addAll(trainSamples(tree, samples));
                samples.clear();
                sampleRowCount = selector.getExpectedRowCount();
            }
            samples.add(new Sample(treeNodeId, selector));
        }
        splitters.addAll(trainSamples(tree, samples));
        return splitters;
    }

    private List<Splitter> trainSamples(UpperTree tree, List<Sample> samples) throws IOException {
        List<Splitter> splitters = new ArrayList<>();
        if (input.isResident()) {
            input.scanBatches(
                    tree.getLevels(),
                    blocks -> splitters.addAll(pool.mapAll(
                            samples,
                            sample -> sample.train(
                                    tree,
                                    sample.appendRows(blocks, buffers.getEmptyBlock(sample.estimateCapacity()))))));
            return splitters;
        }
        List<RowBlock> copiedRows = samples.stream()
                .map(sample -> new RowBlock(tree.getDimension(), sample.estimateCapacity()))
                .toList();
        List<Integer> indexes = IntStream.range(0, samples.size()).boxed().toList();
        input.scanBatches(
                tree.getLevels(),
                blocks -> pool.mapAll(indexes, index -> samples.get(index).appendRows(blocks, copiedRows.get(index))));
        return pool.mapAll(indexes, index -> samples.get(index).train(tree, copiedRows.get(index)));
    }

    private ChildStatistics countChildren(UpperTree tree, Level level) throws IOException {
        List<Level> levels = new ArrayList<>(tree.getLevels());
        levels.add(level);
        AtomicReference<ChildStatistics> total = new AtomicReference<>(ChildStatistics.createEmpty(level));
        input.scanBatches(
                levels,
                blocks -> pool.mapAll(blocks, block -> {
                    total.accumulateAndGet(block.countChildren(level), ChildStatistics::merge);
                    return block;
                }));
        return Objects.requireNonNull(total.get());
    }

    private record Sample(int treeNodeId, SampleSelector selector) {
        /** The margin is several standard deviations of the sample size, so a block rarely grows. */
        int estimateCapacity() {
            return (int) (selector.getExpectedRowCount() * 17 / 16);
        }

        RowBlock appendRows(List<PartitionedBlock> blocks, RowBlock destination) {
            for (PartitionedBlock block : blocks) {
                block.appendSample(treeNodeId, selector, destination);
            }
            return destination;
        }

        Splitter train(UpperTree tree, RowBlock rows) {
            return GngState.train(tree.getParameters(), tree.getSpec(treeNodeId), rows);
        }
    }
}
