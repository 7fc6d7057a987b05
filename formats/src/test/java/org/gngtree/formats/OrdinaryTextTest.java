package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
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
                Arguments.of("Operator,Smith\nx,y\n1,2\n3,4\n", null, "x,y"),
                Arguments.of("Operator,Smith\nNa,K\n1,2\n3,4\n", null, "Na,K"),
                Arguments.of("Operator:,Smith\nNa,K\n" + ROWS, null, "Na,K"),
                Arguments.of("Report,Draft\nSite,Oslo\nwidth,height\n" + ROWS, null, "width,height"),
                Arguments.of("# site,Oslo,spring,dry\nN,P,K,S\n" + ROW, null, "N,P,K,S"),
                Arguments.of("Site:,Oslo\n" + ROWS, null, ""),
                Arguments.of(",Operator:,Smith\n,Site:,Oslo\n,1,2\n,3,4\n", null, ""),
                Arguments.of("Sample:,Glass\nEnergy,Counts\n" + ROWS, null, "Energy,Counts"),
                Arguments.of("Operator:,Smith\n[Data]\nnm,Abs\n" + ROWS, null, "nm,Abs"),
                Arguments.of("# exported,,\nname,x,y\n,,\n" + LABELLED_ROWS, "name", "x,y"),
                // Headers that resemble metadata
                Arguments.of("site,depth\n" + ROWS, null, "site,depth"),
                Arguments.of("site,depth\ncode,m\n1,2\n3,4\n", null, "site,depth"),
                Arguments.of("Site,Depth\nmm,kg\n" + ROWS, null, "Site,Depth"),
                Arguments.of("Time:,Value\n" + ROWS, null, "Time:,Value"),
                Arguments.of("temperature,voltage\nC,V\n" + ROWS, null, "temperature,voltage"),
                Arguments.of("Time:,Value\ns,V\n" + ROWS, null, "Time:,Value"),
                Arguments.of(",Site:,Value\n7,1,2\n5,3,4\n", null, "Site:,Value"),
                // Aligned text
                Arguments.of("  x width\n1.0   2.0\n3.0   4.0\n", null, "x,width"),
                Arguments.of(" x y\n+1  2\n 3  4\n", null, "x,y"),
                Arguments.of(" 1001 1 2\n 1002 3 4\n", "1", ""),
                Arguments.of("x ,y\n1 ,2\n3 ,4\n", null, "x,y"),
                Arguments.of("1 , 2\n3 , 4\n", null, ""),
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
                Arguments.of("width,height\nGroup,Control\n" + ROWS, null, "two lines"),
                Arguments.of("width,height\nCH1,CH2\n" + ROWS, null, "two lines"),
                Arguments.of("site,turbidity\ncode,NTU\n1,2\n", null, "two lines"),
                Arguments.of("site,Oslo,Bergen\nelement,Fe,Zn\n0.5,1.5,2.5\n", null, "two lines"),
                Arguments.of("# force,viscosity,temperature\nN,P,K\n1.5,2,3\n", null, "two lines"),
                Arguments.of("Blank,,\ns1,1,2\ns2,3,4\ns3,5,6\n", "1", "has no value"),
                Arguments.of("Blank,,\n\ns1,1,2\ns2,3,4\n", "1", "has no value"),
                Arguments.of("spectra/blank,,\nspectra/s1,1,2\nspectra/s2,3,4\nspectra/s3,5,6\n", "1", "has no value"),
                Arguments.of("Lake survey,,\n,,\n" + LABELLED_ROWS, "1", "title, delete it"),
                Arguments.of("Lake survey;;\nOslo;;\n\na;1;2\nb;3;4\n", "1", "title, delete it"),
                Arguments.of("Results,\ns1,1\ns2,2\ns3,3\ns4,4\n", "1", "title, delete it"),
                Arguments.of("Operator,Smith\nMaterial,Glass\n" + SPECTRA, null, "two lines"),
                Arguments.of("Instrument,Nanodrop\nMaterial,Glass\nNa,K\n" + ROWS, null, "two lines"),
                Arguments.of("Sample:,Glass\n,Counts\n0.5,1.5\n0.25,2.5\n", null, "two lines"),
                Arguments.of("Operator,Smith\n" + SPECTRA, null, "is sorted"),
                Arguments.of("Oslo,,\n,,\nBergen,1,2\n", "1", "has no value"),
                Arguments.of("Blank,,\n,,\ns1,1,2\n,3,4\n", "1", "has no value"),
                Arguments.of("Blank,,\n\ns1,1,2\n\ns2,3,4\n", "1", "has no value"),
                Arguments.of("Blank,-,-\n,,\n" + LABELLED_ROWS, "1", "has no column '1'"),
                Arguments.of("Site,Depth\nNTU,PSU\n" + ROWS, null, "two lines"),
                Arguments.of(",Results\n,\n16,10\n", null, "a title or a header"),
                Arguments.of("Oslo 0,25\nBergen 1,5\n", "1", "--decimal-comma"),
                Arguments.of("x y name\n  Oslo\n1 2 Bergen\n", "name", "has no value"),
                Arguments.of("Results,,\n,,\nBlank,,\n" + LABELLED_ROWS, "1", "(line 1) has no value"),
                Arguments.of("Annual report,,\nMemo,1,2\nA letter,3,4\nMemo,5,6\n", "1", "has no value"),
                Arguments.of("# Oslo, Norway,\nname,x,y\n,,\n" + LABELLED_ROWS, "name", "only empty fields"),
                Arguments.of(",Results\n1.5,2.5\n", null, "a title or a header"),
                Arguments.of(" x y name\n0.5 1.5 2.5 \n", "name", "an empty column"),
                Arguments.of(" name x y\n0  1.5 2.5\n1  3.5 4.5\n", "name", "an empty column"),
                Arguments.of(" 1.5 2.5\n 3.5 4.5\n", "1", "an empty column"),
                Arguments.of(",5 ,75\n", null, "--decimal-comma"),
                Arguments.of("1,5 ,75\n2,25 ,5\n", null, "--decimal-comma"),
                Arguments.of("name,x\n,-\n,55\n", "name", "has no value"),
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

    /** The text, and the option that its refusal names. */
    static Stream<Arguments> listDecidingOptions() {
        return Stream.of(
                Arguments.of("Report,,,Page one\nx,y,x,y\n" + ROW, "--header", false),
                Arguments.of("Size,,Mass,\nv,v,v,v\n" + ROW, "--header", false),
                Arguments.of(",Results\n" + ROWS, "--header", false),
                Arguments.of(",x\n0.5,1\n1.5,2\n2.5,3\n3.5,4\n", "--header", true),
                Arguments.of(",1e1 ,2e1\n,3e1 ,4e1\n", "--decimal-comma", true),
                Arguments.of("1 ,2\n3 ,4\n", "--decimal-comma", false));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listDecidingOptions")
    void readsFileWithTheSuggestedOption(String text, String option, Boolean value) throws IOException {
        boolean isHeaderOption = option.equals("--header");
        ReadOptions options = new ReadOptions(
                List.of(), List.of(), null, isHeaderOption ? value : null, isHeaderOption ? null : value);
        Path file = Files.writeString(directory.resolve("a.csv"), text);

        assertThatThrownBy(() -> SampleRows.openFile(file, ReadOptions.DEFAULT))
                .hasMessageContaining(option + "=" + value);
        assertThat(SampleRows.readValues(file, options)).containsExactly(1, 2, 3, 4);
    }

    /** The text, its label column, the edit that its refusal names, and the edited text. */
    static Stream<Arguments> listSuggestedEdits() {
        return Stream.of(
                Arguments.of("x,y\n-,-\n" + ROWS, null, "units, delete it", "x,y\n" + ROWS),
                Arguments.of("Glass,,\n" + LABELLED_ROWS, "1", "title, delete it", LABELLED_ROWS),
                Arguments.of("x;y\n;\n1;2\n;\n3;4\n", null, "add a title line", "Glass\nx;y\n;\n1;2\n;\n3;4\n"),
                Arguments.of("1.0,2\n,\n3,4\n", null, "add a title line", "Glass\n1.0,2\n,\n3,4\n"),
                Arguments.of("x\n1\n\n2\n3\n4\n", null, "delete such lines;", "x\n1\n2\n3\n4\n"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listSuggestedEdits")
    void readsFileAfterTheSuggestedEdit(String text, String labelColumn, String advice, String editedText)
            throws IOException {
        assertThatThrownBy(() -> openText(text, labelColumn)).hasMessageContaining(advice);
        assertThat(SampleRows.readValues(openText(editedText, labelColumn))).containsExactly(1, 2, 3, 4);
    }

    @ParameterizedTest(name = "{index}")
    @ValueSource(
            strings = {
                ",0,1\n0,5,6\n",
                "\ufeff,0,1\n0,5,6\n",
                "\ufeff\"\",0,1\n0,5,6\n",
                "0,1\n0.5,2\n",
                "400,410\n0.5,0.25\n",
                "0,1,2,3,4,5,6,7\n9,9,4,1,8,2,0,3\n"
            })
    void refusesRepeatedHeaderOfNumbers(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), text.repeat(2));

        assertThatThrownBy(() -> SampleRows.openFile(file, new ReadOptions(List.of(), List.of(), null, true, null)))
                .hasMessageContaining("(line 3) repeats the header");
    }

    @ParameterizedTest(name = "{index}")
    @ValueSource(strings = {"0,1\n0,1\n1,1\n", ",0,1\n,0,1\n,1,1\n", ",0,1\n0,0,1\n1,1,1\n", "0,1\n0.0,1.0\n1.0,1.0\n"})
    void readsRowWithTheValuesOfTheHeader(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), text);

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of(), null, true, null)))
                .containsExactly(0, 1, 1, 1);
    }

    @Test
    void refusesRepeatedWavelengthsWithoutAnOption() {
        String header = "400,410,420,430\n";
        String text = header + "0.1,0.2,0.3,0.4\n0.5,0.6,0.7,0.8\n" + header + "0.2,0.3,0.4,0.5\n0.6,0.7,0.8,0.9\n";

        assertThatThrownBy(() -> openText(text, null)).hasMessageContaining("is sorted");
    }

    @Test
    void readsTrajectoryThatRepeatsItsFirstRow() throws IOException {
        StringBuilder text = new StringBuilder("1,0\n".repeat(10));
        for (int row = 1; row <= 200; row++) {
            text.append((1 + Math.sin(row)) + "," + Math.cos(row) + "\n");
        }

        assertThat(openText(text.toString(), null).getRowCount()).isEqualTo(210);
    }

    @Test
    void readsRepeatedRowsOfFlags() throws IOException {
        assertThat(openText("1,0\n0,1\n".repeat(10), null).getRowCount()).isEqualTo(20);
    }

    @Test
    @ExpectedToFail("K218: left-aligned integers have the form of decimal commas between spaces")
    void readsLeftAlignedIntegers() throws IOException {
        assertThat(SampleRows.readValues(openText("425   ,460\n38    ,679\n", null)))
                .containsExactly(425, 460, 38, 679);
    }

    @Test
    @ExpectedToFail(
            "K218: an indented header above trailing spaces has the form of an unnamed index and an empty column")
    void readsTrailingSpacesBelowAnIndentedHeader() throws IOException {
        assertThat(SampleRows.readValues(openText(" x y\n1.5 2.5 \n", null))).containsExactly(1.5f, 2.5f);
    }

    @Test
    @ExpectedToFail("K218: a ranking of eight columns can equal the default header")
    void readsRankingThatEqualsTheHeader() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "0,1,2,3,4,5,6,7\n1,0,3,2,5,4,7,6\n".repeat(2));

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of(), null, true, null)))
                .hasSize(24);
    }

    @Test
    @ExpectedToFail("K7: a repeated header of a few integers equals a row of integers")
    void refusesRepeatedHeaderAmongIntegers() throws IOException {
        refusesRepeatedHeaderOfNumbers("0,1\n1,1\n");
    }

    @Test
    @ExpectedToFail("K218: a padded title has the form of a labelled row without values")
    void skipsPaddedTitleWithoutAHeader() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "Glass,,\n,,\n" + LABELLED_ROWS);

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of(), "1", false, null)))
                .containsExactly(1, 2, 3, 4);
    }

    @Test
    @ExpectedToFail(
            "K7: a title in the second of two columns has the form of a header with an unnamed index of integers")
    void readsFirstColumnBelowAnIndentedTitle() throws IOException {
        assertThat(SampleRows.readValues(openText(",Results\n15,2.5\n", null))).containsExactly(15, 2.5f);
    }

    @Test
    @ExpectedToFail(
            value = "K7: between spaces, the header of a Series has the form of an indented title above two columns",
            withExceptions = AssertionError.class)
    void omitsUnnamedIndexOfASpaceSeparatedSeries() throws IOException {
        assertThat(SampleRows.readValues(openText(" height\n0.25 1.5\n0.75 2.5\n", null)))
                .containsExactly(1.5f, 2.5f);
    }

    @Test
    @ExpectedToFail(
            value =
                    "K7: between spaces, an empty label before headerless integers has the form of an indented numeric label",
            withExceptions = AssertionError.class)
    void readsAllIntegersAfterAnEmptyLabel() throws IOException {
        assertThat(SampleRows.readValues(openText(" 15 2\n 31 4\n", "1"))).containsExactly(15, 2, 31, 4);
    }

    @Test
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
