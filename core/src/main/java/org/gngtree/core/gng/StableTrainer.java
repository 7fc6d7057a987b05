package org.gngtree.core.gng;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingSchedule.Phase;
import org.gngtree.core.gng.TrainingSchedule.Round;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.kernel.NearestCentreFinder;
import org.jspecify.annotations.Nullable;

/**
 * Trains a large tree node so that a small change of its rows rarely changes the result much, which keeps most rows on their worker
 * from one build to the next. Every round sees the same part of the {@link HashSample}, and the gas grows from one neuron by {@link
 * Phase#BISECTION}, so no single row matters. It needs no row count. See journal/stable-training.md.
 */
public final class StableTrainer {
    private static final int DOUBLING_NEURON_COUNT = 8;
    /** With fewer, the centres fit the sample better than the node. */
    private static final int MIN_ROWS_PER_NEURON = 32;

    private final RowBlock rows;
    private final int[] batch;
    private final long key;
    private NeuronGraph graph;

    private StableTrainer(RowBlock rows, int[] batch, long key) {
        this.rows = rows;
        this.batch = batch;
        this.key = key;
        this.graph = new NeuronGraph(rows.getDimension());
    }

    /**
     * Returns the splitter of a node at {@code depth}, or null if the node is not trained stably: it is too deep, has too few sampled
     * rows, or they could not be separated.
     *
     * @param sampledRows the indexes in {@code rows}, in any order, of the node's sampled rows. Those above some rank may be omitted
     *     if {@link HashSample#getMaxRowCount} remain
     */
    public static @Nullable Splitter train(TreeParameters parameters, int depth, RowBlock rows, int[] sampledRows) {
        HashSample sample = new HashSample(parameters, rows.getDimension());
        if (sampledRows.length < sample.getMinRowCount() || depth >= NodeSpec.MAX_TRAINED_DEPTH) {
            return null;
        }
        int[] batch = sample.selectLowestRanks(rows.getIds(), sampledRows);
        // A key of the path would retrain a whole branch when a sibling appears and shifts its child index.
        long key = Hashes.combine(Hashes.combine(parameters.seed(), -2), depth);
        return new StableTrainer(rows, batch, key)
                .growGas(Math.min(
                        batch.length / MIN_ROWS_PER_NEURON,
                        parameters.getTargetChildCount(batch.length * sample.getRowsPerSampledRow())));
    }

    private @Nullable Splitter growGas(int finalCount) {
        runRound(Phase.SEEDING, 1);
        graph.setDefaultDistanceExponent(findMedianDistanceExponent());
        // At the mean, the neuron no longer depends on the seed row.
        runRound(Phase.FINAL, 1);
        for (int count = 1; count < finalCount; ) {
            count = Math.min(finalCount, count + (count < DOUBLING_NEURON_COUNT ? count : Math.ceilDiv(count, 2)));
            runRound(Phase.BISECTION, count);
        }
        // Each further round would amplify a small change of the rows.
        runRound(Phase.FINAL, finalCount);
        Splitter splitter = Splitter.ofCentres(graph.toRowMajorByLineage(), rows.getDimension());
        return separatesRows(splitter) ? splitter : null;
    }

    private void runRound(Phase phase, int targetNeuronCount) {
        BatchAccumulator accumulator = new BatchAccumulator(new Round(phase, targetNeuronCount, key, 0, 0), graph);
        accumulator.addRows(rows, batch);
        graph = accumulator.updateGraph();
    }

    /** Returns the binary exponent of the median distance from the only neuron to the rows that differ from it. */
    private int findMedianDistanceExponent() {
        NearestCentreFinder finder = new NearestCentreFinder(graph.toCentreSet());
        int[] exponents = new int[batch.length];
        int count = 0;
        for (int start = 0; start < batch.length; start += NearestCentreFinder.BATCH_SIZE) {
            int slotCount = Math.min(NearestCentreFinder.BATCH_SIZE, batch.length - start);
            finder.matchRows(rows.getValues(), batch, start, slotCount, false);
            for (int slot = 0; slot < slotCount; slot++) {
                if (finder.getNearestDistance(slot) > 0) {
                    exponents[count++] = Math.getExponent(finder.getNearestDistance(slot)) / 2;
                }
            }
        }
        Arrays.sort(exponents, 0, count);
        return exponents[count / 2];
    }

    /** If so, no child has all rows of the node, which is then known without counting them. */
    private boolean separatesRows(Splitter splitter) {
        int[] childIndexes = new int[batch.length];
        for (int start = 0; start < batch.length; start += NearestCentreFinder.BATCH_SIZE) {
            int end = Math.min(batch.length, start + NearestCentreFinder.BATCH_SIZE);
            splitter.assignRows(rows, batch, start, end, childIndexes);
            if (Arrays.stream(childIndexes, start, end).anyMatch(child -> child != childIndexes[0])) {
                return true;
            }
        }
        return false;
    }
}
