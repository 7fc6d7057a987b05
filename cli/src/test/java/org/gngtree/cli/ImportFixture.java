package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster for each test class, with a dataset name and a directory of input files for each test. */
abstract class ImportFixture {
    @TempDir
    static Path root;

    private static Launcher launcher;
    private static String endpoint;

    final String dataset = "d" + UUID.randomUUID();
    final Path directory = root.resolve(dataset);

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

    /** Leaves the state of a command that was killed after its commit, and returns the id of its import. */
    long importWithoutAcknowledgement(Path... paths) throws IOException {
        List<InputFile> inputs = new ArrayList<>();
        for (Path path : paths) {
            inputs.add(LocalFile.describeFile(path));
        }
        return Objects.requireNonNull(importInputs(inputs, false).importId());
    }

    FileImport.Result importInputs(List<InputFile> inputs, boolean skipsImported) throws IOException {
        Console console =
                new Console(new PrintWriter(Writer.nullWriter()), new PrintWriter(Writer.nullWriter()), false);
        try (GngTreeClient client = createClient()) {
            return new FileImport(
                            client,
                            console,
                            new FileImport.Settings(dataset, ReadOptions.DEFAULT, null, skipsImported, false))
                    .importFiles(inputs);
        }
    }

    Path setLink(String name, String target) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        return Files.createSymbolicLink(directory.resolve(name), Path.of(target));
    }

    Path writeFile(String name, String text) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), text);
    }

    CommandResult importNewFiles(Object... options) {
        return runImport(Stream.concat(Stream.of(directory, "--skip-imported"), Arrays.stream(options))
                .toArray());
    }

    CommandResult runImport(Object... arguments) {
        return runCommand("import", arguments);
    }

    CommandResult runCommand(String command, Object... arguments) {
        return CommandResult.runInProcess(Stream.concat(
                        Stream.of("dataset", command, dataset, "--json", "--endpoint", endpoint),
                        Arrays.stream(arguments))
                .toArray());
    }

    static String formatRows(int firstRow, int endRow) {
        return IntStream.range(firstRow, endRow)
                .mapToObj(row -> row + ".5,0.25\n")
                .collect(Collectors.joining());
    }

    void buildIndex() {
        CommandResult.runInProcess("build", "submit", dataset, "--wait", "--endpoint", endpoint)
                .assertSuccess();
    }

    static void assertRowCount(CommandResult result, long expectedCount) {
        assertThat(result.parseJson().get("row_count").asLong()).isEqualTo(expectedCount);
    }

    static String getEndpoint() {
        return endpoint;
    }

    static GngTreeClient createClient() {
        return new GngTreeClient(ClientOptions.create(List.of(endpoint)));
    }
}
