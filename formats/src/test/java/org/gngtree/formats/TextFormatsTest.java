package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text files as spreadsheets, Windows, pandas and NumPy save them give the same rows, or a message with the cause. */
class TextFormatsTest {
    private static final float[] EXPECTED_VALUES = {1.5f, -2, 0.25f, 4000};

    @TempDir
    Path directory;

    @Test
    void readsUtf16WithByteOrderMark() throws IOException {
        assertThat(readValues(
                        "rows.txt",
                        "\ufeffx\ty\r\n1.5\t-2\r\n0.25\t4000\r\n",
                        StandardCharsets.UTF_16LE,
                        SampleRows.INTEGER_OPTIONS))
                .isEqualTo(EXPECTED_VALUES);
        assertThat(readValues(
                        "rows.jsonl",
                        "\ufeff[1.5,-2]\r\n[0.25,4000]\r\n",
                        StandardCharsets.UTF_16LE,
                        SampleRows.INTEGER_OPTIONS))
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
        VectorFiles file = SampleRows.openFile(SampleRows.getResource(name), SampleRows.INTEGER_OPTIONS);

        assertThat(file.getDimension()).isEqualTo(24);
        assertThat(SampleRows.readValues(file)).isEqualTo(expected);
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
        Path rows = Files.writeString(directory.resolve("part-00003.csv"), "x,y\n1.5,2.5\n");
        List<Path> files = List.of(
                Files.writeString(directory.resolve("part-00000.csv"), "x,y\n"),
                Files.writeString(directory.resolve("part-00001.csv"), ""),
                Files.writeString(directory.resolve("part-00002.jsonl"), ""),
                Files.writeString(directory.resolve("sunday.csv"), "\"x\",\"y\"\r\n"),
                rows);
        Path unreadable = Files.writeString(directory.resolve("monday.csv"), "1.5:2\n");

        assertThat(SampleRows.readValues(VectorFiles.open(files))).containsExactly(1.5f, 2.5f);
        assertThatThrownBy(() -> VectorFiles.open(List.of(rows, unreadable)))
                .hasMessageContaining("monday.csv: has no rows");
    }

    @Test
    void skipsUnitsAndRefusesTotals() throws IOException {
        String table = "name,x,y\n,mm,mm\nsum,1.5,-2\nb,0.25,4000\n";
        ReadOptions options =
                SampleRows.selectLabels("name").toBuilder().setHasUnitsRow(true).build();

        assertThat(readValues("a.csv", table, StandardCharsets.UTF_8, options)).isEqualTo(EXPECTED_VALUES);
        assertThatThrownBy(() -> readValues("a.csv", table + "Total,1.75,3998\n,,\n", StandardCharsets.UTF_8, options))
                .hasMessageContainingAll("row 2", "summary");
    }

    @Test
    void refusesLabelThatIsNotUtf8() {
        assertThatThrownBy(() -> readValues(
                        "a.csv", "name,x\nRené,1\n", StandardCharsets.ISO_8859_1, SampleRows.selectLabels("Name")))
                .hasMessageContainingAll("row 0", "CSV UTF-8");
    }

    private List<String> readLabels(String text, String column, Boolean hasQuotes) throws IOException {
        ReadOptions options = SampleRows.selectLabels(column).toBuilder()
                .setHasHeader(false)
                .setHasQuotes(hasQuotes)
                .build();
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
