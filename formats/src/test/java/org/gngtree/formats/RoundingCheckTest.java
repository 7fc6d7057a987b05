package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values that collapse in float32 are refused in every format, and values that only lose digits are not. */
class RoundingCheckTest {
    private static final int ROW_COUNT = 5000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "timestamps-float64.npy",
                "timestamps-int32.npy",
                "timestamps.npz",
                "timestamps-float64.parquet",
                "timestamps-int64.parquet",
                "timestamps-contiguous.hdf5",
                "timestamps-chunked.hdf5"
            })
    void refusesTimestampsUnlessRoundingIsAllowed(String name) throws IOException {
        Path file = SampleRows.getResource(name);

        assertThatThrownBy(() -> SampleRows.readValues(file, SampleRows.INTEGER_OPTIONS))
                .hasMessageContainingAll(name + ": row 1 has 1700000001 on axis 1", "--allow-rounding");
        assertThat(SampleRows.readValues(file, SampleRows.createOptions(null, true)))
                .startsWith(0, 1.7e9f, 16, 1.7e9f);
    }

    static Stream<Named<IntToDoubleFunction>> listCollapsingAxes() {
        Random random = new Random(1);
        return Stream.of(
                Named.of("large scale", _ -> random.nextGaussian(0, 1e9)),
                Named.of("huge scale", _ -> random.nextGaussian(0, 1e30)),
                Named.of("large constant", _ -> 1.7e9 + 1),
                Named.of("seconds", row -> 1.7e9 + row),
                Named.of("fractional seconds with zeros", row -> row % 100 == 0 ? 0 : 1.7e9 + row * 0.0137),
                Named.of("shuffled seconds", _ -> 1.7e9 + random.nextInt(10_000_000)),
                Named.of("shuffled fractional seconds", _ -> 1.7e9 + random.nextDouble(1e6)),
                Named.of("nanoseconds", row -> 1.7e18 + row * 1000.0),
                Named.of("small steps", row -> 1 + row * 1e-9),
                Named.of("distant rows", row -> row < ROW_COUNT - 1 ? 1.7e9 + 128 * row : 1.7e9 + 1),
                Named.of("only the last rows", row -> row < ROW_COUNT - 2 ? row : 1.7e9 + row));
    }

    @ParameterizedTest
    @MethodSource("listCollapsingAxes")
    void refusesCollapsingText(IntToDoubleFunction axis) {
        double[] values = IntStream.range(0, ROW_COUNT).mapToDouble(axis).toArray();

        assertThatThrownBy(() -> readValues("a.csv", "%s", values)).hasMessageContaining("--allow-rounding");
        assertThatThrownBy(() -> readValues("a.jsonl", "[%s]", values)).hasMessageContaining("--allow-rounding");
    }

    static Stream<Named<IntToDoubleFunction>> listOrdinaryAxes() {
        Random random = new Random(1);
        return Stream.of(
                Named.of("normal", _ -> random.nextGaussian()),
                Named.of("moderate offset", _ -> random.nextGaussian(1013, 1)),
                Named.of("saturated", _ -> Math.tanh(random.nextGaussian(0, 10))),
                Named.of("underflowing", _ -> Math.exp(-random.nextDouble(300))),
                Named.of("constant with arithmetic errors", row -> row % 2 == 0 ? 0.3 : 0.1 + 0.2),
                Named.of("large integers that float32 holds", row -> 1.7e9 + row * 128.0));
    }

    @ParameterizedTest
    @MethodSource("listOrdinaryAxes")
    void roundsOrdinaryValues(IntToDoubleFunction axis) throws IOException {
        double[] values = IntStream.range(0, ROW_COUNT).mapToDouble(axis).toArray();
        float[] expected = new float[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            expected[row] = (float) values[row];
        }

        assertThat(readValues("a.csv", "%s", values)).isEqualTo(expected);
    }

    @Test
    void refusesIntegersThatCollideAfterManyOthers() {
        double[] values = IntStream.rangeClosed(0, 50_000)
                .mapToDouble(row -> row < 50_000 ? 1.7e9 + 128 * row : 1.7e9 + 128 * 40_000 + 1)
                .toArray();

        assertThatThrownBy(() -> readValues("a.csv", "%s", values)).hasMessageContaining("--allow-rounding");
    }

    @Test
    void refusesFractionsThatCollideInAdjacentRows() {
        checkCollidingFractions(1);
    }

    @Test
    @ExpectedToFail(
            value = "K8: fractions are compared only within a batch of rows",
            withExceptions = AssertionError.class)
    void refusesFractionsThatCollideInDistantRows() {
        checkCollidingFractions(ROW_COUNT / 2);
    }

    /** Each value differs by 0.01 from the one that is {@code rowDistance} rows away, and float32 merges the two. */
    private void checkCollidingFractions(int rowDistance) {
        double[] values = IntStream.range(0, ROW_COUNT)
                .mapToDouble(row -> row / rowDistance % 2 == 0 ? 1e6 + row + 0.01 : 1e6 + row - rowDistance + 0.02)
                .toArray();

        assertThatThrownBy(() -> readValues("a.csv", "%s", values)).hasMessageContaining("--allow-rounding");
    }

    private float[] readValues(String name, String lineFormat, double[] values) throws IOException {
        Path file = Files.write(
                directory.resolve(name),
                Arrays.stream(values).mapToObj(lineFormat::formatted).toList());
        return SampleRows.readValues(file, SampleRows.INTEGER_OPTIONS);
    }
}
