package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.AttributeDefinition.Type;
import org.gngtree.api.AttributeScalars;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.client.DatasetImport;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One table gives the same stored values through every format, the workers and the Java client. */
class EqualValuesIT extends ImportFixture {
    private static final DatasetSchema SCHEMA = new DatasetSchema(
            1,
            List.of("x"),
            null,
            List.of(
                    new AttributeDefinition("key", Type.STRING),
                    new AttributeDefinition("person", Type.STRING),
                    new AttributeDefinition("flag", Type.STRING),
                    new AttributeDefinition("enrolled", Type.DATE)),
            false);

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet", "npz", "hdf5"})
    void commandAndWorkersStoreTheTable(String extension) throws IOException {
        Path path = copySample("values." + extension);
        String columns = "--attribute-column=key:string,person,flag,enrolled";

        assertRowCount(runImport(path, "--vector-column=x", columns, "--parse-values=true", "--on-workers"), 3);
        assertRowCount(runImport(path, "--parse-values=true", "--allow-duplicates"), 6);

        assertStoredTable(0);
        assertStoredTable(3);
    }

    @Test
    void zonedMidnightIsSentAsTheTextOfAStringColumn() {
        ZonedDateTime midnight = ZonedDateTime.parse("2020-01-01T00:00-05:00[America/New_York]");
        String stored = "2020-01-01T05:00:00Z";

        assertThat(AttributeScalars.convertValue(AttributeDefinition.Type.STRING, midnight))
                .isEqualTo(stored);
        assertThatThrownBy(() -> Filter.createIn("captured", List.of(midnight)))
                .hasMessageContaining("pass an Instant");
        assertThat(Filter.createIn("captured", List.of(midnight.toInstant())))
                .isEqualTo(Filter.createIn("captured", List.of(stored)));
        assertThat(ColumnValues.fromMap(Map.of("captured", midnight.toInstant())))
                .isEqualTo(ColumnValues.fromMap(Map.of("captured", stored)));
        assertThat(new ChunkColumns(null, Map.of("captured", List.of(midnight.toInstant())))
                        .normalizeValues()
                        .attributes())
                .containsEntry("captured", List.of(stored));
    }

    @Test
    void javaClientStoresTheTable() {
        ZoneId zone = ZoneId.of("Europe/Berlin");
        ChunkColumns columns = new ChunkColumns(
                null,
                Map.of(
                        "key", List.of(1001.0, Double.NaN, 7f),
                        "person", List.of("p1", Double.NaN, "p3"),
                        "flag", List.of(true, false, true),
                        "enrolled", Arrays.asList(LocalDate.of(2020, 1, 1).atStartOfDay(zone), null, "1 July 2020")));
        try (GngTreeClient client = createClient();
                DatasetImport rows = DatasetImport.begin(client, dataset, new ImportRequest(1, 3).withSchema(SCHEMA))) {
            rows.addRows(new float[] {0.5f, 1.5f, 2.5f}, 3, columns);
            rows.commitRows();
        }

        assertStoredTable(0);
    }

    @Test
    void notANumberIsNullInAnUploadOfColumnsAndInAnUpdate() {
        AttributeDefinition person = new AttributeDefinition("person", Type.STRING);
        DatasetSchema schema = new DatasetSchema(1, List.of(), null, List.of(person), false);
        try (GngTreeClient client = createClient()) {
            long importId = client.beginImport(dataset, new ImportRequest(1, 1).withSchema(schema), null)
                    .id();
            client.uploadColumns(importId, 0, new ChunkColumns(null, Map.of("person", List.of(Double.NaN))));
            client.uploadChunk(importId, 0, null, new byte[Float.BYTES]);
            client.commitImport(importId, 1);

            assertThat(client.getRow(dataset, 0).attributes()).containsEntry("person", null);
        }
        assertThat(ColumnValues.fromMap(Map.of("person", Double.NaN)).json()).hasToString("{\"person\":null}");
    }

    /** The command refuses this mixture before it sends a request, so the test calls the route. */
    @Test
    void loadDoesNotDropTheAttributesOfALaterFile() throws IOException {
        assertRowCount(runImport(writeFile("first.csv", "x,person\n0.25,p0\n"), "--attribute-column=person"), 1);
        String matrix = copySample("values-matrix.npz").toString();
        String table = copySample("values.npz").toString();
        List<LoadRequest.SourceFile> files = List.of(
                new LoadRequest.SourceFile(matrix, matrix, null, 1), new LoadRequest.SourceFile(table, table, null, 3));

        try (GngTreeClient client = createClient()) {
            long importId =
                    client.beginImport(dataset, new ImportRequest(1, 4), null).id();
            assertThatThrownBy(() ->
                            client.loadFiles(importId, new LoadRequest(files, null, null, null, null, null, null)))
                    .hasMessageContainingAll("values.npz", "[person]", "separately");
            client.abortImport(importId);
        }
    }

    /** Releases before 0.5.0 stored labels without their column's name, as a program does. */
    @Test
    void datasetWithUnnamedLabelsRefusesToOmitAColumn() throws IOException {
        DatasetSchema schema = new DatasetSchema(1, List.of("x"), null, List.of(), false);
        try (GngTreeClient client = createClient();
                DatasetImport rows = DatasetImport.begin(client, dataset, new ImportRequest(1, 1).withSchema(schema))) {
            rows.addRows(new float[] {0.5f}, 1, new ChunkColumns(List.of("s1"), null));
            rows.commitRows();
        }
        Path labelled = writeFile("labelled.csv", "specimen,x\ns2,1.5\n");

        runImport(labelled).assertFailure("specimen; pass --label-column");
        assertRowCount(runImport(writeFile("plain.csv", "x\n2.5\n")), 2);
        assertRowCount(runImport(writeFile("note.csv", "note,x\na,3.5\n"), "--ignore-column=label"), 3);
        assertRowCount(runImport(labelled, "--label-column=specimen"), 4);
    }

    private void assertStoredTable(long firstId) {
        try (GngTreeClient client = createClient()) {
            assertThat(client.getDataset(dataset).getSchema()).isEqualTo(SCHEMA);
            assertThat(LongStream.range(firstId, firstId + 3)
                            .<List<Object>>mapToObj(id -> new ArrayList<>(
                                    client.getRow(dataset, id).attributes().values())))
                    .containsExactly(
                            List.of("1001", "p1", "true", "2020-01-01"),
                            Arrays.asList(null, null, "false", null),
                            List.of("7", "p3", "true", "2020-07-01"));
        }
    }

    private Path copySample(String name) throws IOException {
        return Files.copy(Path.of("../formats/src/test/resources/samples", name), directory.resolve(name));
    }
}
