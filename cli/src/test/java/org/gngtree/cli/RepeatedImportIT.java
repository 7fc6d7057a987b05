package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.ContentDigest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated import into a real cluster neither duplicates rows nor keeps those of a changed file. */
class RepeatedImportIT extends ImportFixture {
    @Test
    void arrayWithoutRowsDoesNotMakeARepetitionAppend() throws IOException {
        Path rows = writeFile("1.csv", "1.5,2.5\n");
        Path empty = writeEmptyArray();
        assertRowCount(runImport(rows, empty), 1);

        assertRowCount(runImport(directory), 1);
    }

    @Test
    void permutedDefaultNamesAreRefusedBesideRowsWithoutNames() throws IOException {
        Path permuted = writeFile("2.jsonl", "{\"1\": 4.5, \"0\": 3.5}\n");
        Path unnamed = writeFile("1.csv", "1.5,2.5\n");
        runImport(unnamed, permuted).assertFailure("2.jsonl", "axes have no names");
        assertRowCount(runImport(unnamed), 1);

        runImport(permuted).assertFailure("2.jsonl", "axes have no names");
        runImport(writeFile("3.csv", "5.5,6.5\n"), permuted).assertFailure("2.jsonl", "axes have no names");
        CommandResult.runInProcess("local", "scan", unnamed, "--file", permuted, "--k=1")
                .assertFailure("axes have no names", "--query-column");
        assertRowCount(runImport(permuted, "--vector-column=0,1"), 2);
        assertRowCount(runImport(unnamed, permuted, "--allow-duplicates"), 4);
    }

    @Test
    void repetitionThatKeepsTheTextOfParsedValuesIsRefused() throws IOException {
        Path file = writeFile("1.csv", "x,country\n0.5,NA\n1.5,DE\n");
        assertRowCount(runImport(file, "--attribute-column=country", "--parse-values=true"), 2);

        runImport(file, "--parse-values=false").assertFailure("other labels or attributes");
        assertRowCount(runImport(file), 2);
    }

    @Test
    void partitionedFileWithAnErasedNameIsSkippedAfterAnAttributeWasAdded() throws IOException {
        writeFile("day=1/part.csv", "x,person\n0.5,p1\n");
        assertRowCount(runImport(directory, "--vector-column=x", "--attribute-column=person"), 1);
        writeFile("day=2/part.csv", "x,person,finger\n1.5,p2,1\n");
        assertRowCount(runImport(directory, "--attribute-column=finger"), 2);
        runCommand("delete-rows", "--filter={\"person\":{\"eq\":\"p1\"}}").assertSuccess();
        try (GngTreeClient client = createClient()) {
            runCommand(
                            "remove-file",
                            "--id="
                                    + client.listFileIdentities(dataset)
                                            .getFirst()
                                            .id())
                    .assertSuccess();
        }
        writeFile("day=3/part.csv", "x,person,finger\n2.5,p3,1\n");

        assertRowCount(runImport(directory), 2);
    }

    @Test
    void unchangedFileWithoutRowsIsSkippedWhateverItsColumnChecksum() throws IOException {
        writeFile("1.csv", "x,person\n0.5,NA\n");
        writeFile("2.csv", "x,person\n1.5,p2\n");
        assertRowCount(runImport(directory, "--attribute-column=person:string", "--parse-values=false"), 2);
        runCommand("delete-rows", "--filter={\"person\":{\"eq\":\"NA\"}}").assertSuccess();
        writeFile("3.csv", "x,person\n2.5,NA\n");

        assertRowCount(runImport(directory, "--parse-values=true"), 2);
    }

    @Test
    void arrayWithoutRowsIsSkipped() throws IOException {
        writeFile("1.csv", "1.5,2.5\n");
        writeEmptyArray();

        assertRowCount(importNewFiles(), 1);
        assertRowCount(importNewFiles(), 1);
    }

    @Test
    void repetitionIsRecognizedAlthoughALinkHasAnotherTarget() throws IOException {
        writeFile("mount-a/1.csv", "1.5,2.5\n");
        writeFile("mount-b/1.csv", "1.5,2.5\n");
        Path file = setLink("data", "mount-a").resolve("1.csv");
        assertRowCount(runImport(file), 1);

        setLink("data", "mount-b");

        assertRowCount(runImport(file), 1);
    }

    @Test
    void repetitionIsRecognizedAlthoughALinkSelectsTheFormat() throws IOException {
        writeFile("export.txt", "[1.5, 2.5]\n");
        Path link = setLink("1.jsonl", "export.txt");
        assertRowCount(runImport(link), 1);

        assertRowCount(runImport(link), 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void repetitionAppendsOnlyItsNewFiles(String reader) throws IOException {
        Path first = writeFile("1.csv", "1.5,2.5\n");
        assertRowCount(runImport(first, first, writeFile("2.tsv", "1.5\t2.5\n"), reader), 1);
        writeFile("3.csv", "3.5,4.5\n");

        CommandResult repetition = runImport(directory, reader);

        assertRowCount(repetition, 2);
        assertThat(repetition.err()).contains("skipped 2 of 3 files", "--allow-duplicates");
        assertRowCount(runImport(first, first, "--allow-duplicates", reader), 4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void fileThatDiffersOnlyInItsLabelsIsRefusedUnlessItReplacesItself(String reader) throws IOException {
        Path file = writeFile("1.csv", "name,x,y\na,1.5,2.5\n");
        Path corrected = writeFile("2.csv", "name,x,y\nb,1.5,2.5\n");

        runImport(directory, "--label-column=name", reader).assertFailure("2.csv", "same import", "other labels");
        assertThat(runImport(file, "--label-column=name", reader).err())
                .contains("dimension 2; vector x, y; label name");
        runImport(corrected, "--label-column=name", "--replace", reader).assertFailure("other labels", "--id 1");
        Files.move(corrected, file, StandardCopyOption.REPLACE_EXISTING);
        assertRowCount(runImport(file, "--label-column=name", "--replace", reader), 1);
        buildIndex();
        try (GngTreeClient client = createClient()) {
            assertThat(client.runQuery(dataset, QueryRequest.createRadius(new float[] {1.5f, 2.5f}, 0))
                            .labels())
                    .containsExactly("b");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--skip-imported=false", "--skip-imported=true"})
    void grownFileIsRefusedUntilItReplacesTheHeldOne(String option) throws IOException {
        assertRowCount(runImport(writeFile("1.csv", formatRows(0, 100)), option), 100);
        writeFile("1.csv", formatRows(0, 150));

        runImport(directory, option).assertFailure("same path", "--replace");
        assertThat(runImport(directory, option, "--replace").err()).contains("has replaced file 1");
        assertRowCount(runImport(directory, option, "--replace"), 150);
        assertThat(runCommand("files").parseJson().findValuesAsString("id")).containsExactly("2");
    }

    /** The held contents move to another file of the command, or the path gets the contents of another held file. */
    @Test
    void replacementLeavesExactlyTheContentsOfTheCommand() throws IOException {
        assertRowCount(runImport(writeFile("current.csv", formatRows(0, 10))), 10);
        writeFile("1.csv", formatRows(0, 10));
        writeFile("current.csv", formatRows(10, 30));
        assertRowCount(runImport(directory, "--replace"), 30);

        writeFile("current.csv", formatRows(0, 10));
        assertRowCount(runImport(directory, "--replace"), 10);
    }

    /** The key is that of releases 0.2.0 and 0.3.0, which misread some files. */
    @Test
    void openImportOfAnEarlierReleaseIsNotResumed() throws IOException {
        Path file = writeFile("1.csv", "1.5,2.5\n");
        assertRowCount(runImport(writeFile("copy.csv", "1.5,2.5\n")), 1);
        try (GngTreeClient client = createClient()) {
            String fingerprint = client.listFiles(dataset).getFirst().fingerprint();
            ImportRequest request = new ImportRequest(
                    2,
                    1,
                    false,
                    Map.of(file.toString(), fingerprint),
                    true,
                    List.of(),
                    false,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null);
            String key = ContentDigest.digestText(ApiJson.MAPPER.writeValueAsString(request)) + "-0";
            long importId = client.beginImport(dataset, request, key).id();
            client.uploadChunk(importId, 0, file.toString(), new byte[2 * Float.BYTES]);

            CommandResult result = runImport(file, "--allow-duplicates");

            assertRowCount(result, 2);
            assertThat(result.err()).doesNotContain("resuming");
            assertThat(client.getRow(dataset, 1).vector()).containsExactly(1.5f, 2.5f);
            client.abortImport(importId);
        }
    }

    @Test
    void openImportIsNotResumedUnderOtherFileNames() {
        try (GngTreeClient client = createClient()) {
            long importId = client.beginImport(dataset, new ImportRequest(2, 1, false, Map.of("a", "1"), true), "key")
                    .id();

            assertThatThrownBy(() ->
                            client.beginImport(dataset, new ImportRequest(2, 1, false, Map.of("b", "1"), true), "key"))
                    .hasMessageContaining("import abort " + importId);
            client.abortImport(importId);
        }
    }

    @Test
    void removedFileReturnsOnlyWithoutSkipImported() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "1.5,2.5\n"), writeFile("2.csv", "3.5,4.5\n")), 2);
        runCommand("remove-file", "--id", 2).assertSuccess();

        assertRowCount(importNewFiles(), 1);
        assertRowCount(runImport(directory), 2);
    }

    @Test
    void removalResolvesALinkBeforeItsParent() throws IOException {
        writeFile("1.csv", "1.5,2.5\n");
        Path removed = writeFile("archive/1.csv", "3.5,4.5\n5.5,6.5\n");
        assertRowCount(runImport(directory), 3);
        Files.createDirectory(directory.resolve("archive/2026"));
        Files.delete(removed);

        assertRowCount(
                runCommand(
                        "remove-file",
                        "--file",
                        setLink("latest", "archive/2026").resolve("../1.csv")),
                1);
    }

    /** The texts are a corrected header, a copy of the other file, and only a header. */
    @ParameterizedTest
    @ValueSource(strings = {"b,a\n3.5,4.5\n", "a,b\n1.5,2.5\n", "a,b\n"})
    void changedFileIsRefusedAlthoughItHasNoNewRows(String text) throws IOException {
        writeFile("1.csv", "a,b\n1.5,2.5\n");
        writeFile("2.csv", "a,b\n3.5,4.5\n");
        assertRowCount(importNewFiles(), 2);

        writeFile("2.csv", text);

        importNewFiles().assertFailure("2.csv", "same path", "--id 2");
        runCommand("remove-file", "--id", 2).assertSuccess();
        importNewFiles().assertSuccess();
    }

    @Test
    void filesThatExchangeTheirNamesAreSkipped() throws IOException {
        writeFile("1.csv", "1.5,2.5\n");
        writeFile("2.csv", "3.5,4.5\n");
        assertRowCount(importNewFiles(), 2);

        writeFile("1.csv", "3.5,4.5\n");
        writeFile("2.csv", "1.5,2.5\r\n");

        assertRowCount(importNewFiles(), 2);
    }

    /** The rows are sorted, rounded or converted to another unit. */
    @ParameterizedTest
    @ValueSource(strings = {"1.54,2.54\n3.54,4.54\n", "3.5,4.5\n1.5,2.5\n", "35.4,45.4\n15.4,25.4\n"})
    void editedFileIsRefusedBesideItsBackup(String editedText) throws IOException {
        Path file = writeFile("1.csv", "3.54,4.54\n1.54,2.54\n");
        assertRowCount(importNewFiles(), 2);
        Files.copy(file, directory.resolve("1 - Copy.csv"));

        writeFile("1.csv", editedText);

        importNewFiles().assertFailure("same path", "--id 1");
    }

    @Test
    void newFileAtThePathOfARenamedOneIsRefusedUntilItIsImported() throws IOException {
        Path current = writeFile("current.csv", formatRows(0, 10));
        assertRowCount(importNewFiles(), 10);
        Files.move(current, directory.resolve("1.csv"));

        writeFile("current.csv", formatRows(10, 20));

        importNewFiles().assertFailure("same path", "--id 1", "--allow-duplicates");
        assertRowCount(runImport(current, "--allow-duplicates"), 20);
        writeFile("2.csv", formatRows(20, 30));
        assertRowCount(importNewFiles(), 30);
    }

    @Test
    void namesOfTheDatasetSelectTheHeaderOfANewFile() throws IOException {
        writeFile("1.csv", "length,hue\n1.5,2.5\n");
        assertRowCount(importNewFiles(), 1);
        writeFile("2.csv", "Size,Colour\nlength,hue\n3.5,4.5\n");
        assertRowCount(importNewFiles(), 2);

        writeFile("3.csv", "Colour,Size\nhue,length\n3.5,4.5\n");

        assertRowCount(importNewFiles(), 3);
    }

    @Test
    void labelsThatTheDatasetLacksAreRefused() throws IOException {
        writeFile("1.csv", "a,b,note\n1.5,2.5,x\n");
        assertRowCount(importNewFiles("--ignore-column=note"), 1);

        importNewFiles("--label-column=note").assertFailure("other labels");
    }

    @Test
    void sameBytesInAnotherFormatAreRefused() throws IOException {
        Path file = Files.write(directory.resolve("1.u8bin"), new byte[] {1, 0, 0, 0, 1, 0, 0, 0, -1});
        assertRowCount(importNewFiles(), 1);

        Files.move(file, directory.resolve("1.i8bin"));

        importNewFiles().assertFailure("same bytes");
    }

    @Test
    void fileWithOnlyTheHeaderOfAHeldFileIsSkipped() throws IOException {
        writeFile("1.csv", "embedding\n\"[1.5, 2.5]\"\n");
        writeFile("2.csv", "embedding\n");

        assertRowCount(importNewFiles(), 1);
        assertRowCount(importNewFiles(), 1);
    }

    @Test
    void integerColumnsOfTheDatasetNeedNoOption() throws IOException {
        writeFile("1.csv", "depth,x\n10,0.5\n20,1.5\n");
        assertRowCount(importNewFiles("--allow-integer-columns"), 2);
        writeFile("2.csv", "depth,x\n30,0.5\n40,1.5\n");

        assertRowCount(importNewFiles(), 4);
    }

    @Test
    void fileThatOverlapsAHeldOneIsAppended() throws IOException {
        writeFile("1.csv", formatRows(0, 100));
        assertRowCount(importNewFiles(), 100);
        writeFile("2.csv", formatRows(60, 90));

        assertRowCount(importNewFiles(), 130);
    }

    /** Releases before 0.4.0 recorded the name of a link. */
    @Test
    void newTargetOfARecordedLinkIsAppended() throws IOException {
        try (GngTreeClient client = createClient()) {
            long importId =
                    client.beginImport(dataset, new ImportRequest(1, 1), null).id();
            client.uploadChunk(importId, 0, directory.resolve("latest.csv").toString(), new byte[Float.BYTES]);
            client.commitImport(importId, 1);
        }
        writeFile("1.csv", "0.0\n");
        writeFile("2.csv", "1.5\n");
        setLink("latest.csv", "2.csv");

        assertRowCount(importNewFiles(), 2);
    }

    @Test
    void integersThatCollideAcrossTasksOfTheWorkersAreRefused() throws IOException {
        writeFile("1.csv", "1700000000\n");
        writeFile("2.csv", "1700000001\n");

        runImport(directory, "--on-workers", "--vector-column=1").assertFailure("2.csv", "--allow-rounding");
        assertRowCount(
                runImport(directory, "--on-workers", "--vector-column=1", "--allow-rounding", "--allow-duplicates"), 2);
    }

    @Test
    void integersThatCollideAcrossImportsAreRefused() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "1700000000\n"), "--allow-integer-columns"), 1);

        runImport(writeFile("2.csv", "1700000001\n")).assertFailure("--allow-rounding");
    }

    private Path writeEmptyArray() throws IOException {
        return Files.write(directory.resolve("2.fbin"), new byte[] {0, 0, 0, 0, 2, 0, 0, 0});
    }
}
