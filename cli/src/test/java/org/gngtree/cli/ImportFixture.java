package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.OpenImport;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each test a dataset name in the {@link SharedCluster}, and a directory of input files. */
abstract class ImportFixture {
    @RegisterExtension
    static final BeforeAllCallback CLUSTER_STARTER =
            context -> ImportFixture.cluster = SharedCluster.getInstance(context);

    private static SharedCluster cluster;

    final String dataset = "d" + UUID.randomUUID();
    final Path directory = cluster.root().resolve(dataset);

    @BeforeEach
    void createDirectory() throws IOException {
        Files.createDirectory(directory);
    }

    DatasetStatus importInputs(List<InputFile> inputs, boolean skipsImported) throws IOException {
        Console console =
                new Console(new PrintWriter(Writer.nullWriter()), new PrintWriter(Writer.nullWriter()), false);
        try (GngTreeClient client = createClient()) {
            return new FileImport(
                            client,
                            console,
                            new FileImport.Settings(
                                    dataset,
                                    ReadOptions.DEFAULT,
                                    null,
                                    skipsImported,
                                    false,
                                    false,
                                    null,
                                    false,
                                    false))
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
                        Stream.of("dataset", command, dataset, "--json", "--endpoint", getEndpoint()),
                        Arrays.stream(arguments))
                .toArray());
    }

    static String formatRows(int firstRow, int endRow) {
        return IntStream.range(firstRow, endRow)
                .mapToObj(row -> row + ".5,0.25\n")
                .collect(Collectors.joining());
    }

    void buildIndex() {
        CommandResult.runInProcess("build", "submit", dataset, "--wait", "--endpoint", getEndpoint())
                .assertSuccess();
    }

    static void assertRowCount(CommandResult result, long expectedCount) {
        assertThat(result.parseJson().get("row_count").asLong()).isEqualTo(expectedCount);
    }

    Optional<OpenImport> findOpenImport(GngTreeClient client) {
        return client.listImports().stream()
                .filter(open -> open.dataset().equals(dataset))
                .findFirst();
    }

    static String getEndpoint() {
        return cluster.endpoint();
    }

    static GngTreeClient createClient() {
        return new GngTreeClient(ClientOptions.create(List.of(getEndpoint())));
    }
}
