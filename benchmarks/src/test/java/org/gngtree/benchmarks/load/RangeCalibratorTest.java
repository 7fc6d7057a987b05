package org.gngtree.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.FakeApi;
import org.gngtree.formats.Distribution;
import org.gngtree.formats.RowGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calibrates against a scan of generated rows, and counts the hits of the resulting queries. */
class RangeCalibratorTest {
    private static final int DIMENSION = 64;
    private static final int ROW_COUNT = 20_000;
    private static final int MAX_HIT_COUNT = 100;

    private final float[] rows = new float[ROW_COUNT * DIMENSION];

    @ParameterizedTest
    @EnumSource(names = {"SKEWED", "MANIFOLD", "UNIFORM", "DUPLICATES"})
    void hitCountsApproachTheTargetAndNeverExceedTheLimit(Distribution distribution) {
        RowGenerator generator = RowGenerator.create(distribution, 1, ROW_COUNT, DIMENSION, false);
        generator.generateRows(0, ROW_COUNT, rows);
        RangeCalibrator calibrator =
                new RangeCalibrator(FakeApi.createQueryApi("runQuery", this::scanRows), "prints", MAX_HIT_COUNT);
        boolean hasTies = distribution == Distribution.DUPLICATES;
        int nearTargetCount = 0;
        for (int targetHitCount = 5; targetHitCount <= MAX_HIT_COUNT; targetHitCount += 5) {
            float[] probe = new float[DIMENSION];
            generator.generateProbe(targetHitCount, targetHitCount % 25 == 0 ? 2 : 1, probe);
            int radiusHitCount =
                    scanRows(calibrator.calibrateRadius(probe, targetHitCount)).ids().length;
            int boxHitCount =
                    scanRows(calibrator.calibrateBox(probe, targetHitCount)).ids().length;
            // No radius or box excludes the copies of a probe that equals a row.
            int limit = Math.max(
                    MAX_HIT_COUNT, scanRows(QueryRequest.createRadius(probe, 0)).ids().length);

            assertThat(boxHitCount).isLessThanOrEqualTo(limit);
            assertThat(radiusHitCount).isBetween(hasTies ? 0 : targetHitCount, hasTies ? limit : targetHitCount);
            nearTargetCount += 4 * boxHitCount >= targetHitCount ? 1 : 0;
        }
        assertThat(nearTargetCount).isGreaterThanOrEqualTo(hasTies ? 0 : 17);
    }

    /** Returns an answer with the right hit count and distances. The calibrator does not read the ids. */
    private Answer scanRows(QueryRequest query) {
        if (query.type().equals("box")) {
            long hitCount = IntStream.range(0, ROW_COUNT)
                    .filter(row -> isInsideBox(row, query))
                    .count();
            return new Answer(
                    1,
                    new long[(int) Math.min(hitCount, Objects.requireNonNullElse(query.limit(), ROW_COUNT))],
                    null,
                    0);
        }
        double[] distances = IntStream.range(0, ROW_COUNT)
                .mapToDouble(row -> computeSquaredDistance(row, query.vector()))
                .filter(distance -> query.radius() == null || distance <= query.radius() * query.radius())
                .sorted()
                .limit(Objects.requireNonNullElse(query.k(), ROW_COUNT))
                .toArray();
        return new Answer(1, new long[distances.length], distances, 0);
    }

    private boolean isInsideBox(int row, QueryRequest box) {
        for (int axis = 0; axis < DIMENSION; axis++) {
            float value = rows[row * DIMENSION + axis];
            if (value < box.lower()[axis] || value > box.upper()[axis]) {
                return false;
            }
        }
        return true;
    }

    private double computeSquaredDistance(int row, double[] vector) {
        double sum = 0;
        for (int axis = 0; axis < DIMENSION; axis++) {
            double difference = rows[row * DIMENSION + axis] - vector[axis];
            sum += difference * difference;
        }
        return sum;
    }
}
