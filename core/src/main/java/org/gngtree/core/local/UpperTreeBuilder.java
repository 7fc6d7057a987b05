package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.Census;
import org.gngtree.core.tree.Level;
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
        while (tree.getOpenLabels().length > 0) {
            Level level = tree.createLevel(trainOpenNodes(tree));
            tree = tree.grow(level, takeCensus(tree, level));
        }
        return tree;
    }

    /** Takes more than one pass only if the samples of the level exceed their share of memory. */
    private List<Splitter> trainOpenNodes(UpperTree tree) throws IOException {
        List<Splitter> splitters = new ArrayList<>();
        List<Sample> samples = new ArrayList<>();
        long sampleRowCount = 0;
        for (int label : tree.getOpenLabels()) {
            SampleSelector selector = SampleSelector.of(tree.getParameters(), tree.getSpec(label));
            sampleRowCount += selector.getExpectedRowCount();
            if (sampleRowCount > limits.sampleRowCount() && !samples.isEmpty()) {
                splitters.addAll(trainSamples(tree, samples));
                samples.clear();
                sampleRowCount = selector.getExpectedRowCount();
            }
            samples.add(new Sample(label, selector));
        }
        splitters.addAll(trainSamples(tree, samples));
        return splitters;
    }

    private List<Splitter> trainSamples(UpperTree tree, List<Sample> samples) throws IOException {
        int[] sampleIndexes = new int[tree.getLabelCount()];
        Arrays.fill(sampleIndexes, RowGroups.NO_GROUP);
        List<Integer> indexes = IntStream.range(0, samples.size()).boxed().toList();
        indexes.forEach(index -> sampleIndexes[samples.get(index).label()] = index);
        // The margin is several standard deviations of the sample size, so a block rarely grows.
        List<RowBlock> copiedRows = samples.stream()
                .map(sample -> new RowBlock(
                        tree.getDimension(),
                        input.isResident() ? 0 : (int) (sample.selector().getExpectedRowCount() * 17 / 16)))
                .toList();
        GroupedRows residentRows = input.groupRows(
                pool,
                samples.size(),
                block -> selectRows(
                        block.advanceLabels(tree.getLevels()), block.getRows().getIds(), sampleIndexes, samples),
                batch -> pool.mapAll(indexes, index -> batch.appendGroup(index, copiedRows.get(index))));
        return pool.mapAll(indexes, index -> {
            RowBlock rows = input.isResident()
                    ? residentRows.appendGroup(index, buffers.getEmptyBlock(residentRows.countRows(index)))
                    : copiedRows.get(index);
            return GngState.train(
                    tree.getParameters(), tree.getSpec(samples.get(index).label()), rows);
        });
    }

    /** Returns the index of the sample that contains each row, or {@link RowGroups#NO_GROUP}. */
    private static int[] selectRows(int[] labels, long[] ids, int[] sampleIndexes, List<Sample> samples) {
        int[] groups = new int[labels.length];
        for (int row = 0; row < labels.length; row++) {
            int index = sampleIndexes[labels[row]];
            boolean isSampled =
                    index != RowGroups.NO_GROUP && samples.get(index).selector().contains(ids[row]);
            groups[row] = isSampled ? index : RowGroups.NO_GROUP;
        }
        return groups;
    }

    private Census takeCensus(UpperTree tree, Level level) throws IOException {
        List<Level> levels = new ArrayList<>(tree.getLevels());
        levels.add(level);
        AtomicReference<Census> total = new AtomicReference<>(Census.createEmpty(level));
        input.scanBatches(blocks -> pool.mapAll(blocks, block -> {
            Census census = level.takeCensus(block.getRows().getIds()[0], block.advanceLabels(levels));
            total.accumulateAndGet(census, Census::merge);
            return block;
        }));
        return Objects.requireNonNull(total.get());
    }

    private record Sample(int label, SampleSelector selector) {}
}
