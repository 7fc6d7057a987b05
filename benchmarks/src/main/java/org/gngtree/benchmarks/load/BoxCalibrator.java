package org.gngtree.benchmarks.load;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.formats.generator.RowGenerator;

/**
 * Sizes a box, usually with one query. A local sample of the rows predicts a slightly too large trial box. The generator
 * then recomputes the trial's hits from their ids, which gives the exact size. Thread-safe. See journal/standard-load.md.
 */
final class BoxCalibrator {
    /** The nearest sample rows, to which a power law of the hit count is fitted. */
    private static final int FITTED_ROW_COUNT = 64;
    /** A trial aims at this multiple of the target hit count. */
    private static final int TRIAL_FACTOR = 4;
    /** A trial returns at most this multiple of the target hit count. */
    private static final int TRIAL_LIMIT_FACTOR = 64;
    /** A box is accepted if it has at least the target hit count divided by this value. */
    private static final int TOLERANCE_FACTOR = 4;

    private static final int MAX_TRIAL_COUNT = 8;

    private final RowGenerator generator;
    private final List<float[]> sample;

    BoxCalibrator(RowGenerator generator, int maxSampleRowCount) {
        this.generator = generator;
        long sampleRowCount = Math.min(maxSampleRowCount, generator.getRowCount());
        sample = LongStream.range(0, sampleRowCount)
                .mapToObj(index -> generateRow(index * generator.getRowCount() / sampleRowCount))
                .toList();
    }

    /** Returns a box with at most the target's hit count, unless more rows equal its centre on its axes. */
    QueryRequest calibrateBox(RangeTarget target, Function<QueryRequest, Answer> runQuery) {
        double[] sampled =
                sample.stream().mapToDouble(target::measureHalfWidth).sorted().toArray();
        double[] nearest = Arrays.copyOf(sampled, Math.min(FITTED_ROW_COUNT, sampled.length));
        double inverseExponent = estimateInverseExponent(nearest);
        double halfWidth = nearest[nearest.length - 1];
        double hitCount = (double) nearest.length * generator.getRowCount() / sample.size();
        double validHalfWidth = 0;
        int limit = TRIAL_LIMIT_FACTOR * target.hitCount();
        for (int trial = 0; trial < MAX_TRIAL_COUNT; trial++) {
            halfWidth *= Math.pow(TRIAL_FACTOR * target.hitCount() / hitCount, inverseExponent);
            halfWidth =
                    Math.min(halfWidth, findMaxHalfWidth(sampled, validHalfWidth, TRIAL_FACTOR * target.hitCount()));
            long[] ids = runQuery.apply(target.createBox(halfWidth).withPage(null, limit))
                    .ids();
            double[] halfWidths = Arrays.stream(ids)
                    .mapToDouble(id -> target.measureHalfWidth(generateRow(id)))
                    .sorted()
                    .toArray();
            if (ids.length > 0 && halfWidths[ids.length - 1] * RangeCalibrator.EXCLUSION_FACTOR > halfWidth) {
                throw new IllegalArgumentException(
                        "a box returned an id whose generated row is outside it: the answer is"
                                + " wrong, or the dataset does not hold the rows of one generate command in their order");
            }
            if (ids.length > target.hitCount()) {
                halfWidth = halfWidths[target.hitCount()] * RangeCalibrator.EXCLUSION_FACTOR;
            }
            if (ids.length == limit) {
                // The hit count is unknown, so the next trial uses the reduced box unchanged.
                hitCount = TRIAL_FACTOR * target.hitCount();
            } else if (ids.length * TOLERANCE_FACTOR < target.hitCount()) {
                validHalfWidth = halfWidth;
                hitCount = Math.max(ids.length, 0.5);
            } else {
                return target.createBox(halfWidth);
            }
        }
        return target.createBox(validHalfWidth);
    }

    /**
     * Returns the first of the ascending {@code sampled} half-widths that is expected to add at least {@code hitCount} hits
     * to {@code validHalfWidth}. A power law that was fitted across several clusters can give a box around all rows.
     */
    private double findMaxHalfWidth(double[] sampled, double validHalfWidth, int hitCount) {
        return Arrays.stream(sampled)
                .dropWhile(halfWidth -> halfWidth <= validHalfWidth)
                .skip((long) hitCount * sampled.length / generator.getRowCount())
                .findFirst()
                .orElse(sampled[sampled.length - 1]);
    }

    /** Hill's estimator of 1/d, where the hit count grows with the power d of the ascending {@code halfWidths}. */
    private static double estimateInverseExponent(double[] halfWidths) {
        return Arrays.stream(halfWidths)
                .filter(halfWidth -> halfWidth > 0)
                .map(halfWidth -> Math.log(halfWidths[halfWidths.length - 1] / halfWidth))
                .average()
                .orElse(0);
    }

    private float[] generateRow(long id) {
        float[] row = new float[generator.getDimension()];
        generator.generateRows(id, 1, row);
        return row;
    }
}
