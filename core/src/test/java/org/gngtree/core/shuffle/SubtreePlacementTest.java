package org.gngtree.core.shuffle;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubtreePlacementTest {
    private static final int WORKER_COUNT = 20;
    private static final double LOAD_LIMIT = 1.3;

    private final long[] rowCounts = new Random(1).longs(2000, 1, 1000).toArray();
    private final long totalRowCount = Arrays.stream(rowCounts).sum();

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void firstBuildGivesEachWorkerItsRegionsAndShare(int regionCount) {
        int[] workers =
                new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT), LOAD_LIMIT).placeSubtrees(regionCount);

        long boundaryCount = IntStream.range(1, workers.length)
                .filter(index -> workers[index] != workers[index - 1])
                .count();
        assertThat(boundaryCount).isBetween(regionCount * WORKER_COUNT - 1L, regionCount * WORKER_COUNT * 5L / 4);
        assertThat(Arrays.stream(sumLoads(workers, WORKER_COUNT)).max().orElseThrow())
                .isLessThan(totalRowCount / WORKER_COUNT * 104 / 100);
    }

    @Test
    void subtreesStayWithMostOfTheirRows() {
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT), LOAD_LIMIT).placeSubtrees(8);

        assertThat(placeAfter(previous, createWeights(WORKER_COUNT))).isEqualTo(previous);
    }

    /** A received row costs twice a local one, so taking the whole share at once would make the new workers the last. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void newWorkersApproachTheirShareOverSomeNights(int newWorkerCount) {
        int workerCount = WORKER_COUNT + newWorkerCount;
        double[] weights = createWeights(workerCount);
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT), LOAD_LIMIT).placeSubtrees(1);

        int[] workers = placeAfter(previous, weights);
        long[] costs = new long[workerCount];
        IntStream.range(0, workers.length)
                .forEach(index -> costs[workers[index]] += MoveCosts.computeBuildCost(
                        rowCounts[index], countLocalRows(index, previous[index], workers[index])));
        assertThat(Arrays.stream(costs).max().orElseThrow())
                .isLessThan(Arrays.stream(costs).sum() / workerCount * 104 / 100);
        int[] finalWorkers = placeAfter(placeAfter(workers, weights), weights);

        long movedRowCount = IntStream.range(0, workers.length)
                .filter(index -> finalWorkers[index] != previous[index])
                .mapToLong(index -> rowCounts[index])
                .sum();
        assertThat(movedRowCount).isLessThan(totalRowCount * 21 / 100);
        assertThat(Arrays.stream(sumLoads(finalWorkers, workerCount)).max().orElseThrow())
                .isLessThan(totalRowCount / workerCount * 104 / 100);
    }

    @Test
    void slowerWorkerGivesRowsAway() {
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT), LOAD_LIMIT).placeSubtrees(1);
        double[] weights = createWeights(WORKER_COUNT);
        weights[3] = 0.5;

        assertThat(sumLoads(placeAfter(previous, weights), WORKER_COUNT)[3])
                .isBetween(totalRowCount / WORKER_COUNT * 45 / 100, totalRowCount / WORKER_COUNT * 55 / 100);
    }

    @Test
    void sharesApproachTheSpeedsOverSomeNightsAndThenStay() {
        double[] speeds = createWeights(WORKER_COUNT);
        speeds[3] = 0.7;
        WorkerShares shares = new WorkerShares();
        int[] workers = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT), LOAD_LIMIT).placeSubtrees(1);
        long evenShare = totalRowCount / WORKER_COUNT;

        for (int night = 0; night < 21; night++) {
            workers = placeNight(workers, speeds, shares);
        }

        assertThat(sumLoads(workers, WORKER_COUNT)[3]).isBetween(evenShare * 70 / 100, evenShare * 85 / 100);
        assertThat(placeNight(workers, speeds, shares)).isEqualTo(workers);
    }

    /** In a first build, faster workers steal shards. Returning their rows would load the slower workers twice. */
    @Test
    void workersKeepTheRowsThatTheyStoleIfTheyAreStillFaster() {
        double[] speeds = IntStream.range(0, WORKER_COUNT)
                .mapToDouble(worker -> 0.85 + 0.015 * worker)
                .toArray();
        int[] previous = new SubtreePlacement(rowCounts, speeds, LOAD_LIMIT).placeSubtrees(1);

        assertThat(placeNight(previous, speeds, new WorkerShares())).isEqualTo(previous);
    }

    @Test
    void slightlySlowerWorkerKeepsItsRows() {
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT), LOAD_LIMIT).placeSubtrees(1);
        double[] weights = createWeights(WORKER_COUNT);
        weights[3] = 0.93;

        assertThat(placeAfter(previous, weights)).isEqualTo(previous);
    }

    /** Each run adds a worker to the queries of that region. */
    @Test
    void slowerWorkerGivesAwayRunsOfSubtrees() {
        int[] previous = new SubtreePlacement(rowCounts, createWeights(WORKER_COUNT), LOAD_LIMIT).placeSubtrees(1);
        double[] weights = createWeights(WORKER_COUNT);
        weights[3] = 0.5;
        Arrays.fill(weights, 10, 15, 1.2);

        int[] workers = placeAfter(previous, weights);

        assertThat(IntStream.range(1, workers.length)
                        .filter(index -> previous[index] == 3 && workers[index] != workers[index - 1]))
                .hasSizeLessThan(15);
    }

    /** The speeds vary by a quarter from night to night, and each night another four workers lose their rows for being slow. */
    @Test
    void noiseAndEmptiedWorkersMoveFewRowsInEachOfTenNights() {
        Random random = new Random(1);
        long[] counts = random.longs(35_000, 30_000, 90_000).toArray();
        List<String> names = IntStream.range(0, 400).mapToObj(Integer::toString).toList();
        WorkerShares shares = new WorkerShares();
        int[] workers = new SubtreePlacement(counts, createWeights(names.size()), LOAD_LIMIT).placeSubtrees(1);
        for (int night = 0; night < 10; night++) {
            shares.addSamples(names.stream()
                    .collect(toMap(
                            name -> name, _ -> new WorkerShares.Sample(Math.exp(random.nextGaussian() / 4), 20))));
            int firstEmptied = 40 * night;
            names.subList(firstEmptied, firstEmptied + 4).forEach(shares::markSlow);
            SubtreePlacement placement = new SubtreePlacement(
                    counts, shares.computeWeights(names, new double[names.size()], LOAD_LIMIT), LOAD_LIMIT);
            int[] previous = workers;
            IntStream.range(0, counts.length)
                    .filter(subtree -> previous[subtree] < firstEmptied || previous[subtree] >= firstEmptied + 4)
                    .forEach(subtree -> placement.addLocalRows(subtree, previous[subtree], counts[subtree] * 95 / 100));

            int[] placed = placement.placeSubtrees(1);

            assertThat(IntStream.range(0, counts.length).filter(subtree -> placed[subtree] != previous[subtree]))
                    .as("subtrees that move in night %d", night)
                    .hasSizeLessThan(counts.length * 4 / 100);
            workers = placed;
        }
    }

    @Test
    void moreWorkersThanSubtreesGetOneEach() {
        assertThat(new SubtreePlacement(new long[] {5, 5, 5}, createWeights(7), LOAD_LIMIT).placeSubtrees(1))
                .doesNotHaveDuplicates();
    }

    /** Adds a sample of 20 s at {@code speeds} to {@code shares}, and places the subtrees by the resulting weights. */
    private int[] placeNight(int[] previous, double[] speeds, WorkerShares shares) {
        List<String> names =
                IntStream.range(0, WORKER_COUNT).mapToObj(Integer::toString).toList();
        shares.addSamples(names.stream()
                .collect(toMap(name -> name, name -> new WorkerShares.Sample(speeds[Integer.parseInt(name)], 20))));
        double[] heldRowCounts =
                Arrays.stream(sumLoads(previous, WORKER_COUNT)).asDoubleStream().toArray();
        return placeAfter(previous, shares.computeWeights(names, heldRowCounts, LOAD_LIMIT));
    }

    /** Each subtree has 80% of its rows on its previous worker, and 15% on the next one. */
    private int[] placeAfter(int[] previous, double[] weights) {
        SubtreePlacement placement = new SubtreePlacement(rowCounts, weights, LOAD_LIMIT);
        for (int subtree = 0; subtree < rowCounts.length; subtree++) {
            for (int worker : List.of(previous[subtree], (previous[subtree] + 1) % WORKER_COUNT)) {
                placement.addLocalRows(subtree, worker, countLocalRows(subtree, previous[subtree], worker));
            }
        }
        return placement.placeSubtrees(1);
    }

    private long countLocalRows(int subtree, int previousWorker, int worker) {
        if (worker == previousWorker) {
            return Math.ceilDiv(rowCounts[subtree] * 80, 100);
        }
        return worker == (previousWorker + 1) % WORKER_COUNT ? rowCounts[subtree] * 15 / 100 : 0;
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
