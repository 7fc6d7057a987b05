package org.gngtree.core.gng;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;

/**
 * The statistics of some of the rows of one round's batch. Merging the statistics of disjoint sets of rows, in any order,
 * gives exactly those of their union. Immutable outside this package.
 */
public final class RoundStatistics {
    private static final int VERSION_INITIAL = 1;

    private final long roundKey;
    private final int dimension;
    private final NeuronStatistics[] neurons;

    RoundStatistics(long roundKey, int neuronCount, int dimension) {
        this.roundKey = roundKey;
        this.dimension = dimension;
        this.neurons = new NeuronStatistics[neuronCount];
        Arrays.setAll(neurons, neuron -> new NeuronStatistics(dimension));
    }

    /** Returns the combined statistics. Both operands must come from the same round of the same tree node. */
    public RoundStatistics merge(RoundStatistics other) {
        other.checkRound(roundKey);
        RoundStatistics merged = new RoundStatistics(roundKey, neurons.length, dimension);
        for (int neuron = 0; neuron < neurons.length; neuron++) {
            merged.neurons[neuron].add(neurons[neuron]);
            merged.neurons[neuron].add(other.neurons[neuron]);
        }
        return merged;
    }

    void checkRound(long expectedRoundKey) {
        if (roundKey != expectedRoundKey) {
            throw new IllegalArgumentException(
                    "statistics belong to the round with key " + roundKey + ", expected key " + expectedRoundKey);
        }
    }

    int getNeuronCount() {
        return neurons.length;
    }

    NeuronStatistics getNeuron(int neuron) {
        return neurons[neuron];
    }

    /** Encodes uint8 version, int64 round key, int32 neuron count, int32 dimension and each neuron's statistics. */
    public byte[] toBytes() {
        int neuronsSize = Arrays.stream(neurons)
                .mapToInt(NeuronStatistics::getSerializedSize)
                .sum();
        return Buffers.encodeVersioned(VERSION_INITIAL, Long.BYTES + 2 * Integer.BYTES + neuronsSize, buffer -> {
            buffer.putLong(roundKey).putInt(neurons.length).putInt(dimension);
            for (NeuronStatistics neuron : neurons) {
                neuron.writeTo(buffer);
            }
        });
    }

    public static RoundStatistics fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "round statistics", VERSION_INITIAL);
        RoundStatistics statistics = new RoundStatistics(buffer.getLong(), buffer.getInt(), buffer.getInt());
        Arrays.setAll(statistics.neurons, neuron -> NeuronStatistics.readFrom(buffer, statistics.dimension));
        return statistics;
    }
}
