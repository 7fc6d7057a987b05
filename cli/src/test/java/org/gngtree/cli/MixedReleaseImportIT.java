package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.ContentDigest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An import that a command of another release repeats, or that is repeated under another path, is appended once. */
class MixedReleaseImportIT extends ImportFixture {
    /** Releases 0.2.0 and 0.3.0 recorded the unresolved name. The second name gives their import another key. */
    @ParameterizedTest
    @ValueSource(strings = {"data/1.csv", "1.csv"})
    void openImportOfAnEarlierReleaseThroughALinkStartsOver(String recordedName) throws IOException {
        assertRowCount(runImport(writeFile("mount/1.csv", "1.5,2.5\n")), 1);
        try (GngTreeClient client = createClient()) {
            Path file = setLink("data", "mount").resolve("1.csv");
            long importId = beginWithoutReaderVersion(client, directory.resolve(recordedName))
                    .id();

            assertRowCount(runImport(file), 2);

            assertThatThrownBy(() -> client.commitImport(importId, 0)).hasMessageContaining("aborted");
        }
    }

    @Test
    void earlierReleaseFindsAnUnacknowledgedImportOrIsRefused() throws IOException {
        Path file = writeFile("1.csv", "1.5,2.5\n");
        importWithoutAcknowledgement(file);
        Path pathWithAnotherKey = directory.resolve("other/1.csv");

        try (GngTreeClient client = createClient()) {
            assertThat(beginWithoutReaderVersion(client, file).unacknowledged()).isTrue();
            assertThatThrownBy(() -> beginWithoutReaderVersion(client, pathWithAnotherKey))
                    .hasMessageContaining("an interrupted command has already committed");
            assertThat(client.listImports()).noneMatch(open -> open.dataset().equals(dataset));

            assertRowCount(runImport(file), 1);

            client.abortImport(beginWithoutReaderVersion(client, directory.resolve("third/1.csv"))
                    .id());
        }
    }

    /** Releases 0.2.0 and 0.3.0 read {@code archive/1.csv}, but recorded {@code latest/../1.csv} as {@code 1.csv}. */
    @Test
    void repetitionIsRecognizedAlthoughAnEarlierReleaseNormalizedItsPath() throws IOException {
        assertRowCount(runImport(writeFile("copy.csv", "1.5,2.5\n")), 1);
        writeFile("archive/1.csv", "1.5,2.5\n");
        Path other = writeFile("archive/2026/2.csv", "3.5,4.5\n");
        Path file = setLink("latest", "archive/2026").resolve("../1.csv");
        try (GngTreeClient client = createClient()) {
            long importId = beginWithoutReaderVersion(client, file.normalize()).id();
            client.uploadChunk(importId, 0, file.normalize().toString(), new byte[2 * Float.BYTES]);
            client.commitImport(importId, 1);
        }

        runImport(file, other).assertFailure("1.csv", "interrupted");
        assertRowCount(runImport(file), 2);
        assertRowCount(runImport(file), 3);
    }

    @Test
    void possibleRepetitionUnderAnotherNameIsRefused() throws IOException {
        Path file = writeFile("1.csv", "1.5,2.5\n");
        importWithoutAcknowledgement(file);
        Path renamed = Files.move(file, directory.resolve("2.csv"));

        runImport(renamed).assertFailure("interrupted", "--skip-imported");
        assertRowCount(importNewFiles(), 1);
    }

    /** A command that runs at the same time is unacknowledged too, between its commit and its exit. */
    @Test
    void copiesOfAnUnacknowledgedFileAreAppended() throws IOException {
        importWithoutAcknowledgement(writeFile("a/reference.csv", "1.5,2.5\n"));

        assertRowCount(runImport(writeFile("b/blank.csv", "1.5,2.5\n")), 2);
        assertRowCount(runImport(writeFile("c/reference.csv", "1.5,2.5\n"), writeFile("c/1.csv", "3.5,4.5\n")), 4);
    }

    @Test
    void otherLinkToAnUnacknowledgedFileIsNoRepetition() throws IOException {
        writeFile("target.csv", "1.5,2.5\n");
        Path first = setLink("1.csv", "target.csv");
        importWithoutAcknowledgement(first);
        Path second = setLink("2.csv", "target.csv");

        runImport(second).assertFailure("2.csv", "still running", "later");
        assertRowCount(runImport(first), 1);
        assertRowCount(runImport(second), 2);
    }

    @Test
    void sharedFileIsAppendedOnceTheOtherCommandAcknowledges() throws IOException {
        Path shared = writeFile("shared.csv", "1.5,2.5\n");
        long importId = importWithoutAcknowledgement(shared, writeFile("1.csv", "3.5,4.5\n"));
        Path second = writeFile("2.csv", "5.5,6.5\n");

        CompletableFuture<CommandResult> result = CompletableFuture.supplyAsync(() -> runImport(shared, second));
        try (GngTreeClient client = createClient()) {
            while (!result.isDone()
                    && client.listImports().stream()
                            .noneMatch(open -> open.dataset().equals(dataset))) {
                Thread.onSpinWait();
            }
            client.acknowledgeImport(importId);
        }

        assertRowCount(result.join(), 4);
    }

    @Test
    @ExpectedToFail("K189: a command that stalls after its commit cannot be distinguished from an interrupted one")
    void fileOfARunningCommandIsAppended() throws IOException {
        Path shared = writeFile("shared.csv", "1.5,2.5\n");
        importWithoutAcknowledgement(shared, writeFile("1.csv", "3.5,4.5\n"));

        assertRowCount(runImport(shared, writeFile("2.csv", "5.5,6.5\n")), 4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x,y", "y,x"})
    void removedFirstFileInAnotherOrderCausesARefusal(String header) throws IOException {
        replaceFirstFile("y,x\nmm,mm\n", "x,y\nmm,mm\n");
        Path file = writeFile("3.csv", header + (header.equals("x,y") ? "\n5.5,6.5\n" : "\n6.5,5.5\n"));

        runImport(file).assertFailure("3.csv", "2.csv", "--vector-column");
        assertRowCount(runImport(file, "--vector-column", "x,y"), 2);
        try (GngTreeClient client = createClient()) {
            assertThat(client.getRow(dataset, 2).vector()).containsExactly(5.5f, 6.5f);
        }
    }

    @Test
    void removedFirstFileInTheSameOrderNamesTheAxes() throws IOException {
        replaceFirstFile("x,y\nmm,mm\n", "x,y\nmm,mm\n");

        assertRowCount(runImport(writeFile("3.csv", "y,x\n6.5,5.5\n")), 2);
        try (GngTreeClient client = createClient()) {
            assertThat(client.getRow(dataset, 2).vector()).containsExactly(5.5f, 6.5f);
        }
    }

    @Test
    void titleIsComparedWithThatOfTheOldestPresentFile() throws IOException {
        replaceFirstFile("# sepal width sepal length\n", "# sepal length sepal width\n");

        runImport(writeFile("3.csv", "# sepal width sepal length\n6.5,5.5\n"))
                .assertFailure("2.csv", "in another order");
    }

    @Test
    @ExpectedToFail("K124: the dataset has not recorded whether the removed or the present file has the right order")
    void fileInTheOrderOfThePresentFilesIsAppended() throws IOException {
        replaceFirstFile("y,x\nmm,mm\n", "x,y\nmm,mm\n");

        assertRowCount(runImport(writeFile("3.csv", "x,y\n5.5,6.5\n")), 2);
    }

    @Test
    void removedFirstFileAloneReordersNoColumns() throws IOException {
        replaceFirstFile("y,x\nmm,mm\n", "x,y\nmm,mm\n");
        Files.delete(directory.resolve("2.csv"));
        Path file = writeFile("3.csv", "x,y\n5.5,6.5\n");

        runImport(file).assertFailure("3.csv", "1.csv", "--vector-column");
        assertRowCount(runImport(file, "--vector-column", "x,y"), 2);
        try (GngTreeClient client = createClient()) {
            assertThat(client.getRow(dataset, 2).vector()).containsExactly(5.5f, 6.5f);
        }
    }

    @Test
    void laterPresentFileIsComparedIfTheOldestIsDeleted() throws IOException {
        replaceFirstFile("y,x\nmm,mm\n", "x,y\nmm,mm\n");
        try (GngTreeClient client = createClient()) {
            long importId =
                    client.beginImport(dataset, new ImportRequest(2, 1), null).id();
            client.uploadChunk(
                    importId, 0, writeFile("3.csv", "x,y\nmm,mm\n0.0,0.0\n").toString(), new byte[2 * Float.BYTES]);
            client.commitImport(importId, 1);
        }
        Files.delete(directory.resolve("2.csv"));

        runImport(writeFile("4.csv", "y,x\n6.5,5.5\n")).assertFailure("4.csv", "3.csv", "--vector-column");
    }

    @Test
    @ExpectedToFail("K124: once all present files are deleted, no header contradicts the removed file")
    void fileInTheRemovedOrderIsRefusedAfterThePresentFilesAreDeleted() throws IOException {
        replaceFirstFile("y,x\nmm,mm\n", "x,y\nmm,mm\n");
        Files.delete(directory.resolve("2.csv"));

        runImport(writeFile("3.csv", "y,x\n6.5,5.5\n")).assertFailure("--vector-column");
    }

    /** Stores 1.csv and 2.csv by position and without names, as release 0.3.0 did, and removes 1.csv. */
    private void replaceFirstFile(String removedHeader, String presentHeader) throws IOException {
        try (GngTreeClient client = createClient()) {
            for (Path file : List.of(
                    writeFile("1.csv", removedHeader + "0.0,0.0\n"), writeFile("2.csv", presentHeader + "0.0,0.0\n"))) {
                long importId = client.beginImport(dataset, new ImportRequest(2, 1), null)
                        .id();
                client.uploadChunk(importId, 0, file.toString(), new byte[2 * Float.BYTES]);
                client.commitImport(importId, 1);
            }
        }
        assertRowCount(runCommand("remove-file", "--id", 1), 1);
    }

    @Test
    void nameOfTheFirstFileIsNoPattern() throws IOException {
        assertRowCount(runImport(writeFile("scan [2024-01-05].csv", "1.5,2.5\n")), 1);

        assertRowCount(runImport(writeFile("2.csv", "x,y\n3.5,4.5\n")), 2);
    }

    @Test
    void skippedFileInAnotherOrderCausesARefusalIfTheFirstFileIsDeleted() throws IOException {
        try (GngTreeClient client = createClient()) {
            for (int day = 1; day <= 2; day++) {
                ImportRequest request = new ImportRequest(2, day).withSchema(List.of("mm", "mm"), false);
                long importId = client.beginImport(dataset, request, null).id();
                client.uploadChunk(
                        importId, 0, directory.resolve(day + ".csv").toString(), new byte[day * 2 * Float.BYTES]);
                client.commitImport(importId, 1);
            }
        }
        writeFile("2.csv", "height,width\nmm,mm\n0.0,0.0\n0.0,0.0\n");
        writeFile("3.csv", "height,width\n1.5,2.5\n");
        assertRowCount(importNewFiles(), 4);
        Path reordered = writeFile("4.csv", "width,height\n4.5,3.5\n");

        importNewFiles().assertFailure("4.csv", "2.csv", "--vector-column");
        assertRowCount(runImport(reordered, "--vector-column", "height,width"), 5);
    }

    /** Release 0.3.0 recorded the units as the names of the axes. */
    @ParameterizedTest
    @ValueSource(strings = {"1.csv.gz", "archive/first.csv.gz"})
    void compressedFirstFileNamesTheAxes(String compressedName) throws IOException {
        try (GngTreeClient client = createClient()) {
            ImportRequest request = new ImportRequest(2, 1).withSchema(List.of("mm", "mm"), false);
            long importId = client.beginImport(dataset, request, null).id();
            client.uploadChunk(importId, 0, directory.resolve("1.csv").toString(), new byte[2 * Float.BYTES]);
            client.commitImport(importId, 1);
            writeCompressedFile(compressedName, "height,width\nmm,mm\n0.0,0.0\n");
            Path second = writeFile("2.csv", "width,height\n4.5,3.5\n");

            assertRowCount(compressedName.startsWith("1") ? runImport(second) : importNewFiles(), 2);
            assertThat(client.getRow(dataset, 1).vector()).containsExactly(3.5f, 4.5f);

            writeCompressedFile("2.csv.gz", Files.readString(second));
            Files.delete(second);
            assertRowCount(importNewFiles(), 2);
        }
    }

    private void writeCompressedFile(String name, String text) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(writeFile(name, "")))) {
            output.write(text.getBytes(StandardCharsets.UTF_8));
        }
    }

    /** Sends the opening request of releases 0.2.0 and 0.3.0 for a file with the contents of the dataset's first one. */
    private ImportSession beginWithoutReaderVersion(GngTreeClient client, Path file) {
        String fingerprint = client.listFiles(dataset).getFirst().fingerprint();
        ImportRequest request =
                new ImportRequest(2, 1, false, Map.of(file.toString(), fingerprint), true).withSchema(List.of(), false);
        return client.beginImport(
                dataset, request, ContentDigest.digestText(ApiJson.MAPPER.writeValueAsString(request)) + "-0");
    }
}
