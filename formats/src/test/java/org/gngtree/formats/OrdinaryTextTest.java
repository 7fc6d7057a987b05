package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A file is refused only if another one of its form would be misread. See journal/import-compatibility.md. */
class OrdinaryTextTest {
    private static final String ROW = "1,2,3,4\n";
    private static final String ROWS = "1.0,2\n3,4\n";
    private static final String LABELLED_ROWS = "a,1,2\nb,3,4\n";
    private static final String SPECTRA = "260,280\n0.5,0.25\n0.75,0.5\n";
    private static final String DECIMALS = "0.5 1.25 2.5";

    @TempDir
    Path directory;

    /** The text, its label column and the expected names. */
    static Stream<Arguments> listReadableFiles() {
        return Stream.of(
                // Titles and metadata
                Arguments.of("Operator:,Smith\nwidth,height\n" + ROWS, null, "width,height"),
                Arguments.of("Operator:,Smith\n\nA,B\n" + ROWS, null, "A,B"),
                Arguments.of("[Header]\nModel,XR-200\n[Data]\nx,y\n" + ROWS, null, "x,y"),
                Arguments.of("Report,Draft\n\nNa,Mg\n" + ROWS, null, "Na,Mg"),
                Arguments.of("# Glass spectra\n# Na Mg\n1 2\n3 4\n", null, "Na,Mg"),
                Arguments.of("# exported,,\n" + LABELLED_ROWS, "1", ""),
                // Units
                Arguments.of("name,x,y\nunit,-,-\n" + LABELLED_ROWS, "name", "x,y"),
                Arguments.of("bulk,dry\nMg/m3,t/ha\n" + ROWS, null, "bulk,dry"),
                Arguments.of("pH,density\n,Mg/m3\n" + ROWS, null, "pH,density"),
                Arguments.of("name,v,v\n-,mm,kg\n" + LABELLED_ROWS, "name", "v.mm,v.kg"),
                Arguments.of("x,y,x,y\ns,V,s,mA\n" + ROW, null, "x.s,y.V,x.s,y.mA"),
                // Bounds as names
                Arguments.of("# <2,<63\n" + ROWS, null, "<2,<63"),
                Arguments.of("<2,<63\n%,%\n" + ROWS, null, "<2,<63"),
                // Empty columns beside commas
                Arguments.of("x,\n1.0,\n2.0,\n3.0,\n4.0,\n", null, ""),
                Arguments.of("x,name\n1,\n2,\n3,\n4,\n", "name", ""),
                Arguments.of("Results,\n1,\n2,\n3,\n4,\n", null, ""),
                Arguments.of("x, y\nmm, \n1, 2\n3, 4\n", null, "x,y"),
                Arguments.of("01,02,\n03,04,\n", null, ""),
                Arguments.of("x,y\nmm,\n1,2\n3,4\n", null, "x,y"),
                Arguments.of(",x\n,1\n,2\n,3\n,4\n", null, ""),
                // Empty fields in quotes between spaces
                Arguments.of("\"\" 1 2\nb 3 4\n", "1", ""),
                Arguments.of("\"\" \"x\" \"y\"\n\"1\" 1 2\n\"2\" 3 4\n", null, "x,y"),
                Arguments.of("\"\" \"x\" \"y\" \"name\"\n7 1 2 \"\"\n5 3 4 \"\"\n", "name", "x,y"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listReadableFiles")
    void readsValuesAndNames(String text, String labelColumn, String expectedNames) throws IOException {
        VectorFiles files = openText(text, labelColumn);

        assertThat(SampleRows.readValues(files)).containsExactly(1, 2, 3, 4);
        assertThat(String.join(",", files.getColumnNames())).isEqualTo(expectedNames);
    }

    static Stream<Arguments> listAmbiguousFiles() {
        return Stream.of(
                Arguments.of("control,,treated,\nOD,OD,OD,OD\n" + ROW, null, "another header line"),
                Arguments.of("left,,,right\nx,y,x,y\n" + ROW, null, "two lines"),
                Arguments.of(",<0.01,<0.05\n1,0.5,0.25\n", null, "--header=true"),
                Arguments.of("# Measured in Oslo,\n# by Smith\nx,y\n1,2\n,\n3,4\n", null, "only empty fields"),
                Arguments.of("treated,,,blank\nOD,OD,OD,OD\n" + ROW, null, "two lines"),
                Arguments.of("\"\" 1.5 2.5\n", "1", "has no column '1'"),
                Arguments.of("x,y\n1.5,\n2.5,\n", null, "no value in column 'y'"),
                Arguments.of("Width:,Height:\nBreite,Hoehe\n" + ROWS, null, "two lines"),
                Arguments.of("# 1,,\n# 2,1,2\n# 3,3,4\n", "1", "has no value"),
                Arguments.of("name x y\n   A\n   B 1 2\n", "name", "has no value"),
                Arguments.of("name x y\n  AU - -\n  BR 1 2\n", "name", "has no value"),
                Arguments.of("name x y\n  HR    \n  IT 1 2\n", "name", "has no value"),
                Arguments.of("Absorbance,\n0,675\n0,052\n", null, "--decimal-comma"),
                Arguments.of("Absorbance,\n1\n0,675\n0,052\n", null, "--decimal-comma"),
                Arguments.of("# absorbance,\n0,675\n0,052\n", null, "--decimal-comma"),
                Arguments.of("Operator:,Smith\n" + SPECTRA, null, "is sorted"),
                Arguments.of("Operator:,Smith\nSite:,Oslo\n" + SPECTRA, null, "is sorted"),
                Arguments.of("[Header]\nOperator,Smith\nSite,Oslo\n[Data]\n" + SPECTRA, null, "is sorted"),
                Arguments.of(",<2,<63\n,1,2\n", null, "--header=true"),
                Arguments.of("Spectra, raw\n0,675\n1,041\n", null, "--decimal-comma"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listAmbiguousFiles")
    void refusesAmbiguousFile(String text, String labelColumn, String expectedMessage) {
        assertThatThrownBy(() -> SampleRows.readValues(openText(text, labelColumn)))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void commentThatEndsWithACommaDoesNotSelectTheSpaceSeparator() throws IOException {
        Path file =
                Files.writeString(directory.resolve("a.csv"), "# Measured in Oslo,\n# by Smith\nsepal width\n5,5\n");

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of(), null, null, true)))
                .containsExactly(5.5f);
    }

    @Test
    void readsDecimalCommasWithoutLeadingZero() throws IOException {
        assertThat(SampleRows.readValues(openText("x\n,5\n,25\n", null))).containsExactly(0.5f, 0.25f);
    }

    @Test
    @ExpectedToFail("K170: a cell of numbers in free text has the form of a vector among error messages")
    void freeTextWithACellOfDecimalsIsNoList() throws IOException {
        for (Path file : writeTextColumn("Results", DECIMALS, "Methods", "Summary")) {
            assertThat(SampleRows.readValues(file, ReadOptions.DEFAULT)).hasSize(8);
        }
        assertThat(SampleRows.readValues(SampleRows.getResource("candidates-prose.parquet"), ReadOptions.DEFAULT))
                .containsExactly(10, 20, 30, 40);
    }

    @Test
    void listBelowErrorMessagesIsAmbiguous() throws IOException {
        for (Path file : writeTextColumn("timeout 1", "timeout 2", DECIMALS)) {
            assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                    .hasMessageContaining("both hold lists");
        }
    }

    @Test
    void listsBelowFailureMarkersAreAmbiguous() throws IOException {
        for (Path file : writeTextColumn("failed", "failed", "failed", DECIMALS, "failed", DECIMALS)) {
            assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                    .hasMessageContaining("both hold lists");
        }
    }

    @Test
    @ExpectedToFail("K7: between spaces, an unnamed index and an empty column have the form of aligned text")
    void readsUnnamedIndexBesideAnEmptyColumn() throws IOException {
        assertThat(SampleRows.readValues(openText(" x y name\n0.5 1.5 2.5 \n", "name")))
                .containsExactly(1.5f, 2.5f);
    }

    @Test
    @ExpectedToFail("K7: a title in the second of two columns has the form of a header with an unnamed index")
    void readsFirstColumnBelowAnIndentedTitle() throws IOException {
        assertThat(SampleRows.readValues(openText(",Results\n1.5,2.5\n", null))).containsExactly(1.5f, 2.5f);
    }

    @Test
    @ExpectedToFail("K218: metadata above the header has the form of a header above unknown units")
    void readsHeaderBelowUnmarkedMetadata() throws IOException {
        assertThat(openText("Operator,Smith\nx,y\n" + ROWS, null).getColumnNames())
                .containsExactly("x", "y");
    }

    @Test
    @ExpectedToFail("K218: an empty spreadsheet row has the form of a row of nulls")
    void skipsEmptyRowBelowTheHeader() throws IOException {
        assertThat(SampleRows.readValues(openText("x;y\n;\n1;2\n", null))).containsExactly(1, 2);
    }

    @Test
    @ExpectedToFail("K218: a page heading above repeated names has the form of merged cells")
    void skipsPageHeadingAboveRepeatedNames() throws IOException {
        assertThat(SampleRows.readValues(openText("Report,,,Page one\nx,y,x,y\n" + ROW, null)))
                .containsExactly(1, 2, 3, 4);
    }

    /** Returns a CSV and a JSON Lines file with {@code cells} beside a list column. */
    private List<Path> writeTextColumn(String... cells) throws IOException {
        List<String> csvLines = Stream.concat(
                        Stream.of("text,v"), Stream.of(cells).map(cell -> cell + ",[1 2]"))
                .toList();
        List<String> jsonLines = Stream.of(cells)
                .map(cell -> "{\"text\": \"" + cell + "\", \"v\": [1, 2]}")
                .toList();
        return List.of(
                Files.write(directory.resolve("a.csv"), csvLines),
                Files.write(directory.resolve("a.jsonl"), jsonLines));
    }

    private VectorFiles openText(String text, String labelColumn) throws IOException {
        return SampleRows.openFile(
                Files.writeString(directory.resolve("a.csv"), text), SampleRows.selectLabels(labelColumn));
    }
}
