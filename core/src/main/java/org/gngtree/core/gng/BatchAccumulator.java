package org.gngtree.core.gng;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingSchedule.Phase;
import org.gngtree.core.gng.TrainingSchedule.Round;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.kernel.NearestCentreFinder;
import org.jspecify.annotations.Nullable;

/** One round of training: it collects the statistics of a batch against frozen neurons, in any order, and then updates them. */
final class BatchAccumulator {
    /** Quantized squared distances saturate here, at about 256 typical distances, so int64 sums cannot overflow. */
    private static final double MAX_ERROR = 0x1p40;

    private final Round round;
    private final NeuronGraph graph;
    private final NeuronStatistics[] neurons;
    /** Null while seeding. */
    private final @Nullable NearestCentreFinder finder;

    private final @Nullable CellCuts cuts;
    private final float scale;
    private final boolean includeSecond;

    BatchAccumulator(Round round, NeuronGraph graph) {
        boolean isSeeding = round.phase() == Phase.SEEDING;
        this.round = round;
        this.graph = graph;
        this.neurons = new NeuronStatistics[isSeeding ? round.targetNeuronCount() : graph.getNeuronCount()];
        Arrays.setAll(neurons, _ -> new NeuronStatistics(graph.getDimension()));
        this.finder = isSeeding ? null : new NearestCentreFinder(graph.toCentreSet());
        this.cuts = round.phase() == Phase.BISECTION ? new CellCuts(round.key(), graph) : null;
        this.scale = isSeeding ? 0 : graph.computeScale();
        this.includeSecond = round.phase().insertsNeurons() && graph.getNeuronCount() > 1;
    }

    void addRows(RowBlock rows, int[] rowIndexes) {
        if (finder == null) {
            offerSeeds(rows, rowIndexes);
            return;
        }
        for (int start = 0; start < rowIndexes.length; start += NearestCentreFinder.BATCH_SIZE) {
            int slotCount = Math.min(NearestCentreFinder.BATCH_SIZE, rowIndexes.length - start);
            finder.matchRows(rows.getValues(), rowIndexes, start, slotCount, includeSecond);
            addResiduals(finder, rows, rowIndexes, start, slotCount);
            if (round.phase().insertsNeurons()) {
                addErrors(finder, rows, rowIndexes, start, slotCount);
            }
        }
    }

    /** Ends the round. Returns the neurons after it, and leaves the frozen ones unchanged. */
    NeuronGraph updateGraph() {
        for (int neuron = 0; cuts != null && neuron < neurons.length; neuron++) {
            neurons[neuron].residuals.mergeSums(cuts.getUpperHalf(neuron));
            neurons[neuron].halfOffset = cuts.computeHalfOffset(neuron, neurons[neuron].residuals);
        }
        return GngUpdate.apply(round, graph, Arrays.asList(neurons));
    }

    /** Adds the rows that {@code matches} has just matched to their winners' residual sums, or to those of an upper half. */
    private void addResiduals(NearestCentreFinder matches, RowBlock rows, int[] rowIndexes, int start, int slotCount) {
        for (int slot = 0; slot < slotCount; slot++) {
            int winner = matches.getNearestCentre(slot);
            int offset = rowIndexes[start + slot] * rows.getDimension();
            ResidualSums sums = neurons[winner].residuals;
            sums = cuts == null ? sums : cuts.selectHalf(winner, rows.getValues(), offset, sums);
            sums.addRow(rows.getValues(), offset, graph.getCentre(winner), scale);
        }
    }

    /** Adds the same rows to their winners' errors, insertion candidates, utilities and edges. */
    private void addErrors(NearestCentreFinder matches, RowBlock rows, int[] rowIndexes, int start, int slotCount) {
        double errorScale = (double) scale * scale;
        for (int slot = 0; slot < slotCount; slot++) {
            int row = rowIndexes[start + slot];
            double distance = matches.getNearestDistance(slot);
            NeuronStatistics neuron = neurons[matches.getNearestCentre(slot)];
            neuron.error += quantizeError(distance * errorScale);
            if (cuts == null) {
                // Dividing by a uniform variate picks a row with probability about proportional to its distance.
                double priority = distance / toUniform(Hashes.combine(round.key(), rows.getId(row)));
                neuron.offerCandidate(priority, rows.getId(row), rows.getValues(), row * rows.getDimension());
            }
            if (includeSecond) {
                neuron.utility += quantizeError((matches.getSecondDistance(slot) - distance) * errorScale);
                neuron.secondNeurons |= 1 << matches.getSecondCentre(slot);
            }
        }
    }

    /** Offers each row to a random initial neuron with a random priority. */
    private void offerSeeds(RowBlock rows, int[] rowIndexes) {
        for (int row : rowIndexes) {
            long hash = Hashes.combine(round.key(), rows.getId(row));
            neurons[Math.floorMod((int) hash, neurons.length)].offerCandidate(
                    toUniform(hash), rows.getId(row), rows.getValues(), row * rows.getDimension());
        }
    }

    private static long quantizeError(double scaledError) {
        return (long) Math.min(scaledError, MAX_ERROR);
    }

    /** Maps the high half of {@code hash} to (0, 1]. */
    static double toUniform(long hash) {
        return ((hash >>> 32) + 1) * 0x1p-32;
    }
}
