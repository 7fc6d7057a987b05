package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ChunkLabels;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.OpenImport;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.ContentDigest;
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

    @Test
    void acceptsTheMaximumNumberOfNamesOfTheMaximumLength() {
        Map<String, String> fingerprints = createFingerprints(index -> "/%01023d".formatted(index));
        long importId = client.beginImport("names", new ImportRequest(1, 0, null, fingerprints, null), null)
                .id();
        List<LoadRequest.SourceFile> files = fingerprints.keySet().stream()
                .map(name -> new LoadRequest.SourceFile(name, name, "0".repeat(64), 0))
                .toList();

        client.loadFiles(importId, new LoadRequest(files, null, null, null, null, null, null, null, null, null, null));

        client.abortImport(importId);
    }

    @Test
    void refusesNamesThatDoNotFitALogEntry() {
        Random random = new Random(1);
        Map<String, String> fingerprints = createFingerprints(_ -> new BigInteger(4000, random).toString(16));

        assertThatThrownBy(() -> client.beginImport("names", new ImportRequest(1, 0, null, fingerprints, null), null))
                .hasMessageContaining("import fewer files");
    }

    @Test
    void acceptsAFullChunkOfLabelsThatJsonEscapes() {
        ImportSession session = client.beginImport("escaped", new ImportRequest(1, 8 * 32_000, true, null, null), null);
        assertThat(session.maxChunkRowCount()).isEqualTo(32_000);
        String label = "\"\\\n\0".repeat(ChunkLabels.MAX_LABEL_BYTES / 4);

        client.uploadLabels(session.id(), 0, Collections.nCopies(session.maxChunkRowCount(), label));

        client.abortImport(session.id());
    }

    private static Map<String, String> createFingerprints(IntFunction<String> nameFunction) {
        return IntStream.range(0, ImportRequest.MAX_FILE_COUNT)
                .mapToObj(nameFunction)
                .collect(Collectors.toMap(Function.identity(), ContentDigest::digestText));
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
