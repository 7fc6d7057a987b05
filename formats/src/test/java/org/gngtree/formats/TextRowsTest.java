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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No file, row or coordinate of delimited text is omitted, and only rows become rows. */
class TextRowsTest {
    private static final String FIXED_ROWS =
            joinRows(row -> String.format(Locale.ROOT, "%.3f,%.3f", row / 7.0, row / 20.0));

    @TempDir
    Path directory;

    static Stream<Arguments> listRefusals() {
        return Stream.of(
                // Rows without coordinates above the first complete one
                Arguments.of("name,x,y\na,,\nb,1.5,2\n", "name", "row 0 (line 2) has no value"),
                Arguments.of("name,x,y\na\nb,1.5,2\n", "name", "row 0 (line 2) has no value"),
                Arguments.of("name,x,y\na,-,-\nb,1.5,2\n", "name", "row 0 (line 2) has no value"),
                Arguments.of("name,x,y\n#a,,\nb,1.5,2\n", "name", "row 0 (line 2) has no value"),
                Arguments.of("name,x,y\n,mm,mm\na,?,\\N\nb,1.5,2\n", "name", "row 0 (line 3) has no value"),
                Arguments.of(",x,y\n,mm,mm\na,,\nb,1.5,2\n", null, "row 0 (line 3) has no value"),
                Arguments.of("name,v\na,[-]\nb,\"[1.5, 2]\"\n", "name", "row 0 (line 2) has no value"),
                Arguments.of("name x y\na  \nb 1.5 2\n", "name", "row 0 (line 2) has no value"),
                Arguments.of("a,,\nb,1.5,2\n", "1", "row 0 (line 1) has no value"),
                Arguments.of("name,v\na,\nb,\"[1.5, 2]\"\n", "name", "row 0 (line 2) has no value"),
                Arguments.of("v\n\"[nan, nan]\"\n\"[1.5, 2]\"\n", null, "row 0 (line 2) has no value"),
                Arguments.of("v\n[]\n\"[1.5, 2]\"\n", null, "row 0 (line 2) has no value"),
                Arguments.of("id,v,text\na,,c\nb,\"[1.5, 2]\",d\n", null, "row 0 (line 2) has no value"),
                // Rows of nulls, as data frames write them
                Arguments.of("x,y\n,\n1.5,2\n", null, "row 0 (line 2) has only empty fields"),
                Arguments.of("x;y\n1,5;2\n;\n# note\n3;4\n", null, "row 1 (line 3) has only empty fields"),
                Arguments.of("x y\n1.5 2\n \n3 4\n", null, "row 1 (line 3) has only empty fields"),
                Arguments.of("name,x,y\na,1.5,2\n,,\nb,3,4\n", "name", "row 1 (line 3) has only empty fields"),
                Arguments.of("\t\n1.5\t2\n", null, "row 0 (line 1) has only empty fields"),
                Arguments.of("1.5\n\"\"\n2.5\n", null, "row 1 (line 2) has only empty fields"),
                Arguments.of("v\n\"[1.5, 2]\"\n\n\"[3, 4]\"\n", null, "row 1 (line 3) has only empty fields"),
                // Two separators
                Arguments.of("a\t0.5 1.5 2.5\nb\t3.5 4.5 5.5\n", "1", "two separators"),
                Arguments.of("a\t1,2,3\nb\t4,5,6\n", "1", "two separators"),
                Arguments.of("a,0 1.5 2.5\nb,0 4.5 5.5\n", "1", "two separators"),
                Arguments.of("a 0.5,1.5,2.5\nb 3.5,4.5,5.5\n", "1", "two separators"),
                Arguments.of("0.5 1.5 2.5\ta\n3.5 4.5 5.5\tb\n", "3", "two separators"),
                Arguments.of("0.5 1.5 2.5,7\n3.5 4.5 5.5,8\n", "3", "two separators"),
                Arguments.of("a 0.5,1.5,2.5\na 3.5,4.5,5.5\n", "1", "two separators"),
                Arguments.of(joinRows(row -> "a 0.0,0.0," + row + ".5"), "1", "two separators"),
                Arguments.of(joinRows(row -> "a 1.0," + row + ".5,2.5"), "1", "two separators"),
                Arguments.of(joinRows(row -> "a 0.5," + row + ".5,2.5"), "1", "two separators"),
                Arguments.of("cal 7.62,1.5,2\ncal 7.62,3,4\n", "1", "two separators"),
                Arguments.of("1.5,0.5 mg\n2,0.5 mg\n3,2.5 mg\n4,2.5 mg\n", "2", "two separators"),
                // Spaces do not show which field is missing
                Arguments.of("x y key\n0.5 1.5 7\n 2.5 8\n", "key", "row 1 (line 3) has 2 fields"),
                Arguments.of("x y key\n0.5 1.5 7\n2.5 8\n", "key", "row 1 (line 3) has 2 fields"),
                Arguments.of("x y key\n0.5 1.5 a\n2.5  8\n", "key", "row 1 (line 3) has 2 fields"),
                Arguments.of("  x    y  key\n0.5  1.5  a\n2.5       8\n", "key", "row 1 (line 3) has 2 fields"),
                Arguments.of("x,y,key\n0.5,1.5,7\n2.5,8\n", "key", "row 1 (line 3) has 2 fields"),
                // A first column whose values start below the sample
                Arguments.of(
                        ",0.5,1.5\n".repeat(150) + "2.5,0.5,1.5\n", null, "row 150 (line 151) has '2.5' in column 1"),
                Arguments.of("a b|-1855,436\n", "1", "two separators"),
                // Two lines that can be the header
                Arguments.of("width,height\nBreite,Hoehe\n1.5,2\n", null, "--vector-column"),
                Arguments.of("x, y, z\n,,furlong\n0.5,1.5,2\n", null, "two lines that can be its header"),
                Arguments.of("x,y,z,note\n,,mm,\n0.5,1.5,2,\n", null, "two lines that can be its header"),
                Arguments.of("# Glass,Oslo\nA,B\n1.5,2\n", null, "--vector-column"),
                Arguments.of("# x,y\nmm,kg\n1.5,2\n", null, "--vector-column"),
                Arguments.of("v\r\r\n\"\"\r\r\n1.5\r\r\n", null, "has only empty fields"),
                Arguments.of("Weekly export\n0 1\n1.5 2.5\n3.5 4.5\n", null, "remove the title"),
                // Truncation
                Arguments.of(FIXED_ROWS + "0.125,0.3", null, "row 30 appears to be truncated"),
                Arguments.of(joinRows(row -> "0.5,1.5,a") + "0.5,1", "3", "row 30 appears to be truncated"),
                // Headers of numbers
                Arguments.of("w,w,h,h\n0.25,0.5,0.25,0.5\n0.1,0.7,0.3,0.4\n", null, "second level"),
                Arguments.of("w,w\n400,500\n" + FIXED_ROWS, null, "second level"),
                Arguments.of("450,550,650\n" + joinRows(row -> "0.5," + row + ".25,1.5"), null, "--header=true"),
                Arguments.of("1,2,3\n" + joinRows(row -> row + ".5," + row + ".25,1.5"), null, "--header=true"),
                Arguments.of("name,450.5,451.0,451.5\n" + joinRows(row -> "a,0.5,0.25,1.5"), "1", "--header=true"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listRefusals")
    void refusesTextWithTheCause(String text, String labelColumn, String expectedMessage) {
        assertThatThrownBy(() -> readValues(text, labelColumn))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContaining(expectedMessage);
    }

    static Stream<Arguments> listOrdinaryFiles() {
        return Stream.of(
                Arguments.of("x,y\n\n1.5,2\n \n3,4\n,\n,\n", null),
                Arguments.of("Export,\nx,y\n,\n1.5,2\n,\n3,4\n", null),
                Arguments.of(",\nx,y\n1.5,2\n,\n3,4\n", null),
                Arguments.of("x,y,\n1.5,2,\n,,\n3,4,\n", null),
                Arguments.of(",x,y\n0,1.5,2\n,,\n1,3,4\n", null),
                Arguments.of("[1.5, 2]\n\n[3, 4]\n", null),
                Arguments.of("Export,,\nname,x,y\nunit,mm,-\n# note\na,1.5,2\nb,3,4\n", "name"),
                Arguments.of("name|x|y\n---|---|---\na|1.5|2\nb|3|4\n", "name"),
                Arguments.of("Export\na,1.5,2\nb,3,4\n", "1"),
                Arguments.of("sample 1,1.5,2\nsample 2,3,4\n", "1"),
                Arguments.of("name,x,y\ndose 0.5,1.5,2\ndose 1.5,3,4\n", "name"),
                Arguments.of("x y key\n1.5 2 7\n3 4 \n", "key"),
                Arguments.of("x,y,note\n1.5,2,a\n3,4\n", "note"),
                Arguments.of("name,x,y\n# 3,1.5,2\n17,3,4\n", "name"),
                Arguments.of("name,x,y\n,-,-\na,1.5,2\nb,3,4\n", "name"),
                Arguments.of("\"sample 1\" 1.5 2\n\"sample 2\" 3 4\n", "1"),
                Arguments.of("1.5,2,\"0.5 mg\"\n3,4,\"1.5 mg\"\n", "3"),
                Arguments.of("a;1 1.5\na;2 2\na;3 3\na;4 4\n", "1"),
                Arguments.of("Export\nx\n\n1.5\n2\n3\n4\n", null),
                Arguments.of("x y note\n1.5 2 a\n3 4\n", "note"),
                Arguments.of("  x  y key\n1.5  2   7\n  3  4   8\n", "key"),
                Arguments.of("  x  y  note\n1.5  2  a\n  3  4\n", "note"),
                Arguments.of("x    y  note\n1.5  2  a\n3    4\n", "note"),
                Arguments.of(",w,w\n,mean,std\nname,,\na,1.5,2\nb,3,4\n", "name"),
                Arguments.of(",w,w\n,mean,std\nname,,\na,1.5,2\nb,3,4\n", "1"),
                Arguments.of("w, x, y, z\n,,,mm\n1.5,2,3,4\n", null),
                Arguments.of("Glass, Oslo, raw\n,x,y\n0,1.5,2\n1,3,4\n", null),
                Arguments.of("Glass, Oslo, raw\n,x,y\n17,1.5,2\n4,3,4\n", null),
                Arguments.of(",w,w\nmethod,p,q\nname,,\na,1.5,2\nb,3,4\n", "1"),
                Arguments.of(",Draft\nFe%,Ni%\n1.5,2\n3,4\n", null),
                Arguments.of(",Draft\nwidth,width\n1.5,2\n3,4\n", null),
                Arguments.of(",Draft\n# checked\n1.5,2\n3,4\n", null),
                Arguments.of(",x,y\n,mm,mm\n0,1.5,2\n1,3,4\n", null),
                Arguments.of("# Name of the dataset\n# created 2026\n1.5 2 3 4\n", null),
                Arguments.of("v\r\r\n\"[1.5, 2]\"\r\r\n\"[3, 4]\"\r\r\n", null),
                Arguments.of("# note\n".repeat(150) + "x,y\n1.5,2\n3,4\n", null));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listOrdinaryFiles")
    void readsOrdinaryText(String text, String labelColumn) throws IOException {
        assertThat(readValues(text, labelColumn)).containsExactly(1.5f, 2, 3, 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "x,y\nmm,mm\n",
                "x,y\nmm,kg\n",
                "x,y\n[length],[mass]\n",
                "x,y\n[mm],[-]\n",
                "x,y\n[1/s],[mm]\n",
                "x,y\nmm,\n",
                "x,y\n,mm\n",
                "x, y\n,mm\n",
                "# x,y\n,mm\n",
                "x,y\n# exported by the lab\n",
                "x,y\n# exported, checked\n",
                "# x,y\n# all in mm\n",
                "Spectra, raw\nx,y\nm/s,%\n",
                "size,size\nx,y\n"
            })
    void findsTheHeaderAmongTitlesUnitsAndComments(String preamble) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), preamble + "1.5,2\n3,4\n");

        for (Boolean hasHeader : new Boolean[] {null, true}) {
            VectorFiles rows = SampleRows.openFile(file, selectHeader(hasHeader));

            assertThat(rows.getColumnNames()).containsExactly("x", "y");
            assertThat(SampleRows.readValues(rows)).containsExactly(1.5f, 2, 3, 4);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"y,x\nBreite,Hoehe\n2,1.5\n", "# y x\n# checked twice\n2 1.5\n"})
    void namesOfTheDatasetIdentifyTheHeader(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), text);

        assertThat(SampleRows.readValues(file, ReadOptions.DEFAULT.withColumnOrder(List.of("x", "y"))))
                .containsExactly(1.5f, 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# Glass, Oslo\nCa/Fe,Sr/Zr\n1.5,2\n",
                "# Glass,Oslo\nCa/Fe,Sr/Zr\n1.5,2\n",
                "Steel, Oslo\nFe%,Ni%\n1.5,2\n",
                "Steel Oslo\nFe% Ni%\n1.5 2\n",
                "# Paint, Oslo\nA,B\n1.5,2\n",
                "# Cars,Oslo\nspeed (m/s),slope (%)\n1.5,2\n"
            })
    void titleDoesNotReplaceNamesThatResembleUnits(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), text);

        assertThat(SampleRows.openFile(file, ReadOptions.DEFAULT).getColumnNames())
                .hasSize(2)
                .allMatch(text.lines().toList().get(1)::contains);
    }

    @Test
    void listOfAllCoordinatesConfirmsThatTheLabelEndsWithANumber() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "cal 7.62,1.5,2\ncal 5.56,3,4\n");

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of("2", "3"), List.of(), "1", null, null)))
                .containsExactly(1.5f, 2, 3, 4);
        assertThatThrownBy(() -> SampleRows.readValues(file, new ReadOptions(List.of("2"), List.of(), "1", null, null)))
                .hasMessageContaining("two separators");
    }

    @Test
    void commentThatChangesBetweenFilesIsNoHeader() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "# Oslo, Tuesday\n# 1 row\n1.5,2\n");

        assertThat(SampleRows.readValues(file, ReadOptions.DEFAULT.withColumnOrder(List.of("Oslo", "Monday"))))
                .containsExactly(1.5f, 2);
    }

    @Test
    void commentThatCanBeASentenceReordersAxesOnlyOnRequest() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "# Jones, Smith\n# 1 row\n1.5,2\n");
        List<String> axisNames = List.of("Smith", "Jones");

        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT.withColumnOrder(axisNames)))
                .hasMessageContaining("--header=true or --header=false");
        assertThat(SampleRows.readValues(file, selectHeader(true).withColumnOrder(axisNames)))
                .containsExactly(2, 1.5f);
        assertThat(SampleRows.readValues(file, selectHeader(false).withColumnOrder(axisNames)))
                .containsExactly(1.5f, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Spectra, raw\n", "Smith,Oslo\nSpectra\n"})
    void refusesTitleThatCanBeTheHeaderInsteadOfNumbers(String title) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), title + "400,500\n1.5,2.5\n3.5,4.5\n");

        assertThatThrownBy(() -> SampleRows.readValues(file, selectHeader(true)))
                .hasMessageContaining("remove the title");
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
    void refusesUnreadableFirstRowBelowAHeader() {
        String header = ",0,1,text\n";

        assertThatThrownBy(() ->
                        countRows("2.csv", header + "0,0.5,1.5,a\n", header + "0,2.5,3.5,\"a \\\"b\\\"\"\n", "text"))
                .hasMessageContainingAll("2.csv", "invalid quotes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b,\"[3.5,4", "\0\0\0\0", "b"})
    void refusesDamagedPartition(String text) {
        assertThatThrownBy(() -> countRows("part-1.csv", "a,\"[1.5,2.5]\"\n", text, "1"))
                .hasMessageContaining("part-1.csv");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name x y\n", "# name x y\n", "\"name\";\"x\";\"y\"\n"})
    void omitsPartitionWithOnlyTheHeader(String header) throws IOException {
        assertThat(countRows("part-1.csv", "name x y\na 1.5 2.5\n", header, "name"))
                .isEqualTo(1);
    }

    @Test
    @ExpectedToFail("K6: a file of shortest decimals that is cut inside its last number equals a valid file")
    void refusesCutInsideNumberOfVariableLength() {
        String text = joinRows(row -> row / 7f + "," + row / 11f);

        assertThatThrownBy(() -> readValues(text.substring(0, text.length() - 4), null))
                .isInstanceOf(InvalidVectorFileException.class);
    }

    @Test
    @ExpectedToFail("K7: one column with decimal commas equals two columns of integers")
    void readsDecimalCommasWithoutEvidence() throws IOException {
        assertThat(readValues("0,34\n1,25\n2,5\n", null)).containsExactly(0.34f, 1.25f, 2.5f);
    }

    @ParameterizedTest
    @CsvSource({
        "'# x y', '# checked twice', x y",
        "'# checked twice', '# x y', x y",
        "dim_1 dim_0, second run, dim_1 dim_0",
        "'# run1 site2', '# height width', height width"
    })
    void prefersSystematicNamesToFreeText(String firstLine, String secondLine, String expectedNames)
            throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), firstLine + "\n" + secondLine + "\n1.5 2\n");

        assertThat(String.join(
                        " ", SampleRows.openFile(file, ReadOptions.DEFAULT).getColumnNames()))
                .isEqualTo(expectedNames);
    }

    @Test
    void refusesCompoundNamesInAnotherOrder() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "h_mean,h_std,w_mean,w_std\n3.5,4.5,1.5,2.5\n");
        List<String> axisNames = List.of("w.mean", "w.std", "h.mean", "h.std");

        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT.withColumnOrder(axisNames)))
                .hasMessageContaining("the dataset's order");
    }

    @Test
    void joinsTheLevelsOfAHeader() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "h,h,w,w\nmean,std,mean,std\n3,4,1.5,2\n");
        List<String> axisNames = List.of("w.mean", "w.std", "h.mean", "h.std");

        assertThat(SampleRows.readValues(file, ReadOptions.DEFAULT.withColumnOrder(axisNames)))
                .containsExactly(1.5f, 2, 3, 4);
    }

    @Test
    @ExpectedToFail("K97: of two comments with one word per column, either can be the title")
    void findsCommentedHeaderAboveAnotherComment() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "# height width\n# checked twice\n1.5 2\n");

        assertThat(SampleRows.openFile(file, ReadOptions.DEFAULT).getColumnNames())
                .containsExactly("height", "width");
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

    private static ReadOptions selectHeader(Boolean hasHeader) {
        return new ReadOptions(List.of(), List.of(), null, hasHeader, null);
    }

    private static String joinRows(IntFunction<String> formatRow) {
        return IntStream.range(0, 30).mapToObj(formatRow).collect(Collectors.joining("\n", "", "\n"));
    }
}
