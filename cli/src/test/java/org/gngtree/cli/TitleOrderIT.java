package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ImportRequest;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later file has the axes in another order than a held one. It is refused or reordered, also if only a title or units show that. */
class TitleOrderIT extends ImportFixture {
    private static final String TITLE = "# sepal length sepal width\n";
    private static final String REORDERED_TITLE = "# sepal width sepal length\n";

    @ParameterizedTest
    @ValueSource(strings = {"--label-column", "--ignore-column"})
    void namedColumnsFollowATitle(String option) throws IOException {
        assertRowCount(runImport(writeFile("1.csv", TITLE + "1.5 2.5\n")), 1);

        assertRefusedOrReordered(
                runImport(writeFile("2.csv", "sepal width,sepal length,sample\n4.5,3.5,a\n"), option, "sample"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reorderedTitleFollowsSkippedFiles(boolean deletesFirstFile) throws IOException {
        Path first = deletesFirstFile ? writeFile("1.csv", TITLE + "1.5 2.5\n") : writeFile("1.jsonl", "[1.5, 2.5]\n");
        writeFile("2.csv", TITLE + "5.5 6.5\n");
        assertRowCount(importNewFiles("--header=false"), 2);
        if (deletesFirstFile) {
            Files.delete(first);
        }

        writeFile("3.csv", REORDERED_TITLE + "4.5 3.5\n");
        importNewFiles().assertFailure("3.csv", "line 1");
    }

    @Test
    void reorderedTitleFollowsAFileThatNeededAnOption() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", TITLE + "1.5 2.5 a\n"), "--ignore-column=3", "--header=false"), 1);

        assertRefusedOrReordered(runImport(writeFile("2.csv", REORDERED_TITLE + "4.5 3.5\n")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"width height\nchecked twice\n4.5 3.5\n", "width,height\n4.5,3.5\n"})
    void reorderedHeaderFollowsAHeaderAboveARemark(String text) throws IOException {
        Path first = writeFile("1.csv", "height width\nchecked twice\n1.5 2.5\n");
        runImport(first).assertFailure("--units-row");
        assertRowCount(runImport(first, "--units-row"), 1);

        assertRefusedOrReordered(runImport(writeFile("2.csv", text)));
    }

    /** Release 0.3.0 recorded the units as names, or no names. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void permutedNamesAndUnitsFollowAnEarlierRelease(boolean hasRecordedUnits) throws IOException {
        uploadFirstFile(
                writeFile("1.csv", "height,mass\nmm,kg\n0.0,0.0\n"),
                hasRecordedUnits ? List.of("mm", "kg") : List.of());
        Path file = writeFile("2.csv", "mass,height\nkg,mm\n4.5,3.5\n");

        assertRefusedOrReordered(runImport(file));
        assertRefusedOrReordered(runImport(file, "--units-row"));
    }

    @Test
    void unitsFollowTheOrderThatAnOptionGaveTheFirstFile() throws IOException {
        assertRowCount(
                runImport(
                        writeFile("1.csv", "height,mass\nmm,kg\n1.5,2.5\n"),
                        "--vector-column=mass,height",
                        "--units-row"),
                1);

        assertRefusedOrReordered(runImport(writeFile("2.csv", "height,mass\nmm,kg\n4.5,3.5\n"), "--units-row")
                .assertSuccess());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,x,y\na,0.0,0.0\n",
                "x,name,y\n0.0,a,0.0\n",
                ",time,x,y,note\n0,7.5,0.0,0.0,a\n",
                "{\"id\": 1, \"x\": 0.0, \"y\": 0.0}\n"
            })
    void permutedNamesFollowAFileWhoseNamesWereNotRecorded(String text) throws IOException {
        uploadFirstFile(writeFile(text.startsWith("{") ? "1.jsonl" : "1.csv", text), List.of());
        Path file = writeFile("2.csv", "y,x\n4.5,3.5\n");

        runImport(file).assertFailure("--vector-column");
        assertRefusedOrReordered(runImport(file, "--vector-column=x,y").assertSuccess());
    }

    @Test
    void removedFileIsImportedAgainInTheCorrectedOrder() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "width,height\n1.5,2.5\n")), 1);
        Path file = writeFile("2.csv", "hoehe,breite\n4.5,3.5\n");
        assertRowCount(runImport(file, "--column-map=width=hoehe", "--column-map=height=breite"), 2);
        runCommand("remove-file", "--id", 2).assertSuccess();

        assertRefusedOrReordered(runImport(file, "--column-map=width=breite", "--column-map=height=hoehe")
                .assertSuccess());
    }

    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void commandNamesTheColumnsThatItOmits(String route) throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "x,y\n1.5,2.5\n"), route), 1);

        CommandResult result = runImport(writeFile("2.csv", "quality,y,x\n0.5,4.5,3.5\n"), route)
                .assertSuccess();

        assertThat(result.err()).contains("2.csv: omitted columns (1)", "quality");
        assertRefusedOrReordered(result);
    }

    private void uploadFirstFile(Path file, List<String> columnNames) {
        try (GngTreeClient client = createClient()) {
            ImportRequest request =
                    new ImportRequest(2, 1).withSchema(new DatasetSchema(2, columnNames, null, List.of(), false));
            long importId = client.beginImport(dataset, request, null).id();
            client.uploadChunk(importId, 0, file.toString(), new byte[2 * Float.BYTES]);
            client.commitImport(importId, 1);
        }
    }

    /** The file of {@code result} has the row (3.5, 4.5) in the reverse order. */
    private void assertRefusedOrReordered(CommandResult result) {
        if (result.exitStatus() != 0) {
            result.assertFailure(".csv");
            return;
        }
        try (GngTreeClient client = createClient()) {
            long lastId = client.listFiles(dataset).getLast().firstId();
            assertThat(client.getRow(dataset, lastId).vector()).containsExactly(3.5f, 4.5f);
        }
    }
}
