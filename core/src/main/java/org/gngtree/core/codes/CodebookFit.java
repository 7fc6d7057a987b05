package org.gngtree.core.codes;

import java.util.Arrays;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;

/** Decides whether a codebook of an earlier version prunes about as well as one that was just trained. The same on every machine. */
public final class CodebookFit {
    private static final double MAX_ERROR_RATIO = 1.15;
    private static final double MIN_VARIANCE_RATIO = 0.93;

    private final RowBlock sample;
    private final double maxError;
    private final double minVariance;

    /** {@code sample} has rows of one subtree, and {@code trained} is the codebook that it would get. */
    public CodebookFit(Codebook trained, RowBlock sample) {
        this.sample = sample;
        maxError = MAX_ERROR_RATIO * measureError(trained);
        minVariance = MIN_VARIANCE_RATIO * sumLeadingVariance(trained.basis);
    }

    public boolean acceptsCodebook(Codebook candidate) {
        return measureError(candidate) <= maxError && sumLeadingVariance(candidate.basis) >= minVariance;
    }

    private double measureError(Codebook codebook) {
        return SegmentEncoder.measureRelativeError(codebook, sample, RowGroups.createRange(0, sample.getRowCount()));
    }

    /** Sums the squared differences of consecutive rows along the axes of stage 0, which exclude most rows of a scan. */
    private double sumLeadingVariance(CodeBasis basis) {
        int dimension = sample.getDimension();
        float[] values = sample.getValues();
        double[] coordinates = new double[CodeSegment.STAGE_AXIS_COUNT];
        double sum = 0;
        for (int row = 1; row < sample.getRowCount(); row++) {
            Arrays.fill(coordinates, 0);
            for (int axis = 0; axis < basis.getGroupEnd(0); axis++) {
                double difference = (double) values[row * dimension + axis] - values[(row - 1) * dimension + axis];
                for (int output = 0; output < coordinates.length; output++) {
                    coordinates[output] += difference * basis.weights[axis * CodeBasis.GROUP_AXIS_COUNT + output];
                }
            }
            for (double coordinate : coordinates) {
                sum += coordinate * coordinate;
            }
        }
        return sum;
    }
}
