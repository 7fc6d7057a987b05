package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.client.DatasetImport;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends 2^60 and 2^60 + 1, which float64 cannot distinguish, through every route of an import and back. */
class AttributeImportIT extends ImportFixture {
    private static final long CASE_NUMBER = 1L << 60;

    @Test
    void namesTheAttributesThatAMatrixLacks() throws IOException {
        runImport(writeFile("table.csv", "x,person\n0.5,p1\n"), "--attribute-column=person")
                .assertSuccess();
        Path matrix = Files.write(directory.resolve("matrix.u8bin"), new byte[] {1, 0, 0, 0, 1, 0, 0, 0, 7});

        assertThat(runImport(matrix).assertSuccess().err()).contains("lack the attributes [person]");
    }

    @Test
    void valuesSurviveEachRouteAndOlderRowsHaveNull() throws IOException {
        assertRowCount(runImport(writeFile("old.csv", "x\n0.5\n1.5\n")), 2);
        assertRowCount(
                runImport(
                        writeRows("a.csv", 2, "p7"),
                        "--attribute-column",
                        "case",
                        "--attribute-column",
                        "person",
                        "--attribute-column",
                        "day"),
                4);
        CommandResult loaded = runImport(writeRows("b.csv", 4, "p7"), "--on-workers");
        assertRowCount(loaded, 6);
        String name = loaded.parseJson().get("name").asString();
        try (GngTreeClient client = createClient()) {
            ImportRequest request =
                    new ImportRequest(1, 2).withSchema(client.getDataset(name).getSchema());
            try (DatasetImport rows = DatasetImport.begin(client, name, request)) {
                assertThatThrownBy(() -> rows.addRows(new float[1], 1)).hasMessageContaining("the import has [case, ");
                rows.addRows(
                        new float[] {6.5f, 7.5f},
                        2,
                        new ChunkColumns(
                                null,
                                Map.of(
                                        "case",
                                        List.of(CASE_NUMBER, CASE_NUMBER + 1),
                                        "person",
                                        Arrays.asList("p7", null),
                                        "day",
                                        Arrays.asList(LocalDate.of(2020, 2, 29), null))));
                rows.commitRows();
            }
            assertThat(client.getRow(name, 0).attributes()).hasSize(3).containsEntry("case", null);
            for (long id = 2; id < 8; id += 2) {
                assertThat(client.getRow(name, id).attributes())
                        .isEqualTo(Map.of("case", CASE_NUMBER, "person", "p7", "day", "2020-02-29"));
                assertThat(client.getRow(name, id + 1).attributes())
                        .containsEntry("case", CASE_NUMBER + 1)
                        .containsEntry("day", null);
            }
        }
        buildIndex();

        Path queries = writeFile("queries.jsonl", "{\"type\": \"box\", \"lower\": [1], \"upper\": [4]}\n");
        assertThat(CommandResult.runInProcess(
                                "query", name, "--endpoint", getEndpoint(), "--file", queries, "--attribute", "case")
                        .parseJson()
                        .get("attributes"))
                .hasToString("{\"case\":[null,1152921504606846976,1152921504606846977]}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void copyIsSkippedOnlyIfItsAttributesAreEqual(String reader) throws IOException {
        Path file = writeRows("a.csv", 0, "p7");
        assertRowCount(
                runImport(file, "--vector-column=x", "--label-column=case", "--attribute-column=person", reader), 2);

        assertRowCount(runImport(writeRows("quoted.csv", 0, "\"p7\""), reader), 2);
        runImport(writeRows("changed.csv", 0, "p8"), reader).assertFailure("other labels or attributes");
        runImport(file, "--attribute-column=day", reader).assertFailure("other labels or attributes");
        assertRowCount(runImport(file, "--attribute-column=day", "--replace", reader), 2);
        try (GngTreeClient client = createClient()) {
            assertThat(client.getRow(dataset, 2).attributes()).isEqualTo(Map.of("person", "p7", "day", "2020-02-29"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "--on-workers=false, --attribute-column=person, other labels or attributes",
        "--on-workers=true, --attribute-column=person, other labels or attributes",
        "--on-workers=false, --label-column=person, other labels or attributes",
        "--on-workers=false, --allow-integer-columns, has the same bytes"
    })
    void equalBytesWithAnotherPartitionValueAreRefused(String reader, String option, String expectedMessage)
            throws IOException {
        Path first = writeFile("person=1/f.csv", "x,y\n" + formatRows(0, 2));
        Path second = writeFile("person=2/f.csv", "x,y\n" + formatRows(0, 2));

        runImport(directory, option, reader).assertFailure(expectedMessage);
        assertRowCount(runImport(first, option, reader), 2);
        runImport(second, option, reader).assertFailure(expectedMessage);
        runImport(directory, reader).assertFailure(expectedMessage);
        assertRowCount(runImport(second, "--allow-duplicates", reader), 4);
        assertRowCount(runImport(directory, reader), 4);
    }

    @Test
    void linkWithAnotherPartitionValueIsRefused() throws IOException {
        Path first = writeFile("person=1/f.csv", "x,y\n" + formatRows(0, 2));
        Files.createSymbolicLink(directory.resolve("person=2"), first.getParent());

        runImport(directory, "--attribute-column=person").assertFailure("other labels or attributes");
        assertRowCount(runImport(directory, "--attribute-column=person", "--allow-duplicates"), 4);
    }

    @Test
    void copyWithAnInvalidPartitionValueIsRefused() throws IOException {
        assertRowCount(runImport(writeFile("finger=1/f.csv", "x\n0.5\n"), "--attribute-column=finger:integer"), 1);
        writeFile("finger=thumb/f.csv", "x\n0.5\n");

        runImport(directory).assertFailure("'finger'", "64-bit integer");
    }

    @Test
    void copyInAnIgnoredPartitionIsSkipped() throws IOException {
        writeFile("run=1/f.csv", "x\n0.5\n");
        writeFile("run=2/f.csv", "x\n0.5\n");

        assertRowCount(runImport(directory, "--ignore-column=run"), 1);
        assertRowCount(runImport(directory, "--ignore-column=run"), 1);
    }

    @Test
    void loadWithAnotherAttributeTypeIsAnInvalidRequest() throws IOException {
        assertRowCount(runImport(writeFile("a.csv", "x,n\n0.5,1\n"), "--attribute-column=n"), 1);
        String path = writeFile("b.csv", "x,n\n1.5,2\n").toString();
        LoadRequest request = ApiJson.MAPPER.convertValue(
                Map.of(
                        "files",
                        List.of(new LoadRequest.SourceFile(path, path, null, 1)),
                        "attribute_columns",
                        List.of("n:string")),
                LoadRequest.class);
        try (GngTreeClient client = createClient()) {
            DatasetSchema schema = client.getDataset(dataset).getSchema();
            long importId = client.beginImport(dataset, new ImportRequest(1, 1).withSchema(schema), null)
                    .id();

            assertThatThrownBy(() -> client.loadFiles(importId, request))
                    .hasMessageContaining("the dataset has n (integer)")
                    .isInstanceOfSatisfying(
                            ApiException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST));
        }
    }

    /** The import states one attribute and the load another. Neither names the vector. */
    @Test
    void firstLoadProposesTheVectorBesideItsAttributes() throws IOException {
        String path = writeRows("a.csv", 0, "p7").toString();
        DatasetSchema stated = new DatasetSchema(
                1, List.of(), null, List.of(new AttributeDefinition("case", AttributeDefinition.Type.STRING)), false);
        LoadRequest request = ApiJson.MAPPER.convertValue(
                Map.of(
                        "files",
                        List.of(new LoadRequest.SourceFile(path, path, null, 2)),
                        "attribute_columns",
                        List.of("person", "day")),
                LoadRequest.class);
        try (GngTreeClient client = createClient()) {
            long importId = client.beginImport(dataset, new ImportRequest(1, 2).withSchema(stated), null)
                    .id();
            client.loadFiles(importId, request);

            assertThat(client.commitImport(importId, 1).columnNames()).containsExactly("x");
            assertThat(client.getRow(dataset, 0).attributes())
                    .isEqualTo(Map.of("case", String.valueOf(CASE_NUMBER), "person", "p7", "day", "2020-02-29"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--on-workers=false", "--on-workers=true"})
    void valueOfAnotherTypeRefusesTheImport(String reader) throws IOException {
        assertRowCount(runImport(writeFile("a.csv", "x,finger\n0.5,1\n"), "--attribute-column=finger", reader), 1);
        Path file = writeFile("b.csv", "x,finger\n" + "1.5,2\n".repeat(2000) + "2.5,thumb\n");

        runImport(file, reader).assertFailure("b.csv", "line 2002", "'finger'", "64-bit integer");
        assertRowCount(runCommand("status"), 1);
    }

    private Path writeRows(String fileName, int firstRow, String person) throws IOException {
        return writeFile(
                fileName,
                "x,case,person,day\n%d.5,%d,%s,2020-02-29\n%d.5,%d,,\n"
                        .formatted(firstRow, CASE_NUMBER, person, firstRow + 1, CASE_NUMBER + 1));
    }
}
