package org.gngtree.core.gng;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchedTrainerTest {
    private static final int ROW_COUNT = 30_000;
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 1024);
    private static final NodeSpec ROOT = NodeSpec.createRoot(PARAMETERS, ROW_COUNT, 0, ROW_COUNT - 1);

    @Test
    void networkGrowsToTheTargetSizeAndBeatsRandomCentres() {
        RowBlock rows = GaussianMixture.generateRows(1, 200, ROW_COUNT);
        Splitter splitter = BatchedTrainer.train(PARAMETERS, ROOT, rows);

        assertThat(new TrainingSchedule(PARAMETERS, ROOT).getRounds())
                .extracting(TrainingSchedule.Round::targetNeuronCount)
                .containsExactly(8, 12, 18, 27, 32, 32, 32, 32, 32);
        assertThat(splitter.getChildCount()).isEqualTo(32);
        float[] randomRows = Arrays.copyOf(rows.getValues(), 32 * rows.getDimension());
        assertThat(QuantizationErrorTest.computeError(rows, splitter.getCentres()))
                .isLessThan(0.75 * QuantizationErrorTest.computeError(rows, randomRows));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void noChildMixesWellSeparatedClusters(long seed) {
        RowBlock rows = GaussianMixture.generateRows(seed, 12, ROW_COUNT);
        assertChildrenArePure(rows, seed, 12, Set.of());
    }

    @Test
    void outliersDoNotEraseTheResolution() {
        RowBlock rows = GaussianMixture.generateRows(1, 8, ROW_COUNT);
        Set<Integer> outliers = new HashSet<>();
        for (int row = 0; row < ROW_COUNT; row += 1001) {
            rows.getValues()[row * rows.getDimension()] = 1e30f;
            outliers.add(row);
        }
        assertChildrenArePure(rows, 1, 8, outliers);
    }

    @ParameterizedTest
    @ValueSource(ints = {-120, -70, 70, 120})
    void clustersAreFoundAtMagnitudesWhoseSquaresLeaveFloat32(int exponent) {
        RowBlock rows = GaussianMixture.generateRows(1, 12, ROW_COUNT);
        for (int index = 0; index < rows.getValues().length; index++) {
            rows.getValues()[index] = Math.scalb(rows.getValues()[index], exponent);
        }
        assertChildrenArePure(rows, 1, 12, Set.of());
    }

    private static void assertChildrenArePure(RowBlock rows, long seed, int clusterCount, Set<Integer> ignoredRows) {
        TreeParameters parameters = new TreeParameters(seed, 1024);
        Splitter splitter =
                BatchedTrainer.train(parameters, NodeSpec.createRoot(parameters, ROW_COUNT, 0, ROW_COUNT - 1), rows);
        int[] children = splitter.assignRows(rows, 0, ROW_COUNT);
        Map<Integer, Set<Integer>> clustersByChild = new TreeMap<>();
        for (int row = 0; row < ROW_COUNT; row++) {
            if (!ignoredRows.contains(row)) {
                clustersByChild
                        .computeIfAbsent(children[row], _ -> new TreeSet<>())
                        .add(row % clusterCount);
            }
        }
        assertThat(clustersByChild.values())
                .allSatisfy(clusters -> assertThat(clusters).hasSize(1));
    }

    @Test
    void identicalRowsAreSplitById() {
        RowBlock rows = RowBlock.wrap(3, 0, new float[3 * ROW_COUNT]);
        Splitter splitter = BatchedTrainer.train(PARAMETERS, ROOT, rows);
        assertThat(splitter.isSplitById()).isTrue();
        assertThat(splitter.assignRows(rows, 0, ROW_COUNT))
                .isSorted()
                .startsWith(0)
                .endsWith(31);
    }

    @Test
    void onlyChildAndDeepNodeSkipTraining() {
        NodeSpec onlyChild = ROOT.createChild(0, ROW_COUNT, 0, ROW_COUNT - 1);
        NodeSpec deepNode = ROOT;
        while (deepNode.depth() < NodeSpec.MAX_TRAINED_DEPTH) {
            assertThat(deepNode.splitById()).isFalse();
            deepNode = deepNode.createChild(0, deepNode.rowCount() - 1, 0, ROW_COUNT - 1);
        }
        for (NodeSpec spec : List.of(onlyChild, deepNode)) {
            assertThat(BatchedTrainer.train(PARAMETERS, spec, new RowBlock(3, 0))
                            .isSplitById())
                    .isTrue();
            assertThat(SampleSelector.of(PARAMETERS, spec).getExpectedRowCount())
                    .isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void piecesAndTheGatheredSampleGiveTheSplitterOfAllRows(InputKind kind) {
        SplittableRandom random = new SplittableRandom(kind.ordinal());
        for (int rowCount : new int[] {1100, ROW_COUNT}) {
            RowBlock rows = RowBlock.wrap(5, 0, kind.generateValues(random, rowCount, 5));
            NodeSpec spec = NodeSpec.createRoot(PARAMETERS, rowCount, 0, rowCount - 1);
            SampleSelector selector = SampleSelector.of(PARAMETERS, spec);
            RowBlock sample = new RowBlock(5, 0);
            List<RowBlock> partitions =
                    Stream.generate(() -> new RowBlock(5, 0)).limit(7).toList();
            for (int row = rowCount - 1; row >= 0; row--) {
                partitions.get(random.nextInt(6)).addRow(rows, row);
                if (selector.contains(row)) {
                    sample.addRow(rows, row);
                }
            }
            assertThat(BatchedTrainer.trainOnPieces(PARAMETERS, spec, 5, partitions::forEach)
                            .toBytes())
                    .isEqualTo(BatchedTrainer.train(PARAMETERS, spec, sample).toBytes())
                    .isEqualTo(BatchedTrainer.train(PARAMETERS, spec, rows).toBytes());
        }
    }

    @Test
    void sampleSizeIsAsExpectedAndBounded() {
        SampleSelector selector = SampleSelector.of(PARAMETERS, ROOT);
        double sampledCount =
                LongStream.range(0, ROW_COUNT).filter(selector::contains).count();
        assertThat(sampledCount / selector.getExpectedRowCount()).isBetween(0.95, 1.05);
        NodeSpec hugeRoot = NodeSpec.createRoot(PARAMETERS, 1L << 40, 0, (1L << 40) - 1);
        assertThat(SampleSelector.of(PARAMETERS, hugeRoot).getExpectedRowCount())
                .isBetween(50_000L, 100_000L);
    }
}
