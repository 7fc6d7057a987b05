package org.gngtree.core.gng;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.gng.TrainingSchedule.Round;

/** The update step of batch growing neural gas: a pure function of the neurons and the merged statistics of a round. */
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
    private final List<NeuronStatistics> neurons = new ArrayList<>();

    private GngUpdate(NeuronGraph previous, RoundStatistics statistics) {
        this.previous = previous;
        this.graph = previous.copy();
        for (int neuron = 0; neuron < statistics.getNeuronCount(); neuron++) {
            neurons.add(statistics.getNeuron(neuron));
        }
    }

    /** Returns the neurons after {@code round}, and leaves {@code graph} unchanged. */
    static NeuronGraph apply(Round round, NeuronGraph graph, RoundStatistics statistics) {
        GngUpdate update = new GngUpdate(graph, statistics);
        switch (round.phase()) {
            case SEEDING -> update.addSeeds();
            case GROWTH -> {
                update.ageEdges();
                update.moveNeurons(1, true);
                update.removeNeurons();
                update.insertNeurons(round.targetNeuronCount());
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
            double totalWeight = neurons.get(neuron).winCount;
            int neighbours = includeNeighbours && totalWeight > 0 ? graph.getNeighbours(neuron) : 0;
            for (; neighbours != 0; neighbours &= neighbours - 1) {
                int neighbour = Integer.numberOfTrailingZeros(neighbours);
                double weight = NEIGHBOUR_WEIGHT * neurons.get(neighbour).winCount;
                totalWeight += weight;
                moveToward(target, means[neighbour], weight / totalWeight);
            }
            graph.setCentre(neuron, toFinite(target));
        }
    }

    /** Returns the centre plus the mean of its quantized residuals, each step of which counts as {@code unit}. */
    private double[] computeMean(int neuron, double unit) {
        float[] centre = previous.getCentre(neuron);
        int[] residualSums = neurons.get(neuron).residualSums;
        double step = unit / Math.max(1, neurons.get(neuron).winCount);
        double[] mean = new double[centre.length];
        for (int axis = 0; axis < mean.length; axis++) {
            mean[axis] = centre[axis] + residualSums[axis] * step;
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
    private void insertNeurons(int targetNeuronCount) {
        int parentMask = 0;
        while (graph.getNeuronCount() < targetNeuronCount && Integer.bitCount(parentMask) < neurons.size()) {
            int parent = findHighestError(parentMask);
            parentMask |= 1 << parent;
            float[] candidate = neurons.get(parent).candidate;
            if (candidate != null) {
                float[] centre = interpolate(graph.getCentre(parent), candidate);
                // A candidate within a few ulps of the parent leaves no value in between.
                centre = graph.containsCentre(centre) ? candidate : centre;
                if (!graph.containsCentre(centre)) {
                    graph.setEdgeAge(parent, graph.addNeuron(centre), 0);
                }
            }
        }
    }

    private int findHighestError(int excludedMask) {
        int best = Integer.numberOfTrailingZeros(~excludedMask);
        for (int neuron = best + 1; neuron < neurons.size(); neuron++) {
            if ((excludedMask >>> neuron & 1) == 0 && neurons.get(neuron).error > neurons.get(best).error) {
                best = neuron;
            }
        }
        return best;
    }

    private static float[] interpolate(float[] parent, float[] candidate) {
        float[] centre = new float[parent.length];
        for (int axis = 0; axis < centre.length; axis++) {
            centre[axis] = (float) (parent[axis] + ((double) candidate[axis] - parent[axis]) * INSERTION_FRACTION);
        }
        return centre;
    }
}
