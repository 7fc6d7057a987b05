package org.gngtree.formats.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowGeneratorTest {
    private static final int DIMENSION = 64;

    /** Digests of generated datasets are compared across machines and releases, so the bits must never change. */
    @ParameterizedTest
    @CsvSource({
        "SKEWED, -497622225",
        "BALANCED, -924821158",
        "MANIFOLD, 196243775",
        "DUPLICATES, -1314624257",
        "UNIFORM, -502784917"
    })
    void generatesFixedBits(Distribution distribution, int expectedHash) {
        assertThat(Arrays.deepHashCode(generateRows(distribution, 1, 1000, DIMENSION, false)))
                .isEqualTo(expectedHash);
    }

    @ParameterizedTest
    @EnumSource
    void generatesTheSameRowsInAnyRangeAndDimension(Distribution distribution) {
        for (int dimension : new int[] {1, 2, 3, 17, 64, 100, 2048}) {
            for (boolean sorted : new boolean[] {false, true}) {
                float[] values = new float[50 * dimension];
                RowGenerator.create(distribution, 7, 50, dimension, sorted).generateRows(0, 50, values);
                float[][] rows = generateRows(distribution, 7, 50, dimension, sorted);
                for (int row = 0; row < rows.length; row++) {
                    assertThat(rows[row]).isEqualTo(Arrays.copyOfRange(values, row * dimension, (row + 1) * dimension));
                    assertThat(computeSquaredDistance(rows[row], new float[dimension]))
                            .isFinite();
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void dependsOnTheSeed(Distribution distribution) {
        assertThat(generateRows(distribution, 1, 1, DIMENSION, false)[0])
                .isNotEqualTo(generateRows(distribution, 2, 1, DIMENSION, false)[0]);
    }

    /** The rows of {@code duplicates} are the centres of the rows of {@code skewed}, which identifies the clusters. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skewedHasOneLargeClusterAndZipfWeights(boolean sorted) {
        int rowCount = 50_000;
        List<Long> clusterSizes = Arrays.stream(generateRows(Distribution.DUPLICATES, 3, rowCount, 8, sorted))
                .collect(Collectors.groupingBy(Arrays::toString, Collectors.counting()))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .toList();

        assertThat(clusterSizes).hasSizeBetween(990, 1001);
        assertThat((double) clusterSizes.get(0) / rowCount).isCloseTo(0.4, within(0.01));
        assertThat((double) clusterSizes.get(1) / clusterSizes.get(2)).isCloseTo(2, within(0.2));
    }

    @Test
    void sortedRowsOfOneClusterAreContiguous() {
        float[][] rows = generateRows(Distribution.DUPLICATES, 3, 20_000, 8, true);
        long runCount = 1
                + IntStream.range(1, rows.length)
                        .filter(row -> !Arrays.equals(rows[row], rows[row - 1]))
                        .count();

        assertThat(runCount)
                .isEqualTo(Arrays.stream(rows).map(Arrays::toString).distinct().count());
    }

    @Test
    void skewedVarianceIsTheSumOfInverseSquaresTimesTheClusterFactor() {
        float[][] rows = generateRows(Distribution.SKEWED, 5, 20_000, DIMENSION, true);
        float[] centre = generateRows(Distribution.DUPLICATES, 5, 1000, DIMENSION, true)[0];
        double variance = Arrays.stream(rows, 0, 7900)
                .mapToDouble(row -> computeSquaredDistance(row, centre))
                .average()
                .orElseThrow();
        double unitVariance = IntStream.rangeClosed(1, DIMENSION)
                .mapToDouble(axis -> 1.0 / (axis * axis))
                .sum();

        assertThat(Math.sqrt(variance / unitVariance)).isBetween(0.5, 1.5);
    }

    @Test
    void balancedHasNoLargeCluster() {
        float[][] rows = generateRows(Distribution.BALANCED, 5, 5000, DIMENSION, false);

        assertThat(Arrays.stream(rows).filter(row -> computeSquaredDistance(row, rows[0]) < 15))
                .hasSizeLessThan(25);
    }

    @Test
    void manifoldRowsAreUnitVectors() {
        for (float[] row : generateRows(Distribution.MANIFOLD, 1, 500, DIMENSION, false)) {
            assertThat(computeSquaredDistance(row, new float[DIMENSION])).isCloseTo(1, within(1e-5));
        }
    }

    /** The maximum-likelihood estimate of Levina and Bickel, from the 20 nearest neighbours of 100 rows. */
    @Test
    void manifoldHasIntrinsicDimensionNear16() {
        float[][] rows = generateRows(Distribution.MANIFOLD, 1, 20_000, DIMENSION, false);
        double meanLogRatio = Arrays.stream(rows, 0, 100)
                .map(probe -> Arrays.stream(rows)
                        .mapToDouble(row -> computeSquaredDistance(row, probe))
                        .sorted()
                        .skip(1)
                        .limit(20)
                        .toArray())
                .flatMapToDouble(distances ->
                        Arrays.stream(distances, 0, 19).map(distance -> Math.log(distances[19] / distance) / 2))
                .average()
                .orElseThrow();

        assertThat(1 / meanLogRatio).isBetween(12.0, 20.0);
    }

    @Test
    void probesAreNewDrawsWhoseDeviationScales() {
        RowGenerator generator = RowGenerator.create(Distribution.SKEWED, 1, 10, DIMENSION, false);
        float[][] probes = new float[3][DIMENSION];
        for (int scale = 0; scale < probes.length; scale++) {
            generator.generateProbe(0, scale, probes[scale]);
        }

        assertThat(probes[1]).isNotEqualTo(generateRows(Distribution.SKEWED, 1, 10, DIMENSION, false)[0]);
        assertThat(computeSquaredDistance(probes[2], probes[0]) / computeSquaredDistance(probes[1], probes[0]))
                .isCloseTo(4, within(1e-3));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 8, 24, 64, 127})
    void rotationsAreOrthogonal(int dimension) {
        RandomRotations rotations = new RandomRotations(1, 2, dimension);
        float[][] axes = new float[dimension][dimension];
        for (int axis = 0; axis < dimension; axis++) {
            axes[axis][axis] = 1;
            rotations.rotateVector(1, axes[axis], new float[dimension]);
            assertThat(computeSquaredDistance(axes[axis], new float[dimension])).isCloseTo(1, within(1e-5));
            for (int otherAxis = 0; otherAxis < axis; otherAxis++) {
                assertThat(computeSquaredDistance(axes[axis], axes[otherAxis])).isCloseTo(2, within(1e-5));
            }
        }
    }

    @Test
    void refusesInvalidParameters() {
        assertThat(Distribution.parse("Skewed")).isEqualTo(Distribution.SKEWED);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Distribution.parse("normal"))
                .withMessageContainingAll("normal", "skewed, balanced");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RowGenerator.create(Distribution.UNIFORM, 1, -1, 4, false));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RowGenerator.create(Distribution.UNIFORM, 1, 1, 2049, false));
    }

    private static float[][] generateRows(
            Distribution distribution, long seed, int rowCount, int dimension, boolean sorted) {
        RowGenerator generator = RowGenerator.create(distribution, seed, rowCount, dimension, sorted);
        float[][] rows = new float[rowCount][dimension];
        for (int row = rowCount - 1; row >= 0; row--) {
            generator.generateRows(row, 1, rows[row]);
        }
        return rows;
    }

    private static double computeSquaredDistance(float[] first, float[] second) {
        double sum = 0;
        for (int axis = 0; axis < first.length; axis++) {
            double difference = first[axis] - second[axis];
            sum += difference * difference;
        }
        return sum;
    }
}
