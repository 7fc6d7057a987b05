package org.gngtree.core.gng;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;

/** Textbook k-means and online growing neural gas in float64, as quality references. Both return row-major centres. */
final class ReferenceQuantizers {
    private static final double WINNER_STEP = 0.05;
    private static final double NEIGHBOUR_STEP = 0.0006;
    private static final int MAX_EDGE_AGE = 200;
    private static final double ERROR_DECAY = 0.995;

    private ReferenceQuantizers() {}

    /** Runs Lloyd's algorithm on all rows, from randomly chosen rows. */
    static float[] trainKMeans(RowBlock rows, int centreCount, int iterationCount, SplittableRandom random) {
        List<double[]> centres = new ArrayList<>();
        random.ints(0, rows.getRowCount()).distinct().limit(centreCount).forEach(row -> centres.add(getRow(rows, row)));
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            List<double[]> frozen = centres.stream().map(double[]::clone).toList();
            int[] counts = new int[centreCount];
            for (int row = 0; row < rows.getRowCount(); row++) {
                double[] point = getRow(rows, row);
                int nearest = findNearest(frozen, point, -1);
                moveToward(centres.get(nearest), point, 1.0 / ++counts[nearest]);
            }
        }
        return flatten(centres);
    }

    /** Presents one random row per step, and inserts neurons at equal intervals during the first half of the steps. */
    static float[] trainOnlineGng(RowBlock rows, int neuronCount, int stepCount, SplittableRandom random) {
        List<Neuron> neurons = new ArrayList<>();
        random.ints(2, 0, rows.getRowCount()).forEach(row -> neurons.add(new Neuron(getRow(rows, row))));
        for (int step = 1; step <= stepCount; step++) {
            adaptNeurons(neurons, getRow(rows, random.nextInt(rows.getRowCount())));
            neurons.removeIf(neuron -> neuron.edgeAges.isEmpty());
            if (step % (stepCount / 2 / neuronCount) == 0 && neurons.size() < neuronCount) {
                insertNeuron(neurons);
            }
            neurons.forEach(neuron -> neuron.error *= ERROR_DECAY);
        }
        return flatten(getCentres(neurons));
    }

    private static void adaptNeurons(List<Neuron> neurons, double[] point) {
        List<double[]> centres = getCentres(neurons);
        int nearest = findNearest(centres, point, -1);
        Neuron winner = neurons.get(nearest);
        Neuron second = neurons.get(findNearest(centres, point, nearest));
        winner.error += computeDistance(winner.centre, point);
        moveToward(winner.centre, point, WINNER_STEP);
        for (Neuron neighbour : List.copyOf(winner.edgeAges.keySet())) {
            moveToward(neighbour.centre, point, NEIGHBOUR_STEP);
            winner.setEdgeAge(neighbour, winner.edgeAges.get(neighbour) + 1);
        }
        winner.setEdgeAge(second, 0);
    }

    private static void insertNeuron(List<Neuron> neurons) {
        Comparator<Neuron> byError = Comparator.comparingDouble(neuron -> neuron.error);
        Neuron worst = Collections.max(neurons, byError);
        Neuron neighbour = Collections.max(worst.edgeAges.keySet(), byError);
        Neuron inserted = new Neuron(worst.centre.clone());
        moveToward(inserted.centre, neighbour.centre, 0.5);
        worst.setEdgeAge(neighbour, MAX_EDGE_AGE + 1);
        inserted.setEdgeAge(worst, 0);
        inserted.setEdgeAge(neighbour, 0);
        worst.error /= 2;
        neighbour.error /= 2;
        inserted.error = worst.error;
        neurons.add(inserted);
    }

    static double[] getRow(RowBlock rows, int row) {
        double[] point = new double[rows.getDimension()];
        Arrays.setAll(point, axis -> rows.getValues()[row * point.length + axis]);
        return point;
    }

    static double computeDistance(double[] first, double[] second) {
        double sum = 0;
        for (int axis = 0; axis < first.length; axis++) {
            sum += (first[axis] - second[axis]) * (first[axis] - second[axis]);
        }
        return sum;
    }

    static int findNearest(List<double[]> centres, double[] point, int excludedIndex) {
        int nearest = -1;
        double nearestDistance = Double.POSITIVE_INFINITY;
        for (int index = 0; index < centres.size(); index++) {
            double distance = computeDistance(centres.get(index), point);
            if (index != excludedIndex && distance < nearestDistance) {
                nearest = index;
                nearestDistance = distance;
            }
        }
        return nearest;
    }

    private static void moveToward(double[] centre, double[] point, double fraction) {
        for (int axis = 0; axis < centre.length; axis++) {
            centre[axis] += fraction * (point[axis] - centre[axis]);
        }
    }

    private static List<double[]> getCentres(List<Neuron> neurons) {
        return neurons.stream().map(neuron -> neuron.centre).toList();
    }

    private static float[] flatten(List<double[]> centres) {
        int dimension = centres.getFirst().length;
        float[] values = new float[centres.size() * dimension];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) centres.get(index / dimension)[index % dimension];
        }
        return values;
    }

    private static final class Neuron {
        final double[] centre;
        final Map<Neuron, Integer> edgeAges = new LinkedHashMap<>();
        double error;

        Neuron(double[] centre) {
            this.centre = centre;
        }

        /** Removes the edge if {@code age} exceeds the maximum. */
        void setEdgeAge(Neuron other, int age) {
            edgeAges.compute(other, (_, _) -> age > MAX_EDGE_AGE ? null : age);
            other.edgeAges.compute(this, (_, _) -> age > MAX_EDGE_AGE ? null : age);
        }
    }
}
