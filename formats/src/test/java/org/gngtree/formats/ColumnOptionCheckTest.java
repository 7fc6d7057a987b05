package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gngtree.api.DatasetSchema;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnOptionCheckTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "bytes.npy, 1",
        "stored.npz, 1",
        "contiguous.hdf5, 1",
        "contiguous.hdf5, train/1",
        "links-only-matrix.hdf5, run/absent"
    })
    void refusesIgnoredNameThatNoFileHas(String fileName, String name) {
        assertThatThrownBy(() -> SampleRows.openFile(SampleRows.getResource(fileName), ignoreColumn(name)))
                .hasMessageContaining("'" + name + "' for --ignore-column");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.npy", "a.fbin", "a.fvecs"})
    void refusesVectorColumnsOfAPlainMatrix(String fileName) throws IOException {
        Path file = SampleRows.writeFile(directory.resolve(fileName), SampleRows.createRows());
        ReadOptions options = SampleRows.selectColumns(List.of("4", "3"), List.of(), null);

        assertThatThrownBy(() -> SampleRows.openFile(file, options)).hasMessageContaining("'4' for --vector-column");
    }

    @Test
    void acceptsNameThatAnotherFileOfTheCommandHas() throws IOException {
        InputFile matrix = LocalFile.describeFile(SampleRows.getResource("bytes.npy"));
        Path table = SampleRows.writeFile(directory.resolve("a.csv"), SampleRows.createRows());

        for (Path path : List.of(table, SampleRows.getResource("stored.npz"))) {
            InputFile other = LocalFile.describeFile(path);
            assertThat(VectorFiles.inspectFiles(List.of(matrix, other), ignoreColumn("name")))
                    .hasSize(2);
            assertThat(VectorFiles.inspectFiles(List.of(matrix), ignoreColumn("name"), List.of(other)))
                    .hasSize(1);
        }
    }

    @Test
    void refusesAxisNumbersForAMatrixBesideATable() throws IOException {
        InputFile matrix =
                LocalFile.describeFile(SampleRows.writeFile(directory.resolve("a.npy"), List.of(new float[2])));
        InputFile table = LocalFile.describeFile(Files.writeString(directory.resolve("a.csv"), "0.5,1.5\n"));
        ReadOptions options = SampleRows.selectColumns(List.of("2", "1"), List.of(), null);

        assertThatThrownBy(() -> VectorFiles.inspectFiles(List.of(matrix, table), options))
                .hasMessageContaining("--vector-column");
        assertThat(VectorFiles.inspectFiles(List.of(table), options, List.of(matrix)))
                .hasSize(1);
        assertThat(VectorFiles.inspectFiles(
                        List.of(matrix, table), SampleRows.selectColumns(List.of("1", "2"), List.of(), null)))
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "1, 0", "y, x", "2, Hoehe"})
    void refusesColumnMapThatReordersTheAxesOfAMatrix(String xColumn, String yColumn) throws IOException {
        ReadOptions options = mapAxes(List.of("x", "y"), Map.of("x", xColumn, "y", yColumn));

        for (String fileName : List.of("a.npy", "a.fbin")) {
            Path matrix = SampleRows.writeFile(directory.resolve(fileName), List.of(new float[2]));
            assertThatThrownBy(() -> SampleRows.openFile(matrix, options)).hasMessageContaining("--column-map");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "0, 1", "3, 2", "Breite, Hoehe"})
    void acceptsColumnMapThatCannotReorderAMatrix(String xColumn, String yColumn) throws IOException {
        Path matrix = SampleRows.writeFile(directory.resolve("a.npy"), List.of(new float[2]));
        ReadOptions options = mapAxes(List.of("x", "y"), Map.of("x", xColumn, "y", yColumn));

        assertThat(SampleRows.openFile(matrix, options).getRowCount()).isEqualTo(1);
    }

    @Test
    void refusesColumnMapThatReordersAListOrUnnamedAxes() throws IOException {
        Path list = Files.writeString(directory.resolve("a.jsonl"), "{\"v\": [0.5, 1.5]}");
        ReadOptions listOptions = mapAxes(List.of("x", "y"), Map.of("x", "2", "y", "1")).toBuilder()
                .setVectorColumns(List.of("v"))
                .build();
        Path text = Files.writeString(directory.resolve("a.csv"), "0.5,1.5\n");

        assertThatThrownBy(() -> SampleRows.openFile(list, listOptions)).hasMessageContaining("--column-map");
        assertThatThrownBy(() -> SampleRows.openFile(text, mapAxes(List.of(), Map.of("1", "2", "2", "1"))))
                .hasMessageContaining("--column-map");
    }

    @Test
    void acceptsColumnNumberOfAListOrALabel() throws IOException {
        Path list = Files.writeString(directory.resolve("a.csv"), "7;[0.5, 1.5]\n");
        Path text = Files.writeString(directory.resolve("b.csv"), "0.5,7,1.5\n");
        ReadOptions labelOptions =
                mapAxes(List.of(), Map.of("1", "2")).withSchema(new DatasetSchema(2, List.of(), "1", List.of(), false));

        assertThat(SampleRows.openFile(list, mapAxes(List.of("v"), Map.of("v", "2")))
                        .getDimension())
                .isEqualTo(2);
        assertThat(SampleRows.openFile(text, labelOptions).getDimension()).isEqualTo(2);
    }

    private static ReadOptions mapAxes(List<String> axisNames, Map<String, String> columnMap) {
        return ReadOptions.DEFAULT.toBuilder()
                .setSchema(new DatasetSchema(2, axisNames, null, List.of(), false))
                .setColumnMap(columnMap)
                .build();
    }

    private static ReadOptions ignoreColumn(String name) {
        return SampleRows.selectColumns(List.of(), List.of(name), null);
    }
}
