package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The default vector is never chosen beside, or within, data that cannot be read. */
class VectorCandidatesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "records.hdf5",
                "records-latest.hdf5",
                "records.npz",
                "arrays.npz",
                "lists.npz",
                "tuples.npz",
                "empty-first.npz",
                "text.parquet",
                "large-text.parquet",
                "json.parquet"
            })
    void unreadableColumnOfVectorsIsAmbiguous(String name) throws IOException {
        assertAmbiguous(SampleRows.getResource("candidates-" + name), 10, 20, 30, 40);
    }

    @ParameterizedTest
    @CsvSource({"records.hdf5, metadata", "records.npz, metadata"})
    void reportsOmittedColumnsOfBinaryFiles(String name, String omittedName) throws IOException {
        ReadOptions ignoresOther = SampleRows.selectColumns(List.of(), List.of("other"), null);

        assertThat(listMessages(SampleRows.getResource("candidates-" + name), ignoresOther))
                .singleElement()
                .asString()
                .endsWith("(1): " + omittedName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"key-column.parquet", "named-index.parquet"})
    void refusesKeyInParquetUntilItIsIgnored(String name) throws IOException {
        Path file = SampleRows.getResource(name);

        assertThatThrownBy(() -> SampleRows.openFile(file, ReadOptions.DEFAULT))
                .hasMessageContainingAll("pk", "--ignore-column");
        assertThat(SampleRows.openFile(file, SampleRows.selectColumns(List.of(), List.of("pk"), null))
                        .getDimension())
                .isEqualTo(2);
    }

    @Test
    void refusesPandasStoreUnlessAMatrixInItIsNamed() throws IOException {
        Path file = SampleRows.getResource("candidates-pandas.hdf5");

        for (ReadOptions options : List.of(ReadOptions.DEFAULT, selectVector("df"))) {
            assertThatThrownBy(() -> SampleRows.readValues(file, options))
                    .hasMessageContaining("'df' was written by pandas");
        }
        assertThat(SampleRows.readValues(file, selectVector("df/block0_values")))
                .containsExactly(0.5f, 0.25f, 1.5f, 1.25f);
    }

    private static void assertAmbiguous(Path file, float... expectedBoxes) throws IOException {
        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                .hasMessageContainingAll("other", "box", "--vector-column");
        assertThat(SampleRows.readValues(file, selectVector("box"))).containsExactly(expectedBoxes);
    }

    private static List<String> listMessages(Path file, ReadOptions options) throws IOException {
        return VectorFiles.open(List.of(LocalFile.describeFile(file)), options).listMessages();
    }

    private static ReadOptions selectVector(String column) {
        return SampleRows.selectColumns(List.of(column), List.of(), null);
    }
}
