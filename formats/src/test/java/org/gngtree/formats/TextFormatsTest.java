package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

/** Text files as spreadsheets, Windows, pandas and NumPy save them give the same rows, or a message with the cause. */
class TextFormatsTest {
    private static final float[] EXPECTED_VALUES = {1.5f, -2, 0.25f, 4000};

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.5,-2\n0.25,4000",
                "x,y\r\n1.5,-2\r\n0.25,4E+03\r\n",
                "x,y\r1.5,-2\r.25,4000\r",
                "\ufeff1.5,-2\n0.25,4000\n",
                "x;y\n1,5;-2\n0,25;4000\n",
                "1,5;-2\n0,25;4000\n",
                "sep=;\nx;y\n1.5;-2\n0.25;4000\n",
                "x,y\n\"1,5\",-2\n\"0,25\",4000\n",
                "x\ty\n1.5\t\u22122\n0.25\t4000\n",
                "Si,Na\n1.5,-2\n0.25,4000\n",
                "# model v2 dimension 2\n1.5 -2\n0.25 4000\n",
                "# 2 2\n1.5 -2\n0.25 4000\n",
                "# model, version, size\n#\n1.5,-2\n0.25,4000\n# 2 rows\n",
                "x|y\n1.5|-2\n0.25|4000\n",
                "# x y\n1.5e+00 -2.0e+00\n2.5e-01  4.0e+03\n",
                "Weekly export,\n,\nx,y\n1.5,-2\n\n,\n0.25,4000\n,\n",
                "Weekly export\n1.5,-2\n0.25,4000\n",
                "x, y,\n 1.5, \"-2\",\n0.25\u00a0,4000,\n",
                ",0,1\n0,1.5,-2\n1,0.25,4000\n",
                ",,1.5,-2\n,,0.25,4000\n",
                "id,text,embedding\n7,a,\"[1.5, -2]\"\n8,b,[0.25  4000.]\n"
            })
    void readsCsvDialects(String text) throws IOException {
        assertThat(readValues("rows.csv", text, StandardCharsets.UTF_8, ReadOptions.DEFAULT))
                .isEqualTo(EXPECTED_VALUES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[1.5, -2]\r\n\r\n[0.25, 4e3]",
                "{\"x\": 1.5, \"y\": -2}\n{\"y\": \"4000\", \"x\": 0.25}\n",
                "{\"id\": 1, \"tags\": [\"a\"], \"v\": [1.5, -2]}\n{\"v\": [0.25, 4000], \"note\": {\"a\": null}}\n"
            })
    void readsJsonLinesDialects(String text) throws IOException {
        assertThat(readValues("rows.jsonl", text, StandardCharsets.UTF_8, ReadOptions.DEFAULT))
                .isEqualTo(EXPECTED_VALUES);
    }

    @Test
    void readsUtf16WithByteOrderMark() throws IOException {
        assertThat(readValues(
                        "rows.txt",
                        "\ufeffx\ty\r\n1.5\t-2\r\n0.25\t4000\r\n",
                        StandardCharsets.UTF_16LE,
                        ReadOptions.DEFAULT))
                .isEqualTo(EXPECTED_VALUES);
        assertThat(readValues(
                        "rows.jsonl",
                        "\ufeff[1.5,-2]\r\n[0.25,4000]\r\n",
                        StandardCharsets.UTF_16LE,
                        ReadOptions.DEFAULT))
                .isEqualTo(EXPECTED_VALUES);
    }

    static Stream<Arguments> listRefusals() {
        return Stream.of(
                Arguments.of("a.csv", "0,1\n1.5,-2\n", "--header=true"),
                Arguments.of("a.csv", "x;y\n1,500;2\n", "--decimal-comma"),
                Arguments.of("a.csv", "x;y\n1,5;2\n1.234;2\n", "row 1 (line 3) has '1.234' in column 'x'"),
                Arguments.of("a.csv", "weight\n0,34\n1,25\n", "--decimal-comma=false"),
                Arguments.of("a.csv", "3,34\n1,05\n", "--decimal-comma=false"),
                Arguments.of("a.csv", "0,34\n0,25\n", "--decimal-comma=false"),
                Arguments.of("a.tsv", "\"a\t1\t2\nb\t3\t4\n", "--quotes=false"),
                Arguments.of("a.tsv", "\"a\" b\t1\t2\nb\t3\t4\n", "--quotes=false"),
                Arguments.of("a.csv", "1,2\n#,3\n", "has '#'"),
                Arguments.of("a.csv.gz", "1,2\n", "not gzip"),
                Arguments.of("a.csv", "ID,x\n7,1.5\n", "--label-column"),
                Arguments.of("a.csv", "city,x\nOslo,1.5\n", "'Oslo' in column 'city'"),
                Arguments.of("a.csv", "#N/A,#N/A\n1,2\n", "row 0 (line 1) has '#N/A'"),
                Arguments.of("a.csv", "NA,NA\n1,2\n", "row 0 (line 1) has 'NA'"),
                Arguments.of("a.jsonl", "{\"x\":1}\n{\"x\":2,\"y\":3}", "row 1 (line 2) has the field 'y'"),
                Arguments.of("a.csv", "1.5,oops\n1,2\n", "row 0 (line 1) has 'oops'"),
                Arguments.of("a.csv", "1,2,3\n1,,3\n", "row 1 (line 2) has no value"),
                Arguments.of("a.csv", "1,2\n3f,4\n", "'3f'"),
                Arguments.of("a.csv", "1,2\n1e39,4\n", "row 1 has Infinity"),
                Arguments.of("a.csv", "x,y\n1,2\n0,1,2\n", "row 1 (line 3) has 3 fields"),
                Arguments.of("a.csv", "x,y\n\"1\",5,6\n", "the header has 2"),
                Arguments.of("a.csv", "1,2\n3,\"4", "row 1 is truncated"),
                Arguments.of("a.csv", "", "has no rows"),
                Arguments.of("a.csv", "x,y\n", "has no rows"),
                Arguments.of("a.jsonl", "[[1,2],[3,4]]", "without an enclosing array"),
                Arguments.of("a.jsonl", "{\"a\":[1],\"b\":[2]}", "--vector-column"),
                Arguments.of("a.jsonl", "{\"a\":[1]}\n{\"b\":[2]}", "row 1 (line 2) has no field 'a'"),
                Arguments.of(
                        "a.jsonl", "{\"a\":[1]}\n{\"a\":[null]}", "row 1 (line 2) has an array that contains 'null'"));
    }

    @ParameterizedTest
    @MethodSource("listRefusals")
    void namesTheCauseOfARefusal(String name, String text, String expectedMessage) {
        assertThatThrownBy(() -> readValues(name, text, StandardCharsets.UTF_8, ReadOptions.DEFAULT))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContainingAll(name, expectedMessage);
    }

    @Test
    void optionsResolveAmbiguity() throws IOException {
        ReadOptions options = new ReadOptions(List.of(), List.of("2"), null, true, true);

        assertThat(readValues("a.csv", "0;1;2\n1,500;-2;9\n0,250;4000;9\n", StandardCharsets.UTF_8, options))
                .isEqualTo(EXPECTED_VALUES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "wide-lists.csv",
                "wide-lists.tsv",
                "wide-arrays.csv",
                "wide-scalars.csv",
                "wide-savetxt.txt",
                "wide-savetxt.csv"
            })
    void readsWideRowsOfPandasAndNumpy(String name) throws IOException {
        float[] expected = new float[72];
        for (int index = 0; index < expected.length; index++) {
            expected[index] = index / 4f - 9;
        }
        VectorFiles file = SampleRows.openFile(SampleRows.getResource(name), ReadOptions.DEFAULT);

        assertThat(file.getDimension()).isEqualTo(24);
        assertThat(SampleRows.readValues(file)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0,34\n1,05\n", "weight\n0,34\n1,05\n", "weight, kg\n0,34\n1,05\n"})
    void decimalCommaOptionDecidesTheColumnCount(String text) throws IOException {
        assertThat(readValues("a.csv", text, StandardCharsets.UTF_8, selectDecimalComma(true)))
                .containsExactly(0.34f, 1.05f);
        assertThat(readValues("a.csv", text, StandardCharsets.UTF_8, selectDecimalComma(false)))
                .containsExactly(0, 34, 1, 5);
    }

    @Test
    void commaSeparatesOnlyQuotedNumbersWithDecimalCommas() throws IOException {
        ReadOptions options = selectDecimalComma(true);

        assertThat(readValues("a.csv", "x,y\n\"1,5\",-2\n\"0,25\",4000\n", StandardCharsets.UTF_8, options))
                .isEqualTo(EXPECTED_VALUES);
        assertThatThrownBy(() -> readValues("a.csv", "x,y\n1,2\n", StandardCharsets.UTF_8, options))
                .hasMessageContainingAll("'x,y'", "--decimal-comma=false");
    }

    /** Each text has four rows. */
    @ParameterizedTest
    @ValueSource(strings = {"\t", ",", ";", "|"})
    void strayQuotesDoNotMergeRows(String separator) throws IOException {
        String labelsFirst = "\"a\t1\t2\nb\t3\t4\nc 12\"\t5\t6\nd\t7\t8\n".replace("\t", separator);
        String labelsLast = "1\t2\td\n3\t4\t\"a\n5\t6\tb\n7\t8\tc 12\"\n".replace("\t", separator);

        assertThatThrownBy(() -> readLabels(labelsFirst, "1", null))
                .hasMessageContainingAll("row 0 (line 1)", "--quotes=false");
        assertThatThrownBy(() -> readLabels(labelsLast, "3", null))
                .hasMessageContainingAll("row 1 (line 2)", "--quotes=false");
        assertThat(readLabels(labelsFirst, "1", false)).containsExactly("\"a", "b", "c 12\"", "d");
        assertThat(readLabels(labelsLast, "3", false)).containsExactly("d", "\"a", "b", "c 12\"");
        assertThat(readLabels(labelsFirst, "1", true)).hasSize(2);
    }

    @Test
    void readsLabelsWithLineBreaksAndCommentMarks() throws IOException {
        assertThat(readLabels("1,2,\"a, b\nc, d\"\n3,4,e\n", "3", null)).containsExactly("a, b\nc, d", "e");
        assertThat(readLabels("# 1,1,2\nb,3,4\n# 3,5,6\n", "1", null)).containsExactly("# 1", "b", "# 3");
        assertThat(readLabels("#1 1 2\nb 3 4\n# 5 6\n", "1", null)).containsExactly("#1", "b", "#");
        assertThat(readLabels("# 1 2\nb 3 4\n", "1", null)).containsExactly("#", "b");
    }

    @Test
    void omitsPartitionsWithoutRowsButNotUnreadableRows() throws IOException {
        Path rows = Files.writeString(directory.resolve("part-00003.csv"), "x,y\n1.5,-2\n0.25,4000\n");
        List<Path> files = List.of(
                Files.writeString(directory.resolve("part-00000.csv"), "x,y\n"),
                Files.writeString(directory.resolve("part-00001.csv"), ""),
                Files.writeString(directory.resolve("part-00002.jsonl"), ""),
                Files.writeString(directory.resolve("sunday.csv"), "\"x\",\"y\"\r\n"),
                rows);
        Path unreadable = Files.writeString(directory.resolve("monday.csv"), "1.5:2\n");

        assertThat(SampleRows.readValues(VectorFiles.open(files))).isEqualTo(EXPECTED_VALUES);
        assertThatThrownBy(() -> VectorFiles.open(List.of(rows, unreadable)))
                .hasMessageContaining("monday.csv: has no rows");
    }

    @Test
    void skipsUnitsAndRefusesTotals() throws IOException {
        String table = "name,x,y\n,mm,mm\nsum,1.5,-2\nb,0.25,4000\n";
        ReadOptions options = SampleRows.selectLabels("name");

        assertThat(readValues("a.csv", table, StandardCharsets.UTF_8, options)).isEqualTo(EXPECTED_VALUES);
        assertThatThrownBy(() -> readValues("a.csv", table + "Total,1.75,3998\n,,\n", StandardCharsets.UTF_8, options))
                .hasMessageContainingAll("row 2", "summary");
    }

    @Test
    void reorderedColumnsMustBeNamed() throws IOException {
        List<InputFile> files = List.of(
                LocalFile.describeFile(Files.writeString(directory.resolve("a.csv"), "x,y\n1.5,-2\n")),
                LocalFile.describeFile(Files.writeString(directory.resolve("b.csv"), "y,x\n4000,0.25\n")));
        ReadOptions options = new ReadOptions(List.of("x", "y"), List.of(), null, null, null);

        assertThatThrownBy(() -> VectorFiles.open(files, ReadOptions.DEFAULT)).hasMessageContaining("in another order");
        assertThat(SampleRows.readValues(VectorFiles.open(files, options))).isEqualTo(EXPECTED_VALUES);
    }

    @Test
    void refusesLabelThatIsNotUtf8() {
        assertThatThrownBy(() -> readValues(
                        "a.csv", "name,x\nRené,1\n", StandardCharsets.ISO_8859_1, SampleRows.selectLabels("Name")))
                .hasMessageContainingAll("row 0", "CSV UTF-8");
    }

    private static ReadOptions selectDecimalComma(boolean hasDecimalComma) {
        return new ReadOptions(List.of(), List.of(), null, null, hasDecimalComma);
    }

    private List<String> readLabels(String text, String column, Boolean hasQuotes) throws IOException {
        ReadOptions options =
                new ReadOptions(List.of(), List.of(), column, null, null, hasQuotes, null, false, false, List.of());
        VectorFile file = SampleRows.openFile(Files.writeString(directory.resolve("a.csv"), text), options)
                .getFiles()
                .getFirst();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            return cursor.readRows(0, (int) file.rowCount(), new float[8], 0);
        }
    }

    private float[] readValues(String name, String text, Charset charset, ReadOptions options) throws IOException {
        return SampleRows.readValues(
                SampleRows.openFile(Files.writeString(directory.resolve(name), text, charset), options));
    }
}
