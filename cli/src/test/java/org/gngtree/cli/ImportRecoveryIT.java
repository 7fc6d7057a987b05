package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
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
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.OpenImport;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.ContentDigest;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Imports that meet a fault or a limit, on a real cluster with one worker. */
@Timeout(300)
class ImportRecoveryIT extends ImportFixture {
    @AutoClose
    private final GngTreeClient client = createClient();

    @Test
    void chunkThatIsLostBeforeTheCommitIsSentAgain() throws IOException {
        AtomicBoolean hasLostChunk = new AtomicBoolean();
        InputFile second = new InterceptedFile(LocalFile.describeFile(writeFile("second.csv", "3.5,4.5\n")), () -> {
            if (findOpenImport(client).isPresent() && !hasLostChunk.getAndSet(true)) {
                deleteFirstChunk();
            }
        });

        importInputs(List.of(LocalFile.describeFile(writeFile("first.csv", "1.5,2.5\n")), second), false);

        assertThat(hasLostChunk).isTrue();
        assertThat(client.getRow(dataset, 0).vector()).containsExactly(1.5f, 2.5f);
    }

    @Test
    void acceptsTheMaximumNumberOfNamesOfTheMaximumLength() {
        Map<String, String> fingerprints = createFingerprints(index -> "/%01023d".formatted(index));
        long importId = client.beginImport("names", new ImportRequest(1, 0, null, fingerprints, null), null)
                .id();
        List<LoadRequest.SourceFile> files = fingerprints.keySet().stream()
                .map(name -> new LoadRequest.SourceFile(name, name, "0".repeat(64), 0))
                .toList();

        // A worker refuses the location, so the request has passed the size limits.
        assertThatThrownBy(() -> client.loadFiles(importId, new LoadRequest(files, null, null, null, null, null, null)))
                .hasMessageContaining("GNGTREE_IMPORT_SOURCES");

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
        String label = "\"\\\n\0".repeat(ChunkColumns.MAX_LABEL_BYTES / 4);

        client.uploadLabels(session.id(), 0, Collections.nCopies(session.maxChunkRowCount(), label));

        client.abortImport(session.id());
    }

    private static Map<String, String> createFingerprints(IntFunction<String> nameFunction) {
        return IntStream.range(0, ImportRequest.MAX_FILE_COUNT)
                .mapToObj(nameFunction)
                .collect(Collectors.toMap(Function.identity(), ContentDigest::digestText));
    }

    private void deleteFirstChunk() {
        OpenImport openImport = findOpenImport(client).orElseThrow();
        while (openImport.storedRowCount() == 0) {
            openImport = findOpenImport(client).orElseThrow();
        }
        String prefix = openImport.id() + "-chunk-";
        Path chunk = NodeFiles.listFiles(directory.resolveSibling("cluster")).stream()
                .filter(path -> path.getFileName().toString().startsWith(prefix))
                .findFirst()
                .orElseThrow();
        try {
            Files.delete(chunk);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
