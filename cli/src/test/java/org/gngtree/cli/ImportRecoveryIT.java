package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.gngtree.api.OpenImport;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports that meet a fault or a limit, on a real cluster with one worker. */
@Timeout(300)
class ImportRecoveryIT {
    @TempDir
    static Path directory;

    private static Launcher launcher;
    private static String endpoint;
    private static GngTreeClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        launcher = Launcher.create(directory).withVariable("GNGTREE_IMPORT_SOURCES", directory.toString());
        endpoint = launcher.runCommand(
                        "cluster",
                        "start",
                        "--directory",
                        directory.resolve("cluster"),
                        "--coordinators",
                        1,
                        "--workers",
                        1,
                        "--json")
                .parseJson()
                .at("/endpoints/0")
                .asString();
        client = new GngTreeClient(ClientOptions.create(List.of(endpoint)));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        client.close();
        launcher.runCommand("cluster", "stop", "--directory", directory.resolve("cluster"))
                .assertSuccess();
    }

    @Test
    void chunkThatIsLostBeforeTheCommitIsSentAgain() throws IOException {
        AtomicBoolean hasLostChunk = new AtomicBoolean();
        InputFile second = new InterceptedFile(writeFile("second.csv", "3.5,4.5\n"), () -> {
            if (!client.listImports().isEmpty() && !hasLostChunk.getAndSet(true)) {
                deleteFirstChunk();
            }
        });

        importWithoutAcknowledgement("lost", writeFile("first.csv", "1.5,2.5\n"), second);

        assertThat(hasLostChunk).isTrue();
        assertThat(client.getRow("lost", 0).vector()).containsExactly(1.5f, 2.5f);
    }

    @Test
    @ExpectedToFail("K14: an import whose result was printed but not acknowledged absorbs the next deliberate one")
    void importAfterAReportedButUnacknowledgedOneAppendsAgain() throws IOException {
        InputFile file = writeFile("repeated.csv", "1.5,2.5\n");
        importWithoutAcknowledgement("repeated", file);

        CommandResult.runInProcess("dataset", "import", "repeated", file.getLocation(), "--endpoint", endpoint)
                .assertSuccess();

        assertThat(client.getDataset("repeated").rowCount()).isEqualTo(2);
    }

    private static void deleteFirstChunk() {
        OpenImport openImport = client.listImports().getFirst();
        while (openImport.storedRowCount() == 0) {
            openImport = client.listImports().getFirst();
        }
        String prefix = openImport.id() + "-chunk-";
        try (Stream<Path> chunks = Files.find(
                directory.resolve("cluster"),
                Integer.MAX_VALUE,
                (path, _) -> path.getFileName().toString().startsWith(prefix))) {
            Files.delete(chunks.findFirst().orElseThrow());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static InputFile writeFile(String name, String text) throws IOException {
        return LocalFile.describeFile(Files.writeString(directory.resolve(name), text));
    }

    private static void importWithoutAcknowledgement(String dataset, InputFile... files) throws IOException {
        PrintWriter output = new PrintWriter(Writer.nullWriter());
        FileImport.Settings settings = new FileImport.Settings(dataset, ReadOptions.DEFAULT, null, false, false);
        new FileImport(client, new Console(output, output, false), settings).importFiles(List.of(files));
    }
}
