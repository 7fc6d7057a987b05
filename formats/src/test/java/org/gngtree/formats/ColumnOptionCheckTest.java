package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    private static ReadOptions ignoreColumn(String name) {
        return SampleRows.selectColumns(List.of(), List.of(name), null);
    }
}
