package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The workers check the files of a {@code load} request that no command has inspected. */
class DirectLoadIT extends ImportFixture {
    @ParameterizedTest
    @CsvSource({"bytes.npy, -1", "contiguous.hdf5, -1", "contiguous.hdf5, 1"})
    void wrongRowCountOfAMatrixIsRefused(String name, int difference) throws IOException {
        Path path = Files.copy(Path.of("../formats/src/test/resources/samples", name), directory.resolve(name));
        VectorFile file = VectorFiles.inspectFiles(List.of(LocalFile.describeFile(path)), ReadOptions.DEFAULT)
                .getFirst();

        assertThatThrownBy(() -> loadFiles(file.dimension(), file.rowCount() + difference, path))
                .hasMessageContaining("but row_count is");
    }

    @Test
    void textWithFurtherRowsIsRefused() throws IOException {
        Path path = writeFile("1.csv", formatRows(0, 3));

        assertThatThrownBy(() -> loadFiles(2, 2, path)).hasMessageContaining("has 3 rows, but row_count is 2");
    }

    @Test
    void tablesAreReadInTheColumnOrderOfTheFirst() throws IOException {
        long importId = loadFiles(2, 1, writeFile("1.csv", "x,y\n1.5,2.5\n"), writeFile("2.csv", "y,x\n4.5,3.5\n"));

        try (GngTreeClient client = createClient()) {
            client.commitImport(importId, 2);
            assertThat(client.getRow(dataset, 1).vector()).containsExactly(3.5f, 4.5f);
        }
    }

    @Test
    @ExpectedToFail("K230: a first file without column names makes a load read all tables by position")
    void tablesAfterAHeaderlessFileAreReadInOneColumnOrder() throws IOException {
        long importId = loadFiles(
                2,
                1,
                writeFile("0.csv", "0.5,1.5\n"),
                writeFile("1.csv", "x,y\n1.5,2.5\n"),
                writeFile("2.csv", "y,x\n4.5,3.5\n"));

        try (GngTreeClient client = createClient()) {
            client.commitImport(importId, 3);
            assertThat(client.getRow(dataset, 2).vector()).containsExactly(3.5f, 4.5f);
        }
    }

    @Test
    void wrongRowCountOfZeroIsRefused() throws IOException {
        Path path = writeFile("1.csv", formatRows(0, 3));

        assertThatThrownBy(() -> loadFiles(2, 0, path)).hasMessageContaining("row_count");
    }

    private long loadFiles(int dimension, long rowCount, Path... paths) {
        List<LoadRequest.SourceFile> files = Stream.of(paths)
                .map(path -> new LoadRequest.SourceFile(path.toString(), path.toString(), null, rowCount))
                .toList();
        try (GngTreeClient client = createClient()) {
            long importId = client.beginImport(dataset, new ImportRequest(dimension, rowCount), null)
                    .id();
            client.loadFiles(importId, new LoadRequest(files, null, null, null, null, null, null));
            return importId;
        }
    }
}
