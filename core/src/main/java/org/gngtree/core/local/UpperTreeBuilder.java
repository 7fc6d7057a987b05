package org.gngtree.core.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.SampleSelector;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.ChildStatistics;
import org.gngtree.core.tree.GroupedRows;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.OpenNodes;
import org.gngtree.core.tree.SampleSelectors;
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
        OpenNodes open = OpenNodes.fromTree(tree);
        List<Splitter> splitters = new ArrayList<>();
        for (int start = 0, end = 1; start < open.specs().size(); start = end++) {
            long rowCount = estimateSampleCapacity(tree, open.specs().get(start));
            for (; end < open.specs().size(); end++) {
                rowCount += estimateSampleCapacity(tree, open.specs().get(end));
                if (rowCount > limits.sampleRowCount()) {
                    break;
                }
            }
            splitters.addAll(trainNodes(
                    tree,
                    new OpenNodes(
                            Arrays.copyOfRange(open.treeNodeIds(), start, end),
                            open.specs().subList(start, end))));
        }
        return splitters;
    }

    private List<Splitter> trainNodes(UpperTree tree, OpenNodes nodes) throws IOException {
        SampleSelectors selectors = SampleSelectors.selectSamples(tree.getParameters(), nodes);
        List<Integer> treeNodeIds = Arrays.stream(nodes.treeNodeIds()).boxed().toList();
        if (input.isResident()) {
            List<GroupedRows> samples = new ArrayList<>();
            input.scanBatches(
                    tree.getLevels(),
                    blocks -> samples.addAll(pool.mapAll(blocks, block -> block.groupSamples(selectors))));
            return pool.mapAll(
                    treeNodeIds,
                    id -> GngState.train(tree.getParameters(), tree.getSpec(id), buffers.gatherRows(samples, id)));
        }
        Map<Integer, RowBlock> copiedRows = new HashMap<>();
        treeNodeIds.forEach(id ->
                copiedRows.put(id, new RowBlock(tree.getDimension(), estimateSampleCapacity(tree, tree.getSpec(id)))));
        input.scanBatches(tree.getLevels(), blocks -> {
            List<GroupedRows> samples = pool.mapAll(blocks, block -> block.groupSamples(selectors));
            pool.mapAll(List.copyOf(copiedRows.entrySet()), entry -> {
                samples.forEach(sample -> sample.appendRows(entry.getKey(), entry.getValue()));
                return entry;
            });
        });
        return pool.mapAll(
                treeNodeIds,
                id -> GngState.train(
                        tree.getParameters(), tree.getSpec(id), Objects.requireNonNull(copiedRows.get(id))));
    }

    /** The margin is several standard deviations of the sample size, so a block rarely grows. */
    private static int estimateSampleCapacity(UpperTree tree, NodeSpec spec) {
        return (int) (SampleSelector.of(tree.getParameters(), spec).getExpectedRowCount() * 17 / 16);
    }

    private ChildStatistics countChildren(UpperTree tree, Level level) throws IOException {
        List<Level> levels = new ArrayList<>(tree.getLevels());
        levels.add(level);
        AtomicReference<ChildStatistics> total = new AtomicReference<>(ChildStatistics.createEmpty(level));
        input.scanBatches(
                levels,
                blocks -> pool.mapAll(blocks, block -> {
                    total.accumulateAndGet(
                            level.countChildren(block.rows()::getId, block.treeNodeIds()), ChildStatistics::merge);
                    return block;
                }));
        return Objects.requireNonNull(total.get());
    }
}
