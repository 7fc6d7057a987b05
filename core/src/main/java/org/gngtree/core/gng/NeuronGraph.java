package org.gngtree.core.gng;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.gngtree.core.kernel.CentreSet;

/** The neurons of a growing neural gas and the ages of their edges. Mutable; a copy shares the centres, which are not. */
final class NeuronGraph {
    private static final int CAPACITY = Splitter.MAX_CHILD_COUNT;
    private static final byte NO_EDGE = -1;

    /** The typical distance between neurons is quantized to about 2^12, a sixteenth of {@link Kernels#MAX_RESIDUAL}. */
    private static final int TYPICAL_DISTANCE_EXPONENT = 12;

    private final int dimension;
    private final List<float[]> centres;
    private final byte[] edgeAges;

    /** The path of bisections that led to each neuron: a one, followed by a bit per bisection. */
    private final int[] lineages;

    private int defaultDistanceExponent;

    NeuronGraph(int dimension) {
        this(dimension, new ArrayList<>(), new byte[CAPACITY * CAPACITY], new int[CAPACITY]);
        Arrays.fill(edgeAges, NO_EDGE);
        Arrays.fill(lineages, 1);
    }

    private NeuronGraph(int dimension, List<float[]> centres, byte[] edgeAges, int[] lineages) {
        this.dimension = dimension;
        this.centres = centres;
        this.edgeAges = edgeAges;
        this.lineages = lineages;
    }

    NeuronGraph copy() {
        NeuronGraph copy = new NeuronGraph(dimension, new ArrayList<>(centres), edgeAges.clone(), lineages.clone());
        copy.defaultDistanceExponent = defaultDistanceExponent;
        return copy;
    }

    /** Sets the binary exponent that {@link #computeScale} assumes for the distance between equal neurons, and so for a single one. */
    void setDefaultDistanceExponent(int exponent) {
        defaultDistanceExponent = exponent;
    }

    int getLineage(int neuron) {
        return lineages[neuron];
    }

    /** Replaces a neuron by two that an edge joins. The first keeps its index and its edges. */
    void bisectNeuron(int neuron, float[] firstCentre, float[] secondCentre) {
        setCentre(neuron, firstCentre);
        int added = addNeuron(secondCentre);
        setEdgeAge(neuron, added, 0);
        lineages[added] = 2 * lineages[neuron] + 1;
        lineages[neuron] *= 2;
    }

    int getDimension() {
        return dimension;
    }

    int getNeuronCount() {
        return centres.size();
    }

    float[] getCentre(int neuron) {
        return centres.get(neuron);
    }

    void setCentre(int neuron, float[] centre) {
        centres.set(neuron, centre);
    }

    boolean containsCentre(float[] centre) {
        for (float[] existing : centres) {
            if (Arrays.equals(existing, centre)) {
                return true;
            }
        }
        return false;
    }

    /** Appends a neuron without edges and returns its index. */
    int addNeuron(float[] centre) {
        centres.add(centre);
        return centres.size() - 1;
    }

    /** Removes a neuron and its edges. The last neuron takes its index. */
    void removeNeuron(int neuron) {
        int last = centres.size() - 1;
        centres.set(neuron, centres.get(last));
        centres.removeLast();
        lineages[neuron] = lineages[last];
        for (int other = 0; other < last; other++) {
            setEdgeAge(neuron, other, other == neuron ? NO_EDGE : getEdgeAge(last, other));
            removeEdge(last, other);
        }
    }

    boolean hasEdge(int first, int second) {
        return getEdgeAge(first, second) != NO_EDGE;
    }

    /** Returns a mask whose bit i is set if an edge joins {@code neuron} and neuron i. */
    int getNeighbours(int neuron) {
        int neighbours = 0;
        for (int other = 0; other < centres.size(); other++) {
            neighbours |= hasEdge(neuron, other) ? 1 << other : 0;
        }
        return neighbours;
    }

    int getEdgeAge(int first, int second) {
        return edgeAges[first * CAPACITY + second];
    }

    /** Creates the edge if it does not exist. */
    void setEdgeAge(int first, int second, int age) {
        edgeAges[first * CAPACITY + second] = (byte) age;
        edgeAges[second * CAPACITY + first] = (byte) age;
    }

    void removeEdge(int first, int second) {
        setEdgeAge(first, second, NO_EDGE);
    }

    /**
     * Returns the power of two by which residuals are multiplied before rounding. It derives from the median distance
     * between consecutive neurons, which one outlying neuron does not change.
     */
    float computeScale() {
        int[] exponents = new int[centres.size()];
        for (int neuron = 0; neuron < exponents.length; neuron++) {
            float[] first = centres.get(neuron);
            float[] second = centres.get((neuron + 1) % exponents.length);
            double squaredDistance = 0;
            for (int axis = 0; axis < dimension; axis++) {
                double difference = (double) first[axis] - second[axis];
                squaredDistance += difference * difference;
            }
            exponents[neuron] = squaredDistance == 0 ? defaultDistanceExponent : Math.getExponent(squaredDistance) / 2;
        }
        Arrays.sort(exponents);
        int exponent = TYPICAL_DISTANCE_EXPONENT - exponents[(exponents.length - 1) / 2];
        return Math.scalb(1f, Math.clamp(exponent, Float.MIN_EXPONENT, Float.MAX_EXPONENT));
    }

    float[] toRowMajor() {
        return toRowMajor(IntUnaryOperator.identity());
    }

    /** Orders the neurons as the leaves of their tree of bisections, so that the order of the insertions has no effect. */
    float[] toRowMajorByLineage() {
        List<Integer> order = IntStream.range(0, centres.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        neuron -> lineages[neuron] << Integer.numberOfLeadingZeros(lineages[neuron])))
                .toList();
        return toRowMajor(order::get);
    }

    private float[] toRowMajor(IntUnaryOperator order) {
        float[] values = new float[centres.size() * dimension];
        for (int neuron = 0; neuron < centres.size(); neuron++) {
            System.arraycopy(centres.get(order.applyAsInt(neuron)), 0, values, neuron * dimension, dimension);
        }
        return values;
    }

    CentreSet toCentreSet() {
        return new CentreSet(toRowMajor(), dimension);
    }
}
