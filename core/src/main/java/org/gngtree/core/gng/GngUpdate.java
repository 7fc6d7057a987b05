package org.gngtree.core.gng;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.gng.TrainingSchedule.Phase;
import org.gngtree.core.gng.TrainingSchedule.Round;
import org.gngtree.core.kernel.Hashes;

/** The update step of batch growing neural gas: a pure function of the neurons and the statistics of a round. */
final class GngUpdate {
    /** The weight of a row in the mean of its winner's neighbours, relative to its weight in the winner's mean. */
    private static final double NEIGHBOUR_WEIGHT = 0.01;

    /** An edge is dropped when more rounds than this have passed since it joined a row's two nearest neurons. */
    private static final int MAX_EDGE_AGE = 1;

    /** A neuron is removed if the largest error exceeds its utility by this factor. */
    private static final long MAX_ERROR_PER_UTILITY = 256;

    /** A new neuron starts at this fraction of the way from its parent to the parent's candidate row. */
    private static final double INSERTION_FRACTION = 0.35;

    /** Moving a neuron past the mean of its rows by this factor converges in fewer rounds. */
    private static final double OVER_RELAXATION = 1.5;

    private final NeuronGraph previous;
    private final NeuronGraph graph;

    /** The statistics of the surviving neurons, by their current index in {@link #graph}. */
    private final List<NeuronStatistics> neurons;

    private GngUpdate(NeuronGraph previous, List<NeuronStatistics> statistics) {
        this.previous = previous;
        this.graph = previous.copy();
        this.neurons = new ArrayList<>(statistics);
    }

    /** Returns the neurons after {@code round}, and leaves {@code graph} unchanged. */
    static NeuronGraph apply(Round round, NeuronGraph graph, List<NeuronStatistics> statistics) {
        GngUpdate update = new GngUpdate(graph, statistics);
        switch (round.phase()) {
            case SEEDING -> update.addSeeds();
            case GROWTH, BISECTION -> {
                update.ageEdges();
                update.moveNeurons(1, true);
                update.removeNeurons();
                update.insertNeurons(round);
            }
            case REFINEMENT -> update.moveNeurons(OVER_RELAXATION, false);
            case FINAL -> update.moveNeurons(1, false);
        }
        return update.graph;
    }

    private void addSeeds() {
        for (NeuronStatistics neuron : neurons) {
            if (neuron.candidate != null && !graph.containsCentre(neuron.candidate)) {
                graph.addNeuron(neuron.candidate);
            }
        }
    }

    private void ageEdges() {
        for (int first = 0; first < neurons.size(); first++) {
            for (int second = 0; second < first; second++) {
                int usage =
                        (neurons.get(first).secondNeurons >>> second) | (neurons.get(second).secondNeurons >>> first);
                if ((usage & 1) != 0) {
                    graph.setEdgeAge(first, second, 0);
                } else if (graph.getEdgeAge(first, second) >= MAX_EDGE_AGE) {
                    graph.removeEdge(first, second);
                } else if (graph.hasEdge(first, second)) {
                    graph.setEdgeAge(first, second, graph.getEdgeAge(first, second) + 1);
                }
            }
        }
    }

    /** Moves each neuron that won a row to the weighted mean of its own rows and, optionally, its neighbours' rows. */
    private void moveNeurons(double stepFactor, boolean includeNeighbours) {
        double unit = stepFactor / previous.computeScale();
        double[][] means = new double[neurons.size()][];
        Arrays.setAll(means, neuron -> computeMean(neuron, unit));
        for (int neuron = 0; neuron < neurons.size(); neuron++) {
            double[] target = means[neuron].clone();
            double totalWeight = neurons.get(neuron).residuals.getRowCount();
            int neighbours = includeNeighbours && totalWeight > 0 ? graph.getNeighbours(neuron) : 0;
            for (; neighbours != 0; neighbours &= neighbours - 1) {
                int neighbour = Integer.numberOfTrailingZeros(neighbours);
                double weight =
                        NEIGHBOUR_WEIGHT * neurons.get(neighbour).residuals.getRowCount();
                totalWeight += weight;
                moveToward(target, means[neighbour], weight / totalWeight);
            }
            graph.setCentre(neuron, toFinite(target));
        }
    }

    /** Returns the centre plus the mean of its quantized residuals, each step of which counts as {@code unit}. */
    private double[] computeMean(int neuron, double unit) {
        float[] centre = previous.getCentre(neuron);
        ResidualSums residuals = neurons.get(neuron).residuals;
        double step = unit / Math.max(1, residuals.getRowCount());
        double[] mean = new double[centre.length];
        for (int axis = 0; axis < mean.length; axis++) {
            mean[axis] = centre[axis] + (double) residuals.getSum(axis) * step;
        }
        return mean;
    }

    private static void moveToward(double[] point, double[] target, double fraction) {
        for (int axis = 0; axis < point.length; axis++) {
            point[axis] += (target[axis] - point[axis]) * fraction;
        }
    }

    /** Rounding and over-relaxation can carry a mean of the largest floats past the float32 range. */
    private static float[] toFinite(double[] point) {
        float[] centre = new float[point.length];
        for (int axis = 0; axis < centre.length; axis++) {
            float coordinate = (float) point[axis];
            centre[axis] = Float.isInfinite(coordinate) ? Math.copySign(Float.MAX_VALUE, coordinate) : coordinate;
        }
        return centre;
    }

    /**
     * Removes isolated and low-utility neurons, but keeps two. A utility assumes that the second-nearest neurons stay, so
     * the neighbours that would inherit a removed neuron's rows are kept.
     */
    private void removeNeurons() {
        long maxError = 0;
        for (NeuronStatistics neuron : neurons) {
            maxError = Math.max(maxError, neuron.error);
        }
        int removedMask = 0;
        int keptMask = 0;
        for (int neuron = 0; neuron < neurons.size() && neurons.size() - Integer.bitCount(removedMask) > 2; neuron++) {
            NeuronStatistics statistics = neurons.get(neuron);
            boolean useless = statistics.utility < maxError / MAX_ERROR_PER_UTILITY
                    && (keptMask >>> neuron & 1) == 0
                    && (statistics.secondNeurons & removedMask) == 0;
            if (useless || graph.getNeighbours(neuron) == 0) {
                removedMask |= 1 << neuron;
                keptMask |= statistics.secondNeurons;
            }
        }
        for (int neuron = neurons.size() - 1; neuron >= 0; neuron--) {
            if ((removedMask >>> neuron & 1) != 0) {
                graph.removeNeuron(neuron);
                neurons.set(neuron, neurons.getLast());
                neurons.removeLast();
            }
        }
    }

    /** Inserts one neuron beside each of the neurons with the highest errors, joined to it by a new edge. */
    private void insertNeurons(Round round) {
        long[] scores = new long[neurons.size()];
        Arrays.setAll(
                scores,
                neuron -> round.phase() == Phase.BISECTION
                        ? addNoise(neurons.get(neuron).error, Hashes.combine(~round.key(), graph.getLineage(neuron)))
                        : neurons.get(neuron).error);
        int parentMask = 0;
        while (graph.getNeuronCount() < round.targetNeuronCount() && Integer.bitCount(parentMask) < neurons.size()) {
            int parent = findHighestScore(scores, parentMask);
            parentMask |= 1 << parent;
            NeuronStatistics statistics = neurons.get(parent);
            if (statistics.halfOffset != null) {
                bisectNeuron(parent, statistics.halfOffset);
            } else if (statistics.candidate != null) {
                insertToward(parent, statistics.candidate);
            }
        }
    }

    /**
     * Adds half a Gumbel variate to the logarithm of {@code error}. The gas equalizes errors, so without it a tiny change would reorder
     * the parents.
     */
    private static long addNoise(long error, long hash) {
        return (long) (error / Math.sqrt(-StrictMath.log(BatchAccumulator.toUniform(hash))));
    }

    private static int findHighestScore(long[] scores, int excludedMask) {
        int best = Integer.numberOfTrailingZeros(~excludedMask);
        for (int neuron = best + 1; neuron < scores.length; neuron++) {
            if ((excludedMask >>> neuron & 1) == 0 && scores[neuron] > scores[best]) {
                best = neuron;
            }
        }
        return best;
    }

    private void bisectNeuron(int parent, double[] halfOffset) {
        float[] centre = graph.getCentre(parent);
        double[] first = new double[centre.length];
        double[] second = new double[centre.length];
        for (int axis = 0; axis < centre.length; axis++) {
            first[axis] = centre[axis] - halfOffset[axis];
            second[axis] = centre[axis] + halfOffset[axis];
        }
        if (!Arrays.equals(toFinite(first), toFinite(second))) {
            graph.bisectNeuron(parent, toFinite(first), toFinite(second));
        }
    }

    private void insertToward(int parent, float[] candidate) {
        float[] centre = interpolate(graph.getCentre(parent), candidate);
        // A candidate within a few ulps of the parent leaves no value in between.
        centre = graph.containsCentre(centre) ? candidate : centre;
        if (!graph.containsCentre(centre)) {
            graph.setEdgeAge(parent, graph.addNeuron(centre), 0);
        }
    }

    private static float[] interpolate(float[] parent, float[] candidate) {
        float[] centre = new float[parent.length];
        for (int axis = 0; axis < centre.length; axis++) {
            centre[axis] = (float) (parent[axis] + ((double) candidate[axis] - parent[axis]) * INSERTION_FRACTION);
        }
        return centre;
    }
}
