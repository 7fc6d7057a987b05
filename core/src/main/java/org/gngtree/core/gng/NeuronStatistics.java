package org.gngtree.core.gng;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.jspecify.annotations.Nullable;

/**
 * What one neuron collected in one round. Sums are integers and the candidate is a maximum under a total order, so
 * merging is exact, associative and commutative.
 */
final class NeuronStatistics {
    /** The number of rows to which this neuron was nearest. */
    int winCount;

    /** The quantized squared distances of those rows. */
    long error;

    /** How much the error would grow if those rows went to their second-nearest neurons. */
    long utility;

    /** Bit i is set if neuron i was second-nearest to one of those rows. */
    int secondNeurons;

    /** The quantized sums of row minus neuron. */
    final int[] residualSums;

    /** The offered row with the highest priority, toward which a neuron is inserted; null if none was offered. */
    float @Nullable [] candidate;

    private double candidatePriority;
    private long candidateId;

    NeuronStatistics(int dimension) {
        residualSums = new int[dimension];
    }

    /** Offers the row at {@code values[offset]} as the candidate. A priority of zero never wins; ties go to the lower id. */
    void offerCandidate(double priority, long id, float[] values, int offset) {
        if (priority > candidatePriority || (priority == candidatePriority && candidate != null && id < candidateId)) {
            candidatePriority = priority;
            candidateId = id;
            candidate = Arrays.copyOfRange(values, offset, offset + residualSums.length);
        }
    }

    void add(NeuronStatistics other) {
        winCount += other.winCount;
        error += other.error;
        utility += other.utility;
        secondNeurons |= other.secondNeurons;
        for (int axis = 0; axis < residualSums.length; axis++) {
            residualSums[axis] += other.residualSums[axis];
        }
        if (other.candidate != null) {
            offerCandidate(other.candidatePriority, other.candidateId, other.candidate, 0);
        }
    }

    int getSerializedSize() {
        int sumsSize = winCount == 0 ? 0 : 2 * Long.BYTES + (1 + residualSums.length) * Integer.BYTES;
        int candidateSize = candidate == null ? 0 : Double.BYTES + Long.BYTES + candidate.length * Float.BYTES;
        return Integer.BYTES + sumsSize + 1 + candidateSize;
    }

    /**
     * Writes int32 win count; unless that is zero, int64 error, int64 utility, int32 second neurons and the int32 residual
     * sums; uint8 candidate flag; if that is set, float64 priority, int64 id and the float32 row.
     */
    void writeTo(ByteBuffer buffer) {
        buffer.putInt(winCount);
        if (winCount != 0) {
            buffer.putLong(error).putLong(utility).putInt(secondNeurons);
            for (int sum : residualSums) {
                buffer.putInt(sum);
            }
        }
        buffer.put((byte) (candidate == null ? 0 : 1));
        if (candidate != null) {
            buffer.putDouble(candidatePriority).putLong(candidateId);
            Buffers.putFloats(buffer, candidate);
        }
    }

    static NeuronStatistics readFrom(ByteBuffer buffer, int dimension) {
        NeuronStatistics statistics = new NeuronStatistics(dimension);
        statistics.winCount = buffer.getInt();
        if (statistics.winCount != 0) {
            statistics.error = buffer.getLong();
            statistics.utility = buffer.getLong();
            statistics.secondNeurons = buffer.getInt();
            Arrays.setAll(statistics.residualSums, axis -> buffer.getInt());
        }
        if (buffer.get() != 0) {
            statistics.candidatePriority = buffer.getDouble();
            statistics.candidateId = buffer.getLong();
            statistics.candidate = Buffers.getFloats(buffer, dimension);
        }
        return statistics;
    }
}
