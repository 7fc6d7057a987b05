package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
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

    UpperTreeBuilder(InputScanner input, TaskPool pool, BuildLimits limits) {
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
            // The margin is several standard deviations of the sample size, so the block rarely grows.
            int capacity = (int) (selector.getExpectedRowCount() * 17 / 16);
            samples.add(new Sample(label, selector, new RowBlock(tree.getDimension(), capacity)));
        }
        splitters.addAll(trainSamples(tree, samples));
        return splitters;
    }

    private List<Splitter> trainSamples(UpperTree tree, List<Sample> samples) throws IOException {
        Sample[] samplesByLabel = new Sample[tree.getLabelCount()];
        samples.forEach(sample -> samplesByLabel[sample.label()] = sample);
        input.scanBatches(blocks -> pool.mapAll(blocks, block -> addSampledRows(tree, block, samplesByLabel)));
        return pool.mapAll(
                samples, sample -> GngState.train(tree.getParameters(), tree.getSpec(sample.label()), sample.rows()));
    }

    private static LabelledBlock addSampledRows(UpperTree tree, LabelledBlock block, Sample[] samplesByLabel) {
        int[] labels = block.advanceLabels(tree.getLevels());
        RowBlock rows = block.getRows();
        for (int row = 0; row < labels.length; row++) {
            Sample sample = samplesByLabel[labels[row]];
            if (sample != null && sample.selector().contains(rows.getIds()[row])) {
                synchronized (sample) {
                    sample.rows().addRow(rows, row);
                }
            }
        }
        return block;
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

    private record Sample(int label, SampleSelector selector, RowBlock rows) {}
}
