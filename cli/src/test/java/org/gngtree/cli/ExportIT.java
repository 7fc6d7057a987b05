package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ExportDirectory;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.ExportSummary;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.client.GngTreeClient;
import org.gngtree.client.LocalExportDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports and restores with the command, through this process and on the workers. */
class ExportIT extends ImportFixture {
    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void restoredDatasetHasTheSameRowsAndHoldsTheSameFiles(String route) throws IOException {
        Path nightly = directory.resolve("nightly");
        assertRowCount(
                runImport(
                        writeRows("nightly/a.csv", 0),
                        "--vector-column=x",
                        "--label-column=name",
                        "--attribute-column=person,day"),
                300);
        assertRowCount(runImport(writeRows("nightly/removed.csv", 300)), 600);
        runCommand("remove-file", "--id=2").assertSuccess();
        assertRowCount(
                runImport(writeFile("nightly/b.csv", "x,name,person,day\n1000.5,new,p1,\n"), "--replace-by=person"),
                201);
        runImport(writeFile("nightly/jane.csv", "x,name,person,day\n2000.5,last,jane,\n"))
                .assertSuccess();
        runCommand("delete-rows", "--filter", "{\"person\": {\"in\": [\"p0\", \"jane\"]}}")
                .assertSuccess();
        buildIndex();
        Path output = directory.resolve("backups/first");
        try (GngTreeClient client = createClient()) {
            DatasetStatus original = client.getDataset(dataset);
            List<StoredRow> rows = LongStream.of(2, 299, 600)
                    .mapToObj(id -> client.getRow(dataset, id))
                    .toList();

            assertRowCount(runCommand("export", "--output", output, route), 101);
            runCommand("export", "--output", output, route).assertFailure("new or empty directory");
            runCommand("restore", output, route).assertFailure("already exists");
            client.deleteDataset(dataset, null);
            assertRowCount(runCommand("restore", output, route), 101);

            assertThat(Files.readString(output.resolve(ExportDirectory.MANIFEST_NAME)))
                    .contains("a.csv")
                    .doesNotContain("jane");
            assertRowCount(runImport(nightly, "--skip-imported"), 101);
            buildIndex();
            DatasetStatus restored = client.getDataset(dataset);
            assertThat(restored.getSchema()).isEqualTo(original.getSchema());
            assertThat(restored.versions().getLast().treeDigest())
                    .isEqualTo(original.versions().getLast().treeDigest());
            assertThat(rows)
                    .allSatisfy(row -> assertThat(client.getRow(dataset, row.id()))
                            .usingRecursiveComparison()
                            .comparingOnlyFields("vector", "attributes")
                            .isEqualTo(row));
            assertThat(client.runQuery(dataset, QueryRequest.createKnn(new float[1], 2))
                            .labels())
                    .containsExactly("n2", "n5");
            assertRowCount(runImport(writeRows("next.csv", 3000)), 401);
            assertThat(client.listFiles(dataset).getLast().firstId()).isEqualTo(602);
            assertThat(findOpenImport(client)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void damagedOrIncompleteExportLeavesNothing(String route) throws IOException {
        runImport(writeRows("a.csv", 0), writeRows("b.csv", 300), "--vector-column=x")
                .assertSuccess();
        Path output = directory.resolve("export");
        try (GngTreeClient client = createClient()) {
            assertThat(client.exportDataset(dataset, output).partCount()).isEqualTo(2);
            client.deleteDataset(dataset, null);

            for (String name : new LocalExportDirectory(output).listNames()) {
                Path file = output.resolve(name);
                byte[] contents = Files.readAllBytes(file);
                byte[] damaged = contents.clone();
                damaged[damaged.length / 2] ^= 1;
                Files.write(file, damaged);
                runCommand("restore", output, route).assertFailure("damaged", name);
                Files.delete(file);
                runCommand("restore", output, route).assertFailure("not a complete export", name);
                Files.write(file, contents);

                assertThat(findOpenImport(client)).isEmpty();
                runCommand("status").assertFailure("does not exist");
            }
            assertThat(client.restoreDataset(dataset, output).rowCount()).isEqualTo(600);
        }
    }

    @Test
    void pathOfAFileWithoutRowsStaysHeldAfterARestore() throws IOException {
        Path file = writeFile("jane.csv", "x,person\n0.5,jane\n");
        runImport(file, writeFile("other.csv", "x,person\n1.5,john\n"), "--attribute-column=person")
                .assertSuccess();
        runCommand("delete-rows", "--filter", "{\"person\": {\"eq\": \"jane\"}}")
                .assertSuccess();
        Path output = directory.resolve("export");
        try (GngTreeClient client = createClient()) {
            client.exportDataset(dataset, output);
            client.deleteDataset(dataset, null);
            client.restoreDataset(dataset, output);
        }
        assertRowCount(runImport(file, "--replace"), 1);
        writeFile("jane.csv", "x,person\n0.5,jane\n2.5,mary\n");

        runImport(file).assertFailure("has the same path. That file has no rows left", "--allow-duplicates");
        runImport(file, "--replace").assertFailure("no rows left", "--allow-duplicates");

        assertRowCount(runImport(file, "--allow-duplicates"), 3);
        assertRowCount(runImport(file), 3);
        assertRowCount(runImport(writeFile("jane.csv", "x,person\n2.5,mary\n"), "--replace"), 2);
    }

    /** A client repeats a request whose connection has broken, while the first attempt continues. */
    @Test
    void attemptsThatOverlapReturnTheSameSummary() throws Exception {
        for (int index = 0; index < 48; index++) {
            writeRows("input/" + index + ".csv", index * 300);
        }
        runImport(directory.resolve("input"), "--vector-column=x").assertSuccess();
        Path output = directory.resolve("export");
        ExportLocation location = new ExportLocation(output.toString(), null);

        try (GngTreeClient client = createClient();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            Callable<ExportSummary> attempt = () -> client.writeExport(dataset, location, "overlapping-export");
            for (Future<ExportSummary> summary : executor.invokeAll(Collections.nCopies(4, attempt))) {
                assertThat(summary.get().rowCount()).isEqualTo(48 * 300);
            }
            client.deleteDataset(dataset, null);
            assertThat(client.restoreDataset(dataset, output).rowCount()).isEqualTo(48 * 300);
        }
    }

    @Test
    void workersStayWithinTheirAllowedDirectories(@TempDir Path outside) throws IOException {
        runImport(writeRows("a.csv", 0), "--vector-column=x").assertSuccess();

        for (Path output : List.of(outside, setLink("link", outside.toString()).resolve("new"))) {
            runCommand("export", "--output", output, "--on-workers").assertFailure("GNGTREE_IMPORT_SOURCES");
            runCommand("restore", output, "--on-workers").assertFailure("GNGTREE_IMPORT_SOURCES");
        }
        runCommand("export", "--output", directory.resolve("a.csv"), "--on-workers")
                .assertFailure("not a directory");

        assertThat(outside).isEmptyDirectory();
        assertRowCount(runCommand("export", "--output", outside), 300);
    }

    /** A client repeats a request whose reply it has missed. */
    @Test
    void repetitionOfAFailedExportNamesTheCause() throws IOException {
        Path occupied = writeRows("occupied/a.csv", 0);
        runImport(occupied, "--vector-column=x").assertSuccess();
        ExportLocation location = new ExportLocation(occupied.getParent().toString(), null);

        try (GngTreeClient client = createClient()) {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> client.writeExport(dataset, location, "repeated-export"))
                        .hasMessageContaining("contains a.csv");
            }
        }
    }

    private Path writeRows(String fileName, int firstRow) throws IOException {
        return writeFile(
                fileName,
                IntStream.range(firstRow, firstRow + 300)
                        .mapToObj(row -> row + ".5,n" + row + ",p" + row % 3 + ",2020-01-1" + row % 10)
                        .collect(Collectors.joining("\n", "x,name,person,day\n", "\n")));
    }
}
