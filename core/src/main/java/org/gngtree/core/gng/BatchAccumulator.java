package org.gngtree.core.gng;

import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingSchedule.Phase;
import org.gngtree.core.gng.TrainingSchedule.Round;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.kernel.NearestCentreFinder;

/** Computes the statistics of rows against frozen neurons. */
final class BatchAccumulator {
    /** Quantized squared distances saturate here, at about 256 typical distances, so int64 sums cannot overflow. */
    private static final double MAX_ERROR = 0x1p40;

    private final long roundKey;
    private final NeuronGraph graph;
    private final RowBlock rows;
    private final RoundStatistics statistics;
    private final NearestCentreFinder finder;
    private final float scale;
    private final boolean includeSecond;

    private BatchAccumulator(Round round, NeuronGraph graph, RowBlock rows) {
        this.roundKey = round.key();
        this.graph = graph;
        this.rows = rows;
        this.statistics = new RoundStatistics(round.key(), graph.getNeuronCount(), rows.getDimension());
        this.finder = new NearestCentreFinder(graph.toCentreSet());
        this.scale = graph.computeScale();
        this.includeSecond = round.phase() == Phase.GROWTH && graph.getNeuronCount() > 1;
    }

    /** Returns the statistics of the rows at the first {@code rowCount} of {@code rowIndexes}. */
    static RoundStatistics accumulate(Round round, NeuronGraph graph, RowBlock rows, int[] rowIndexes, int rowCount) {
        if (round.phase() == Phase.SEEDING) {
            return chooseSeeds(round, rows, rowIndexes, rowCount);
        }
        BatchAccumulator accumulator = new BatchAccumulator(round, graph, rows);
        for (int start = 0; start < rowCount; start += NearestCentreFinder.BATCH_SIZE) {
            int slotCount = Math.min(NearestCentreFinder.BATCH_SIZE, rowCount - start);
            accumulator.finder.matchRows(rows.getValues(), rowIndexes, start, slotCount, accumulator.includeSecond);
            accumulator.addResiduals(rowIndexes, start, slotCount);
            if (round.phase() == Phase.GROWTH) {
                accumulator.addErrors(rowIndexes, start, slotCount);
            }
        }
        return accumulator.statistics;
    }

    /** Adds the rows that {@link #finder} has just matched to their winners' counts and residual sums. */
    private void addResiduals(int[] rowIndexes, int start, int slotCount) {
        for (int slot = 0; slot < slotCount; slot++) {
            int winner = finder.getNearestCentre(slot);
            NeuronStatistics neuron = statistics.getNeuron(winner);
            neuron.winCount++;
            int offset = rowIndexes[start + slot] * rows.getDimension();
            Kernels.addResiduals(rows.getValues(), offset, graph.getCentre(winner), scale, neuron.residualSums);
        }
    }

    /** Adds the same rows to their winners' errors, insertion candidates, utilities and edges. */
    private void addErrors(int[] rowIndexes, int start, int slotCount) {
        double errorScale = (double) scale * scale;
        for (int slot = 0; slot < slotCount; slot++) {
            int row = rowIndexes[start + slot];
            long id = rows.getIds()[row];
            double distance = finder.getNearestDistance(slot);
            NeuronStatistics neuron = statistics.getNeuron(finder.getNearestCentre(slot));
            neuron.error += quantizeError(distance * errorScale);
            // Dividing by a uniform variate picks a row with probability about proportional to its distance.
            double priority = distance / toUniform(Hashes.combine(roundKey, id));
            neuron.offerCandidate(priority, id, rows.getValues(), row * rows.getDimension());
            if (includeSecond) {
                neuron.utility += quantizeError((finder.getSecondDistance(slot) - distance) * errorScale);
                neuron.secondNeurons |= 1 << finder.getSecondCentre(slot);
            }
        }
    }

    /** Offers each row to a random initial neuron with a random priority. */
    private static RoundStatistics chooseSeeds(Round round, RowBlock rows, int[] rowIndexes, int rowCount) {
        RoundStatistics statistics = new RoundStatistics(round.key(), round.targetNeuronCount(), rows.getDimension());
        for (int index = 0; index < rowCount; index++) {
            int row = rowIndexes[index];
            long id = rows.getIds()[row];
            long hash = Hashes.combine(round.key(), id);
            statistics
                    .getNeuron(Math.floorMod((int) hash, round.targetNeuronCount()))
                    .offerCandidate(toUniform(hash), id, rows.getValues(), row * rows.getDimension());
        }
        return statistics;
    }

    private static long quantizeError(double scaledError) {
        return (long) Math.min(scaledError, MAX_ERROR);
    }

    /** Maps the high half of {@code hash} to (0, 1]. */
    private static double toUniform(long hash) {
        return ((hash >>> 32) + 1) * 0x1p-32;
    }
}
