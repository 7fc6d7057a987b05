package org.gngtree.core.gng;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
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

    NeuronGraph(int dimension) {
        this(dimension, new ArrayList<>(), new byte[CAPACITY * CAPACITY]);
        Arrays.fill(edgeAges, NO_EDGE);
    }

    private NeuronGraph(int dimension, List<float[]> centres, byte[] edgeAges) {
        this.dimension = dimension;
        this.centres = centres;
        this.edgeAges = edgeAges;
    }

    NeuronGraph copy() {
        return new NeuronGraph(dimension, new ArrayList<>(centres), edgeAges.clone());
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
            exponents[neuron] = squaredDistance == 0 ? 0 : Math.getExponent(squaredDistance) / 2;
        }
        Arrays.sort(exponents);
        int exponent = TYPICAL_DISTANCE_EXPONENT - exponents[(exponents.length - 1) / 2];
        return Math.scalb(1f, Math.clamp(exponent, Float.MIN_EXPONENT, Float.MAX_EXPONENT));
    }

    float[] toRowMajor() {
        float[] values = new float[centres.size() * dimension];
        for (int neuron = 0; neuron < centres.size(); neuron++) {
            System.arraycopy(centres.get(neuron), 0, values, neuron * dimension, dimension);
        }
        return values;
    }

    CentreSet toCentreSet() {
        return new CentreSet(toRowMajor(), dimension);
    }

    int getSerializedSize() {
        return 2 * Integer.BYTES + centres.size() * (dimension * Float.BYTES + centres.size());
    }

    /** Writes int32 dimension and int32 neuron count, then per neuron the float32 centre and an int8 age per neuron. */
    void writeTo(ByteBuffer buffer) {
        buffer.putInt(dimension).putInt(centres.size());
        for (int neuron = 0; neuron < centres.size(); neuron++) {
            Buffers.putFloats(buffer, centres.get(neuron));
            buffer.put(edgeAges, neuron * CAPACITY, centres.size());
        }
    }

    static NeuronGraph readFrom(ByteBuffer buffer) {
        NeuronGraph graph = new NeuronGraph(buffer.getInt());
        int neuronCount = buffer.getInt();
        for (int neuron = 0; neuron < neuronCount; neuron++) {
            graph.addNeuron(Buffers.getFloats(buffer, graph.dimension));
            buffer.get(graph.edgeAges, neuron * CAPACITY, neuronCount);
        }
        return graph;
    }
}
