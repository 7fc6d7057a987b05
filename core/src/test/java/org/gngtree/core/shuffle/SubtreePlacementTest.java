package org.gngtree.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubtreePlacementTest {
    private static final int WORKER_COUNT = 20;

    private final long[] rowCounts = new Random(1).longs(2000, 1, 1000).toArray();
    private final long totalRowCount = Arrays.stream(rowCounts).sum();

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void firstBuildGivesEachWorkerItsRegionsAndShare(int regionCount) {
        int[] workers = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT)).placeSubtrees(regionCount);

        long boundaryCount = IntStream.range(1, workers.length)
                .filter(index -> workers[index] != workers[index - 1])
                .count();
        assertThat(boundaryCount).isBetween(regionCount * WORKER_COUNT - 1L, regionCount * WORKER_COUNT * 5L / 4);
        assertThat(Arrays.stream(sumLoads(workers, WORKER_COUNT)).max().orElseThrow())
                .isLessThan(totalRowCount / WORKER_COUNT * 104 / 100);
    }

    @Test
    void subtreesStayWithMostOfTheirRows() {
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT)).placeSubtrees(8);

        assertThat(placeAfter(previous, createWeights(WORKER_COUNT))).isEqualTo(previous);
    }

    @Test
    void newWorkerTakesLittleMoreThanItsShare() {
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT)).placeSubtrees(1);

        int[] workers = placeAfter(previous, createWeights(WORKER_COUNT + 5));

        long movedRowCount = IntStream.range(0, workers.length)
                .filter(index -> workers[index] != previous[index])
                .mapToLong(index -> rowCounts[index])
                .sum();
        assertThat(movedRowCount).isLessThan(totalRowCount * 21 / 100);
        assertThat(Arrays.stream(sumLoads(workers, WORKER_COUNT + 5)).max().orElseThrow())
                .isLessThan(totalRowCount / (WORKER_COUNT + 5) * 104 / 100);
    }

    @Test
    void slowerWorkerGivesRowsAway() {
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT)).placeSubtrees(1);
        double[] weights = createWeights(WORKER_COUNT);
        weights[3] = 0.5;

        assertThat(sumLoads(placeAfter(previous, weights), WORKER_COUNT)[3])
                .isBetween(totalRowCount / WORKER_COUNT * 45 / 100, totalRowCount / WORKER_COUNT * 55 / 100);
    }

    @Test
    void sharesApproachTheSpeedsOverSomeNightsAndThenStay() {
        double[] speeds = createWeights(WORKER_COUNT);
        speeds[3] = 0.7;
        int[] workers = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT)).placeSubtrees(1);
        long evenShare = totalRowCount / WORKER_COUNT;

        workers = placeNight(workers, speeds);
        assertThat(sumLoads(workers, WORKER_COUNT)[3]).isBetween(evenShare * 90 / 100, evenShare * 97 / 100);
        for (int night = 0; night < 20; night++) {
            workers = placeNight(workers, speeds);
        }

        assertThat(sumLoads(workers, WORKER_COUNT)[3]).isBetween(evenShare * 70 / 100, evenShare * 85 / 100);
        assertThat(placeNight(workers, speeds)).isEqualTo(workers);
    }

    /** In a first build, faster workers steal shards. Returning their rows would load the slower workers twice. */
    @Test
    void workersKeepTheRowsThatTheyStoleIfTheyAreStillFaster() {
        double[] speeds = IntStream.range(0, WORKER_COUNT)
                .mapToDouble(worker -> 0.85 + 0.015 * worker)
                .toArray();
        int[] previous = new SubtreePlacement(rowCounts, speeds).placeSubtrees(1);

        assertThat(placeNight(previous, speeds)).isEqualTo(previous);
    }

    @Test
    void workerWithoutRowsOrSpeedGetsAnEvenShare() {
        assertThat(WorkerShares.computeWeights(new double[] {4, 4, 0, 4}, new double[] {90, 90, 0, 10}, 1.3))
                .containsOnly(1);
    }

    @Test
    void workerWithManyShardsGetsAtMostATenthMoreRows() {
        double[] speeds = {1, 1, 3};
        double[] heldRowCounts = {100, 100, 130};

        assertThat(WorkerShares.computeWeights(speeds, heldRowCounts, WorkerShares.computeLoadLimit(8))[2])
                .isEqualTo(1.2);
        assertThat(WorkerShares.computeWeights(speeds, heldRowCounts, WorkerShares.computeLoadLimit(30))[2])
                .isBetween(1.05, 1.1);
    }

    @Test
    void moreWorkersThanSubtreesGetOneEach() {
        assertThat(new SubtreePlacement(new long[] {5, 5, 5}, createWeights(7)).placeSubtrees(1))
                .doesNotHaveDuplicates();
    }

    private int[] placeNight(int[] previous, double[] speeds) {
        return placeAfter(
                previous,
                WorkerShares.computeWeights(
                        speeds,
                        Arrays.stream(sumLoads(previous, WORKER_COUNT))
                                .asDoubleStream()
                                .toArray(),
                        1.3));
    }

    /** Each subtree has 80% of its rows on its previous worker, and 15% on the next one. */
    private int[] placeAfter(int[] previous, double[] weights) {
        SubtreePlacement placement = new SubtreePlacement(rowCounts, weights);
        for (int subtree = 0; subtree < rowCounts.length; subtree++) {
            placement.addLocalRows(subtree, previous[subtree], Math.ceilDiv(rowCounts[subtree] * 80, 100));
            placement.addLocalRows(subtree, (previous[subtree] + 1) % WORKER_COUNT, rowCounts[subtree] * 15 / 100);
        }
        return placement.placeSubtrees(1);
    }

    private static double[] createWeights(int workerCount) {
        return IntStream.range(0, workerCount).mapToDouble(_ -> 1).toArray();
    }

    private long[] sumLoads(int[] workers, int workerCount) {
        long[] loads = new long[workerCount];
        IntStream.range(0, workers.length).forEach(subtree -> loads[workers[subtree]] += rowCounts[subtree]);
        return loads;
    }
}
