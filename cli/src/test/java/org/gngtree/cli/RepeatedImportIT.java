package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repeated import into a real cluster neither duplicates rows nor keeps those of a changed file. */
class RepeatedImportIT {
    @TempDir
    static Path root;

    private static Launcher launcher;
    private static String endpoint;

    private final String dataset = "d" + UUID.randomUUID();
    private final Path directory = root.resolve(dataset);

    @BeforeAll
    static void startCluster() throws Exception {
        launcher = Launcher.create(root).withVariable("GNGTREE_IMPORT_SOURCES", root.toString());
        endpoint = launcher.runCommand(
                        "cluster",
                        "start",
                        "--directory",
                        root.resolve("cluster"),
                        "--coordinators=1",
                        "--workers=1",
                        "--json")
                .parseJson()
                .get("endpoints")
                .get(0)
                .asString();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        launcher.runCommand("cluster", "stop", "--directory", root.resolve("cluster"))
                .assertSuccess();
    }

    @BeforeEach
    void createDirectory() throws IOException {
        Files.createDirectory(directory);
    }

    @Test
    void arrayWithoutRowsDoesNotMakeARepetitionAppend() throws IOException {
        Path rows = writeFile("1.csv", "1.5,2.5\n");
        Path empty = writeEmptyArray();
        Console console =
                new Console(new PrintWriter(Writer.nullWriter()), new PrintWriter(Writer.nullWriter()), false);
        try (GngTreeClient client = createClient()) {
            // Without the acknowledgement, this is a command that was killed after its commit.
            new FileImport(client, console, new FileImport.Settings(dataset, ReadOptions.DEFAULT, null, false, false))
                    .importFiles(List.of(LocalFile.describeFile(rows), LocalFile.describeFile(empty)));
        }

        assertRowCount(runImport(directory), 1);
    }

    @Test
    void arrayWithoutRowsIsSkipped() throws IOException {
        writeFile("1.csv", "1.5,2.5\n");
        writeEmptyArray();

        assertRowCount(importNewFiles(), 1);
        assertRowCount(importNewFiles(), 1);
    }

    private Path writeEmptyArray() throws IOException {
        return Files.write(directory.resolve("2.fbin"), new byte[] {0, 0, 0, 0, 2, 0, 0, 0});
    }

    private Path writeFile(String name, String text) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), text);
    }

    private CommandResult importNewFiles(Object... options) {
        return runImport(Stream.concat(Stream.of(directory, "--skip-imported"), Arrays.stream(options))
                .toArray());
    }

    private CommandResult runImport(Object... arguments) {
        return CommandResult.runInProcess(Stream.concat(
                        Stream.of("dataset", "import", dataset, "--json", "--endpoint", endpoint),
                        Arrays.stream(arguments))
                .toArray());
    }

    private static void assertRowCount(CommandResult result, long expectedCount) {
        assertThat(result.parseJson().get("row_count").asLong()).isEqualTo(expectedCount);
    }

    private static GngTreeClient createClient() {
        return new GngTreeClient(ClientOptions.create(List.of(endpoint)));
    }
}
