package org.gngtree.core.gng;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of these tests are a node's part of the sample. */
class StableTrainerTest {
    private static final int ROW_COUNT = 40_000;
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 1024);

    /** Rows without clusters have many equally good partitions, so they are the hardest case. */
    @Test
    void appendedRowsMoveFewRowsToAnotherChild() {
        SplittableRandom random = new SplittableRandom(1);
        float[] values = new float[ROW_COUNT * 16];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian();
        }
        RowBlock rows = RowBlock.wrap(16, 0, values);
        int oldCount = ROW_COUNT - ROW_COUNT / 200;

        assertThat(computeKeptShare(rows, oldCount, rowCount -> train(rows, rowCount)))
                .isGreaterThan(0.85);
        assertThat(computeKeptShare(rows, oldCount, rowCount -> {
                    NodeSpec spec = NodeSpec.createRoot(PARAMETERS, rowCount, 0, rowCount - 1);
                    return BatchedTrainer.train(
                            PARAMETERS, spec, rows, RowGroups.createRange(0, rowCount), 0, rowCount);
                }))
                .isLessThan(0.6);
    }

    @ParameterizedTest
    @ValueSource(ints = {-120, -20, 0, 20, 120})
    void errorIsNearThatOfBatchedTrainingAtEveryMagnitude(int exponent) {
        RowBlock rows = GaussianMixture.generateRows(1, 200, ROW_COUNT);
        RowBlock scaled = new RowBlock(rows.getDimension(), ROW_COUNT);
        scaled.addRows(rows);
        scaleValues(scaled.getValues(), exponent);
        float[] centres = train(scaled, ROW_COUNT).getCentres();
        scaleValues(centres, -exponent);
        Splitter batched = BatchedTrainer.train(PARAMETERS, NodeSpec.createRoot(PARAMETERS, ROW_COUNT, 0, 0), rows);

        assertThat(centres).hasSize(32 * rows.getDimension());
        assertThat(QuantizationErrorTest.computeError(rows, centres))
                .isLessThan(1.06 * QuantizationErrorTest.computeError(rows, batched.getCentres()));
    }

    @Test
    void nodeIsNotStableWithFewRowsIdenticalRowsOrAtTheMaximumDepth() {
        RowBlock rows = GaussianMixture.generateRows(1, 8, 512);
        int[] rowIndexes = RowGroups.createRange(0, 512);

        assertThat(StableTrainer.train(PARAMETERS, 0, rows, rowIndexes)).isNotNull();
        assertThat(StableTrainer.train(PARAMETERS, 0, rows, Arrays.copyOf(rowIndexes, 511)))
                .isNull();
        assertThat(StableTrainer.train(PARAMETERS, 0, RowBlock.wrap(3, 0, new float[3 * 512]), rowIndexes))
                .isNull();
        assertThat(StableTrainer.train(PARAMETERS, NodeSpec.MAX_TRAINED_DEPTH, rows, rowIndexes))
                .isNull();
        assertThat(StableTrainer.train(new TreeParameters(1, 1024, TrainingVariant.BATCHED), 0, rows, rowIndexes))
                .isNull();
    }

    @Test
    void sumsOfSaturatedResidualsDoNotOverflow() {
        ResidualSums sums = new ResidualSums(1);
        IntStream.range(0, 100_000).forEach(_ -> sums.addRow(new float[] {1e30f}, 0, new float[1], 1));

        assertThat(sums.getSum(0)).isEqualTo(100_000L << 16);
    }

    private static Splitter train(RowBlock rows, int rowCount) {
        return Objects.requireNonNull(StableTrainer.train(PARAMETERS, 0, rows, RowGroups.createRange(0, rowCount)));
    }

    private static void scaleValues(float[] values, int exponent) {
        for (int index = 0; index < values.length; index++) {
            values[index] = Math.scalb(values[index], exponent);
        }
    }

    /** Returns the share of rows that are in the largest intersection of their new child with an old one. */
    private static double computeKeptShare(RowBlock rows, int oldCount, IntFunction<Splitter> trainer) {
        int[] oldChildren = trainer.apply(oldCount).assignRows(rows, 0, oldCount);
        int[] newChildren = trainer.apply(rows.getRowCount()).assignRows(rows, 0, oldCount);
        Map<List<Integer>, Integer> counts = new HashMap<>();
        int[] largestCounts = new int[Splitter.MAX_CHILD_COUNT];
        for (int row = 0; row < oldCount; row++) {
            int count = counts.merge(List.of(oldChildren[row], newChildren[row]), 1, Integer::sum);
            largestCounts[newChildren[row]] = Math.max(largestCounts[newChildren[row]], count);
        }
        return (double) Arrays.stream(largestCounts).sum() / oldCount;
    }
}
