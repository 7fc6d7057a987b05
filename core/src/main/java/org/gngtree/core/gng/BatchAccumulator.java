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

    private BatchAccumulator() {}

    /** Returns the statistics of the rows at the first {@code rowCount} of {@code rowIndexes}. */
    static RoundStatistics accumulate(Round round, NeuronGraph graph, RowBlock rows, int[] rowIndexes, int rowCount) {
        if (round.phase() == Phase.SEEDING) {
            return chooseSeeds(round, rows, rowIndexes, rowCount);
        }
        int dimension = rows.getDimension();
        float[] values = rows.getValues();
        RoundStatistics statistics = new RoundStatistics(round.key(), graph.getNeuronCount(), dimension);
        NearestCentreFinder finder = new NearestCentreFinder(graph.toCentreSet());
        float scale = graph.computeScale();
        double errorScale = (double) scale * scale;
        boolean growing = round.phase() == Phase.GROWTH;
        boolean includeSecond = growing && graph.getNeuronCount() > 1;
        for (int start = 0; start < rowCount; start += NearestCentreFinder.GROUP_SIZE) {
            int groupSize = Math.min(NearestCentreFinder.GROUP_SIZE, rowCount - start);
            finder.matchRows(values, rowIndexes, start, groupSize, includeSecond);
            for (int slot = 0; slot < groupSize; slot++) {
                int row = rowIndexes[start + slot];
                int winner = finder.getNearestCentre(slot);
                double distance = finder.getNearestDistance(slot);
                NeuronStatistics neuron = statistics.getNeuron(winner);
                neuron.winCount++;
                Kernels.addResiduals(values, row * dimension, graph.getCentre(winner), scale, neuron.residualSums);
                if (growing) {
                    long id = rows.getIds()[row];
                    neuron.error += quantizeError(distance * errorScale);
                    // Dividing by a uniform variate picks a row with probability about proportional to its distance.
                    double priority = distance / toUniform(Hashes.combine(round.key(), id));
                    neuron.offerCandidate(priority, id, values, row * dimension);
                }
                if (includeSecond) {
                    neuron.utility += quantizeError((finder.getSecondDistance(slot) - distance) * errorScale);
                    neuron.secondNeurons |= 1 << finder.getSecondCentre(slot);
                }
            }
        }
        return statistics;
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
