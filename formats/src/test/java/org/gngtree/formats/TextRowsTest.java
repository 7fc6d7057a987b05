package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No file, row or coordinate of delimited text is omitted, and only rows become rows. */
class TextRowsTest {
    private static final String FIXED_ROWS =
            joinRows(row -> String.format(Locale.ROOT, "%.3f,%.3f", row / 7.0, row / 20.0));

    @TempDir
    Path directory;

    static Stream<Arguments> listDecidingOptions() {
        Supplier<ReadOptions.Builder> options = ReadOptions.DEFAULT::toBuilder;
        return Stream.of(
                Arguments.of(
                        "x,y\nmm,kg\n0.5,1.5\n", "--units-row", options.get().setHasUnitsRow(true)),
                Arguments.of("x,y\nmm,\n0.5,1.5\n", "--units-row", options.get().setHasUnitsRow(true)),
                Arguments.of(
                        "Glass,Oslo\nx,y\n0.5,1.5\n",
                        "--vector-column",
                        options.get().setVectorColumns(List.of("x", "y"))),
                Arguments.of("Glass\n0.5,1.5\n", "--header=false", options.get().setHasHeader(false)),
                Arguments.of("0,1\n0.5,1.5\n", "--header=true", options.get().setHasHeader(true)),
                Arguments.of("0,5\n1,5\n", "--decimal-comma=true", options.get().setHasDecimalComma(true)),
                Arguments.of(
                        "a;0,5\nb;1,5\n",
                        "--separator=semicolon",
                        options.get().setLabelColumn("1").setSeparator(";").setHasHeader(false)),
                Arguments.of(
                        "a,0.5\nb,1.5\n",
                        "--header=false",
                        options.get().setLabelColumn("1").setHasHeader(false)));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listDecidingOptions")
    void readsFileWithTheOptionThatItsRefusalNames(String text, String option, ReadOptions.Builder options)
            throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), text);

        assertThatThrownBy(() -> readValues(text, options.build().labelColumn()))
                .hasMessageContaining(option);
        assertThat(SampleRows.readValues(file, options.build())).containsExactly(0.5f, 1.5f);
    }

    @Test
    void countsSkippedLinesButRefusesEmptyCellsBetweenQueries() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "Glass\nx,y\n0.5,1.5\n,\n2.5,3.5\n,\n");

        assertThat(SampleRows.openFile(file, ReadOptions.DEFAULT).listMessages())
                .containsExactly(
                        file + ": skipped lines of titles, comments or units: 1", file + ": skipped empty lines: 2");
        assertThatThrownBy(() -> SampleRows.openFile(
                        file, ReadOptions.DEFAULT.toBuilder().setIsQuery(true).build()))
                .hasMessageContaining("(line 4) has only empty cells");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.125,0.375", "0.125,0.3\n", "0.125,0.3\r", "0.5,0.5"})
    void readsCompleteLastRow(String lastRow) throws IOException {
        assertThat(readValues(FIXED_ROWS + lastRow, null)).hasSize(62);
        Path utf16 = Files.writeString(
                directory.resolve("b.csv"), "\ufeff" + FIXED_ROWS + lastRow, StandardCharsets.UTF_16LE);
        assertThat(SampleRows.readValues(utf16, ReadOptions.DEFAULT)).hasSize(62);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"", ""})
    void readsFirstRowThatExceedsTheSample(String quote) throws IOException {
        String header = ",0,1,text\n";
        String longText = quote + "ridge valley ".repeat(30_000) + quote;

        assertThat(countRows("2.csv", header + "0,0.5,1.5,a\n", header + "0,2.5,3.5," + longText + "\n", "text"))
                .isEqualTo(2);
    }

    /** The largest sample has 16 MiB, so it holds only the header of the second file. */
    @Test
    void refusesFirstRowThatExceedsTheLargestSample() {
        String header = ",x,y,text\n";
        String padding = " ".repeat(9 << 20);
        String longRow = "0,2.5" + padding + ",3.5" + padding + ",b\n";

        assertThatThrownBy(() -> countRows("2.csv", header + "0,0.5,1.5,a\n", header + longRow, "text"))
                .hasMessageContainingAll("2.csv", "its first records hold no number");
    }

    @Test
    @ExpectedToFail("K6: a file of shortest decimals that is cut inside its last number equals a valid file")
    void refusesCutInsideNumberOfVariableLength() {
        String text = joinRows(row -> row / 7f + "," + row / 11f);

        assertThatThrownBy(() -> readValues(text.substring(0, text.length() - 4), null))
                .isInstanceOf(InvalidVectorFileException.class);
    }

    @Test
    @ExpectedToFail(value = "K7: an unsorted header of numbers equals a row", withExceptions = AssertionError.class)
    void refusesUnsortedHeaderOfNumbers() {
        assertThatThrownBy(() -> readValues("451.5,450.5,452.5\n0.5,0.25,1.5\n", null))
                .isInstanceOf(InvalidVectorFileException.class);
    }

    private long countRows(String secondName, String firstText, String secondText, String labelColumn)
            throws IOException {
        List<InputFile> inputs = new ArrayList<>();
        inputs.add(LocalFile.describeFile(Files.writeString(directory.resolve("1.csv"), firstText)));
        inputs.add(LocalFile.describeFile(Files.writeString(directory.resolve(secondName), secondText)));
        return VectorFiles.open(inputs, SampleRows.selectLabels(labelColumn)).getRowCount();
    }

    private float[] readValues(String text, String labelColumn) throws IOException {
        return SampleRows.readValues(
                Files.writeString(directory.resolve("a.csv"), text), SampleRows.selectLabels(labelColumn));
    }

    private static String joinRows(IntFunction<String> formatRow) {
        return IntStream.range(0, 30).mapToObj(formatRow).collect(Collectors.joining("\n", "", "\n"));
    }
}
