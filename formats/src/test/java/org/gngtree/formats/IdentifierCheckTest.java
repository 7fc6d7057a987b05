package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key, a timestamp or a row index does not become a coordinate by default, whatever its name. */
class IdentifierCheckTest {
    @TempDir
    Path directory;

    static Stream<Arguments> listIdentifiers() {
        return Stream.of(
                Arguments.of("movieId", "a.csv", "movieId,x,y\n1,0.5,0.25\n"),
                Arguments.of("pk", "a.csv", "pk,x,y\n17,0.5,0.25\n4,1.5,2\n"),
                Arguments.of("timestamp", "a.csv", "x,y,timestamp\n0.5,0.25,1700000000\n"),
                Arguments.of("level_0", "a.csv", "x,y,level_0\n0.5,1.5,0\n1,1,1\n3,1,2\n"),
                Arguments.of("sku", "a.csv", "x,sku,y\n" + joinRows(row -> "0.5," + row * 37 % 101 + ",1.5")),
                Arguments.of(
                        "specimen", "a.csv", "specimen,x,y\n" + joinRows(row -> 5000 + row * row % 7 + ",0.5,1.5")),
                Arguments.of("Batch no", "a.csv", "Batch no,x,y\n" + joinRows(row -> row % 3 + ",0.5,1.5")),
                Arguments.of("user", "a.csv", "user,x,y\n" + joinRows(row -> row / 10 + ",0.5,1.5")),
                Arguments.of("1", "a.csv", joinRows(row -> row + ".0,0.5,1.5")),
                Arguments.of("1", "a.csv", joinRows(row -> row + "," + row * row % 7 + ",5")),
                Arguments.of("pk", "a.jsonl", joinRows(row -> "{\"x\": 0.5, \"y\": 2, \"pk\": " + row * 3 + "}")));
    }

    @ParameterizedTest(name = "{0} in {1}")
    @MethodSource("listIdentifiers")
    void refusesIdentifierInText(String column, String name, String text) throws IOException {
        assertRefusedUntilIgnored(Files.writeString(directory.resolve(name), text), column);
    }

    @ParameterizedTest
    @ValueSource(strings = {"key-column.parquet", "named-index.parquet"})
    void refusesIdentifierInParquet(String name) throws IOException {
        assertRefusedUntilIgnored(SampleRows.getResource(name), "pk");
    }

    static Stream<String> listIntegerCoordinates() {
        return Stream.of(
                "1.5,2,3\n4.5,5,6\n7.5,8,9\n",
                joinRows(row -> row * row % 7 + ",0.5," + row % 2),
                joinRows(row -> "0,0.5," + row / 25),
                joinRows(row -> row * 37 % 101 + ",5," + row * 41 % 103),
                joinRows(row -> row + ",5," + 2 * row));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listIntegerCoordinates")
    void readsCountsFlagsAndIntegerVectors(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), text);

        assertThat(SampleRows.openFile(file, ReadOptions.DEFAULT).getDimension())
                .isEqualTo(3);
    }

    @Test
    void optionOrEarlierImportMakesTheColumnACoordinate() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "depth,x\n10,0.5\n20,1.5\n");
        List<String> names = List.of("depth", "x");

        assertThatThrownBy(() -> SampleRows.openFile(file, ReadOptions.DEFAULT))
                .hasMessageContaining("--allow-integer-columns");
        for (ReadOptions options : List.of(
                SampleRows.createOptions(null, false, true),
                new ReadOptions(names, List.of(), null, null, null),
                ReadOptions.DEFAULT.withColumnOrder(names))) {
            assertThat(SampleRows.readValues(file, options)).containsExactly(10, 0.5f, 20, 1.5f);
        }
    }

    @Test
    @ExpectedToFail("K7: a key that repeats in no order, under an unknown name, equals a count")
    void refusesRepeatingKeyWithUnknownName() throws IOException {
        String text = "donor,x,y\n" + joinRows(row -> row * row % 7 + ",0.5,1.5");

        assertRefusedUntilIgnored(Files.writeString(directory.resolve("a.csv"), text), "donor");
    }

    private static void assertRefusedUntilIgnored(Path file, String column) throws IOException {
        ReadOptions options = new ReadOptions(List.of(), List.of(column), null, null, null);

        assertThatThrownBy(() -> SampleRows.openFile(file, ReadOptions.DEFAULT))
                .hasMessageContainingAll("column '" + column + "'", "--ignore-column");
        assertThat(SampleRows.openFile(file, options).getDimension()).isEqualTo(2);
    }

    private static String joinRows(IntFunction<String> formatRow) {
        return IntStream.range(0, 50).mapToObj(formatRow).collect(Collectors.joining("\n"));
    }
}
