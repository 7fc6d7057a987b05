package org.gngtree.core.gng;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one neuron collected in one round. Sums are integers and the candidate is a maximum under a total order, so the order of the
 * rows does not matter.
 */
final class NeuronStatistics {
    /** Row minus neuron, over the rows to which this neuron was nearest. */
    final ResidualSums residuals;
    /** The quantized squared distances of those rows. */
    long error;
    /** How much the error would grow if those rows went to their second-nearest neurons. */
    long utility;
    /** Bit i is set if neuron i was second-nearest to one of those rows. */
    int secondNeurons;
    /** The offered row with the highest priority, toward which a neuron is inserted; null if none was offered. */
    float @Nullable [] candidate;
    /** See {@link CellCuts#computeHalfOffset}. */
    double @Nullable [] halfOffset;

    private final int dimension;
    private double candidatePriority;
    private long candidateId;

    NeuronStatistics(int dimension) {
        this.dimension = dimension;
        residuals = new ResidualSums(dimension);
    }

    /** Offers the row at {@code values[offset]} as the candidate. A priority of zero never wins; ties go to the lower id. */
    void offerCandidate(double priority, long id, float[] values, int offset) {
        if (priority > candidatePriority || (priority == candidatePriority && candidate != null && id < candidateId)) {
            candidatePriority = priority;
            candidateId = id;
            candidate = Arrays.copyOfRange(values, offset, offset + dimension);
        }
    }
}
