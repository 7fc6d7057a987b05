package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.MatchedFile;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void tableAfterAHeaderlessFileIsRefused() throws IOException {
        Path headerless = writeFile("0.csv", "0.5,1.5\n");
        Path table = writeFile("1.csv", "y,x\n4.5,3.5\n");

        assertThatThrownBy(() -> loadFiles(2, 1, headerless, table))
                .hasMessageContainingAll("1.csv", "--vector-column");
    }

    @Test
    void loadStoresItsSchemaAndLaterLoadsObeyIt() throws IOException {
        Path renamed = writeFile("3.csv", "b,a\n6.5,5.5\n");
        try (GngTreeClient client = createClient()) {
            assertThat(client.commitImport(loadFiles(2, 1, writeFile("1.csv", "x,y\n1.5,2.5\n")), 1)
                            .columnNames())
                    .containsExactly("x", "y");
            Path copy = writeFile("2.csv", "y,note,x\n2.5,a,1.5\n");

            assertThat(client.commitImport(loadFiles(2, 1, copy), 1).matchedFiles())
                    .containsExactly(new MatchedFile(copy.toString(), MatchedFile.Outcome.SKIPPED, 1));
            assertThatThrownBy(() -> loadFiles(2, 1, renamed)).hasMessageContaining("--column-map");
        }
    }

    @Test
    void loadReadsTheLabelColumnOfTheDataset() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "name,x,y\na,1.5,2.5\n"), "--label-column=name"), 1);
        try (GngTreeClient client = createClient()) {
            client.commitImport(loadFiles(2, 1, writeFile("2.csv", "y,x,name\n4.5,3.5,b\n")), 1);

            assertThat(client.listFiles(dataset))
                    .extracting(ImportedFile::labelled)
                    .containsExactly(true, true);
        }
    }

    @Test
    void repeatedLoadCannotEndAFileAtAStoredChunk() throws IOException {
        try (GngTreeClient client = createClient()) {
            ImportSession session = client.beginImport(dataset, new ImportRequest(2, 0), null);
            int chunkRowCount = session.maxChunkRowCount();
            String path = writeFile("1.csv", formatRows(0, chunkRowCount + 2)).toString();
            IntConsumer loadRows = createLoader(client, session, path);
            loadRows.accept(chunkRowCount + 2);

            assertThatThrownBy(() -> loadRows.accept(chunkRowCount)).hasMessageContaining("but row_count is");
            assertThatThrownBy(() -> loadRows.accept(chunkRowCount + 1))
                    .hasMessageContaining("another name or row_count");
        }
    }

    @Test
    void wrongRowCountOfZeroIsRefused() throws IOException {
        Path path = writeFile("1.csv", formatRows(0, 3));

        assertThatThrownBy(() -> loadFiles(2, 0, path)).hasMessageContaining("row_count");
    }

    /** The first load stores the first chunk, and the second one the rest. */
    @ParameterizedTest
    @ValueSource(strings = {"1.csv", "2.csv"})
    void loadsWithoutARevisionDoNotCombineTwoTargetsOfALink(String secondTarget) throws IOException {
        try (GngTreeClient client = createClient()) {
            ImportSession session = client.beginImport(dataset, new ImportRequest(2, 1), null);
            int rowCount = session.maxChunkRowCount() + 1;
            String rows = "0.5,0.25\n".repeat(rowCount);
            Path first = writeFile("1.csv", rows);
            Files.setLastModifiedTime(writeFile("2.csv", rows.replace("0.5", "1.5")), Files.getLastModifiedTime(first));
            String link = setLink("current.csv", "1.csv").toString();
            IntConsumer loadRows = createLoader(client, session, link);
            // The excess row makes the load fail after its first chunk.
            assertThatThrownBy(() -> loadRows.accept(rowCount + 1)).hasMessageContaining("truncated");
            setLink("current.csv", secondTarget);
            loadRows.accept(rowCount);

            if (secondTarget.equals("1.csv")) {
                assertThat(client.commitImport(session.id(), 2).rowCount()).isEqualTo(rowCount);
            } else {
                assertThatThrownBy(() -> client.commitImport(session.id(), 2))
                        .hasMessageContaining("has changed while it was loaded");
            }
        }
    }

    /** Returns a function that loads {@code path} into {@code session} with a row count, and without a revision. */
    private static IntConsumer createLoader(GngTreeClient client, ImportSession session, String path) {
        return rowCount -> client.loadFiles(
                session.id(),
                new LoadRequest(
                        List.of(new LoadRequest.SourceFile(path, path, null, rowCount)),
                        null,
                        null,
                        null,
                        null,
                        null,
                        null));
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
