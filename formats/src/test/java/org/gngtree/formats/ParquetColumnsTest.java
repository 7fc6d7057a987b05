package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Parquet columns that are read are those that the options name, or the only ones that can be meant. */
class ParquetColumnsTest {
    @ParameterizedTest
    @CsvSource({
        "names, x Ridge.Width",
        "names, data.embedding",
        "map, x y",
        "list-names, f.array",
        "list-names, f.bag.values",
        "list-names, f.list.values",
        "list-names, g.array"
    })
    void readsColumnsByTheirFullPaths(String name, String columns) throws IOException {
        VectorFile file = openFile(name, columns, null);
        float[] values = new float[4];

        try (VectorFile.RowCursor cursor = file.openCursor()) {
            cursor.readRows(0, 2, values, 0);
        }
        assertThat(values).containsExactly(0.5f, 0.25f, 1.5f, 1.25f);
    }

    @ParameterizedTest
    @CsvSource({"id, a, b", "examiner.id, other, other"})
    void readsLabelsByTheirFullPath(String column, String expectedFirst, String expectedSecond) throws IOException {
        try (VectorFile.RowCursor cursor = openFile("names", "x", column).openCursor()) {
            assertThat(cursor.readRows(0, 2, new float[2], 0)).containsExactly(expectedFirst, expectedSecond);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "nested-list, all hold lists",
        "decimal-list, all hold lists",
        "map, is part of a map",
        "records, another can hold the vector"
    })
    void storesNoOtherColumnInPlaceOfTheVector(String name, String expectedCause) {
        assertThatThrownBy(() -> openFile(name, null, null)).hasMessageContainingAll(expectedCause, "--vector-column");
    }

    @Test
    void refusesNameThatMatchesTwoColumnsInOtherLetterCases() {
        assertThatThrownBy(() -> openFile("names", "x", "key")).hasMessageContaining("several columns named 'key'");
    }

    @Test
    void refusesFieldOfANullRecord() {
        assertThatThrownBy(() -> openFile("names", "nullable.x", null))
                .hasMessageContaining("row 1 has null or NaN in column 'nullable.x'");
    }

    private static VectorFile openFile(String name, String columns, String labelColumn) throws IOException {
        List<String> vectorColumns = columns == null ? List.of() : List.of(columns.split(" ", -1));
        return SampleRows.openFile(
                        SampleRows.getResource("columns-" + name + ".parquet"),
                        SampleRows.selectColumns(vectorColumns, List.of(), labelColumn))
                .getFiles()
                .getFirst();
    }
}
