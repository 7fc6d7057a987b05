package org.gngtree.core.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;

class UpperTreeTrainerTest {
    private static final TreeParameters MINIATURE = new TreeParameters(1, 16, TrainingVariant.STABLE_MINIATURE);

    @Test
    void sampleAloneSplitsAllLevels() {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 20_000, 4);
        UpperTree root = UpperTree.createRoot(MINIATURE, 4, 20_000, rows.getId(0), rows.getId(19_999), 300);

        UpperTreeTrainer.NewLevels added = UpperTreeTrainer.trainLevels(root, 1000, wave -> {
            assertThat(wave.isStable()).isTrue();
            return TreeFixtures.runWave(wave, rows);
        });

        assertThat(added.levels()).hasSizeGreaterThan(2);
        assertThat(added.areLikelyLast()).isTrue();
        assertThat(root.grow(added.levels(), TreeFixtures.countRows(rows, added.levels()))
                        .getOpenNodeIds())
                .isEmpty();
    }

    @Test
    void nodeThatIsNotStableGetsOneLevelAndPredictsTheNext() {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 20_000, 4);
        for (int limit : new int[] {300, 10_000}) {
            UpperTree root = UpperTree.createRoot(new TreeParameters(1, 16), 4, 20_000, 0, 19_999, limit);

            UpperTreeTrainer.NewLevels added =
                    UpperTreeTrainer.trainLevels(root, 0, wave -> TreeFixtures.runWave(wave, rows));

            assertThat(added.levels()).hasSize(1);
            assertThat(added.areLikelyLast()).isEqualTo(limit == 10_000);
        }
    }

    /** The results stand in for those of ten billion rows, 40% of them in the first child of the root. */
    @Test
    void tasksOfAHugeInputFitTheirLimit() {
        int dimension = RowBlock.MAX_DIMENSION;
        int maxTaskRowCount = (128 << 20) / (dimension * Float.BYTES);
        UpperTree root = UpperTree.createRoot(new TreeParameters(1, 1024), dimension, 10_000_000_000L, 0, 0, 16_000);
        List<TrainingTask> tasks = new ArrayList<>();

        UpperTreeTrainer.trainLevels(root, maxTaskRowCount, wave -> {
            tasks.addAll(wave.getTasks());
            RowCountEstimate size = new RowCountEstimate(3400, 1.18e6);
            List<TrainedNode> children = List.of(
                    TrainedNode.createUnsplit(size, true),
                    TrainedNode.createUnsplit(new RowCountEstimate(0, 1.18e6), true));
            return wave.getLevels().isEmpty()
                    ? List.of(new TrainedNode(Splitter.ofIdRanges(0, 1, 2), children, size, false))
                    : Collections.nCopies(2, TrainedNode.createUnsplit(size, false));
        });

        assertThat(tasks).hasSize(3).allMatch(task -> task.maxRowCount() < 1.04 * maxTaskRowCount);
    }

    /** The ids are those of the sample, so the node has fewer rows than the sample suggests. */
    @Test
    void stableNodeIsSplitEvenIfItFitsALeaf() {
        TreeParameters parameters = new TreeParameters(1, 100, TrainingVariant.STABLE_MINIATURE);
        RowBlock rows = new HashSample(parameters, 4).copyRows(TestIndex.generateRows(InputKind.CLUSTERS, 640, 4));

        UpperTree tree = TreeFixtures.growUpperTree(parameters, rows, 100, 0, new Random(1));

        assertThat(IntStream.range(0, tree.getTreeNodeCount()))
                .anyMatch(id -> tree.getSplitter(id) != null && tree.getSpec(id).rowCount() <= 100);
        assertThat(TreeFixtures.computeDigest(tree, rows)).isEqualTo(TreeFixtures.computeDigest(parameters, rows));
    }
}
