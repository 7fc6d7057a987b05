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

    private float[] readValues(String name, String text, Charset charset, ReadOptions options) throws IOException {
        return SampleRows.readValues(
                SampleRows.openFile(Files.writeString(directory.resolve(name), text, charset), options));
    }
}
