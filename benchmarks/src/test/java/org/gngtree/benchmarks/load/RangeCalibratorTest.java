package org.gngtree.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.FakeApi;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
        RowGenerator generator = generateRows(distribution);
        RangeCalibrator calibrator = createCalibrator(generator, new ResultCache("rows"));
        boolean hasTies = distribution == Distribution.DUPLICATES;
        int nearTargetCount = 0;
        for (int targetHitCount = 5; targetHitCount <= MAX_HIT_COUNT; targetHitCount += 5) {
            float[] probe = new float[DIMENSION];
            generator.generateProbe(targetHitCount, targetHitCount % 25 == 0 ? 2 : 1, probe);
            int[] axes = IntStream.range(0, DIMENSION).toArray();
            List<QueryRequest> queries = calibrator.calibrateQueries(List.of(
                    new RangeTarget(QueryType.RADIUS, probe, axes, targetHitCount),
                    new RangeTarget(QueryType.CUBE, probe, axes, targetHitCount)));
            int radiusHitCount = scanRows(queries.getFirst()).ids().length;
            int boxHitCount = scanRows(queries.getLast()).ids().length;
            // No radius or box excludes the copies of a probe that equals a row.
            int limit = Math.max(
                    MAX_HIT_COUNT, scanRows(QueryRequest.createRadius(probe, 0)).ids().length);

            assertThat(boxHitCount).isLessThanOrEqualTo(limit);
            assertThat(radiusHitCount).isBetween(hasTies ? 0 : targetHitCount, hasTies ? limit : targetHitCount);
            nearTargetCount += 4 * boxHitCount >= targetHitCount ? 1 : 0;
        }
        assertThat(nearTargetCount).isGreaterThanOrEqualTo(hasTies ? 0 : 17);
    }

    /** The sample is so small that a target corresponds to about one of its rows. */
    @ParameterizedTest
    @EnumSource(names = {"SKEWED", "MANIFOLD"})
    void partialBoxesBoundTwoToSixteenAxesAndNeedAboutOneTrial(Distribution distribution) {
        RowGenerator generator = generateRows(distribution);
        BoxCalibrator calibrator = new BoxCalibrator(generator, 500);
        List<RangeTarget> targets = drawPartialBoxes(generator, 150);
        AtomicInteger trialCount = new AtomicInteger();
        Set<Long> axisCounts = new HashSet<>();
        for (RangeTarget target : targets) {
            QueryRequest box = calibrator.calibrateBox(target, trial -> {
                trialCount.incrementAndGet();
                return scanRows(trial);
            });

            assertThat(scanRows(box).ids()).hasSizeBetween(Math.ceilDiv(target.hitCount(), 4), target.hitCount());
            axisCounts.add(IntStream.range(0, DIMENSION)
                    .filter(axis -> box.lower()[axis] > -Float.MAX_VALUE || box.upper()[axis] < Float.MAX_VALUE)
                    .count());
        }
        assertThat(axisCounts)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(2, 16).boxed().toList());
        assertThat(trialCount).hasValueLessThan(targets.size() * 3 / 2);
    }

    /** The sample holds only a few rows of a small cluster, so the fitted power law is far off. */
    @Test
    void trialsAfterEmptyAnswersStaySmall() {
        generateRows(Distribution.SKEWED);
        RowGenerator generator = RowGenerator.create(Distribution.SKEWED, 1, 2_000_000_000, DIMENSION, false);
        BoxCalibrator calibrator = new BoxCalibrator(generator, 1 << 16);
        for (RangeTarget target : drawPartialBoxes(generator, 20)) {
            calibrator.calibrateBox(target, trial -> {
                assertThat(scanRows(trial.withPage(null, null)).ids()).hasSizeLessThan(ROW_COUNT / 1000);
                return new Answer(1, new long[0], null, 0);
            });
        }
    }

    @Test
    void cacheFileGivesIdenticalQueriesOnlyForTheSameRows(@TempDir Path directory) throws IOException {
        RowGenerator generator = generateRows(Distribution.MANIFOLD);
        List<RangeTarget> targets = drawPartialBoxes(generator, 5);
        Path file = directory.resolve("cache.json");
        ResultCache original = new ResultCache("rows");
        List<QueryRequest> expected = createCalibrator(generator, original).calibrateQueries(targets);
        original.writeFile(file);

        for (String description : List.of("rows", "other rows")) {
            ResultCache cache = new ResultCache(description);
            cache.readFile(file);
            RangeCalibrator calibrator = createCalibrator(generator, cache);

            assertThat(calibrator.calibrateQueries(targets))
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
            assertThat(calibrator.getQueryCount() == 0).isEqualTo(description.equals("rows"));
        }
    }

    private RowGenerator generateRows(Distribution distribution) {
        RowGenerator generator = RowGenerator.create(distribution, 1, ROW_COUNT, DIMENSION, false);
        generator.generateRows(0, ROW_COUNT, rows);
        return generator;
    }

    private RangeCalibrator createCalibrator(RowGenerator generator, ResultCache cache) {
        LoadProfile profile = new LoadProfile(1, 1, 0, 0, 0, 1, MAX_HIT_COUNT, 0, 0, 0, 10, 1);
        LoadContext context = new LoadContext(
                profile,
                List.of(FakeApi.createQueryApi("runQuery", this::scanRows)),
                "prints",
                (_, _) -> new float[DIMENSION]);
        return new RangeCalibrator(context, generator, cache, 2);
    }

    private static List<RangeTarget> drawPartialBoxes(RowGenerator generator, int count) {
        SplittableRandom random = new SplittableRandom(1);
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    float[] probe = new float[DIMENSION];
                    generator.generateProbe(index, index % 10 == 0 ? 2 : 1, probe);
                    return RangeTarget.drawTarget(QueryType.PARTIAL_BOX, probe, MAX_HIT_COUNT, random);
                })
                .toList();
    }

    /** Returns the ids for a box, and otherwise the right hit count and distances. */
    private Answer scanRows(QueryRequest query) {
        if (query.type().equals("box")) {
            long[] ids = IntStream.range(0, ROW_COUNT)
                    .filter(row -> isInsideBox(row, query))
                    .limit(Objects.requireNonNullElse(query.limit(), ROW_COUNT))
                    .asLongStream()
                    .toArray();
            return new Answer(1, ids, null, 0);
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
