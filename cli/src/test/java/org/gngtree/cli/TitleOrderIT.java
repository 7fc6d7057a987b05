package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.api.ImportRequest;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The lines above the rows of a held file protect the order of the axes, although the dataset has not recorded them. */
class TitleOrderIT extends ImportFixture {
    private static final String TITLE = "# sepal length sepal width\n";
    private static final String REORDERED_TITLE = "# sepal width sepal length\n";

    @ParameterizedTest
    @ValueSource(strings = {"--label-column", "--ignore-column"})
    void comparesFirstFileThatLacksTheColumnOfAnOption(String option) throws IOException {
        assertRowCount(runImport(writeFile("1.csv", TITLE + "1.5 2.5\n")), 1);

        runImport(writeFile("2.csv", "sepal width,sepal length,sample\n4.5,3.5,a\n"), option, "sample")
                .assertFailure("1.csv", "in another order");
        assertRowCount(
                runImport(writeFile("3.csv", "sepal length,sepal width,sample\n3.5,4.5,a\n"), option, "sample"), 2);
    }

    @Test
    void comparesOldestSkippedText() throws IOException {
        assertSkippedTextIsCompared(/* deletesFirstFile= */ false);
    }

    @Test
    void comparesOldestSkippedTextAfterTheFirstFileIsDeleted() throws IOException {
        assertSkippedTextIsCompared(/* deletesFirstFile= */ true);
    }

    private void assertSkippedTextIsCompared(boolean deletesFirstFile) throws IOException {
        Path first = deletesFirstFile ? writeFile("1.csv", TITLE + "1.5 2.5\n") : writeFile("1.jsonl", "[1.5, 2.5]\n");
        writeFile("2.csv", TITLE + "3.5 4.5\n");
        assertRowCount(importNewFiles(), 2);
        if (deletesFirstFile) {
            Files.delete(first);
        }

        writeFile("3.csv", REORDERED_TITLE + "6.5 5.5\n");
        importNewFiles().assertFailure("2.csv", "3.csv", "in another order");
        writeFile("3.csv", TITLE + "5.5 6.5\n");
        assertRowCount(importNewFiles(), 3);
    }

    @Test
    void comparesHeaderThatARemarkHasReplaced() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "height width\nchecked twice\n1.5 2.5\n")), 1);

        runImport(writeFile("2.csv", "width height\nchecked twice\n4.5 3.5\n")).assertFailure("in another order");
        runImport(writeFile("3.csv", "width,height\n4.5,3.5\n")).assertFailure("in another order");
    }

    /** Release 0.3.0 recorded the units as names, or no names. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void permutedNamesReorderTheirUnitsToo(boolean hasRecordedUnits) throws IOException {
        Path first = writeFile("1.csv", "height,mass\nmm,kg\n0.0,0.0\n");
        try (GngTreeClient client = createClient()) {
            ImportRequest request =
                    new ImportRequest(2, 1).withSchema(hasRecordedUnits ? List.of("mm", "kg") : List.of(), false);
            long importId = client.beginImport(dataset, request, null).id();
            client.uploadChunk(importId, 0, first.toString(), new byte[2 * Float.BYTES]);
            client.commitImport(importId, 1);

            assertRowCount(runImport(writeFile("2.csv", "mass,height\nkg,mm\n4.5,3.5\n")), 2);

            assertThat(client.getRow(dataset, 1).vector()).containsExactly(3.5f, 4.5f);
        }
    }

    @Test
    void acceptsUnitsInTheOrderThatAnOptionGaveTheFirstFile() throws IOException {
        assertRowCount(
                runImport(writeFile("1.csv", "height,mass\nmm,kg\n1.5,2.5\n"), "--vector-column=mass,height"), 1);

        assertRowCount(runImport(writeFile("2.csv", "mass,height\nkg,mm\n4.5,3.5\n")), 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,x,y\na,0.0,0.0\n",
                ",time,x,y,note\n0,7.5,0.0,0.0,a\n",
                "{\"id\": 1, \"x\": 0.0, \"y\": 0.0}\n"
            })
    void firstFileWithFurtherColumnsNamesTheAxes(String text) throws IOException {
        assertFirstFileNamesTheAxes(text);
    }

    @Test
    @ExpectedToFail(
            "K7: the column options of the first file are not recorded, and only adjacent coordinates are tried")
    void firstFileWithALabelBetweenItsCoordinatesNamesTheAxes() throws IOException {
        assertFirstFileNamesTheAxes("x,name,y\n0.0,a,0.0\n");
    }

    @Test
    @ExpectedToFail("K231: the column names of a removed file still refuse their permutations")
    void removedFileIsImportedAgainInTheCorrectedOrder() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "width,height\n1.5,2.5\n")), 1);
        Path file = writeFile("2.csv", "hoehe,breite\n4.5,3.5\n");
        assertRowCount(runImport(file), 2);
        runCommand("remove-file", "--id", 2).assertSuccess();

        assertRowCount(runImport(file, "--vector-column=breite,hoehe"), 2);
    }

    private void assertFirstFileNamesTheAxes(String text) throws IOException {
        Path first = writeFile(text.startsWith("{") ? "1.jsonl" : "1.csv", text);
        try (GngTreeClient client = createClient()) {
            long importId =
                    client.beginImport(dataset, new ImportRequest(2, 1), null).id();
            client.uploadChunk(importId, 0, first.toString(), new byte[2 * Float.BYTES]);
            client.commitImport(importId, 1);

            assertRowCount(runImport(writeFile("2.csv", "y,x\n4.5,3.5\n")), 2);

            assertThat(client.getRow(dataset, 1).vector()).containsExactly(3.5f, 4.5f);
        }
    }

    @Test
    void comparesFirstFileThatNeedsAnOption() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", TITLE + "1.5 2.5 a\n"), "--ignore-column=3"), 1);

        runImport(writeFile("2.csv", REORDERED_TITLE + "4.5 3.5\n")).assertFailure("in another order");
    }
}
