package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.core.data.Buffers;
import org.gngtree.simulation.check.FileMonitor;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Imports attributes, and reads them back through every kind of request, also after their files were damaged. */
class AttributesTest {
    private static final String DATASET = QueryScenario.DATASET;
    private static final int CHUNK_ROW_COUNT = 1000;
    private static final List<AttributeDefinition> COLUMNS = List.of(
            new AttributeDefinition("Person", AttributeDefinition.Type.STRING),
            new AttributeDefinition("case", AttributeDefinition.Type.INTEGER),
            new AttributeDefinition("enrolled", AttributeDefinition.Type.DATE));
    private static final List<String> NAMES =
            COLUMNS.stream().map(AttributeDefinition::name).toList();
    private static final QueryRequest ALL_ROWS = QueryRequest.createRadius(new float[] {1500.25f}, 1e6);

    private final QueryScenario scenario = new QueryScenario(5);
    private int importCount;
    private int personPadding;

    @Test
    void everyRequestReturnsTheValuesAndOlderRowsHaveNull() {
        scenario.runChecks(() -> importRows(2), () -> {
            QueryRequest knn = QueryRequest.createKnn(new float[] {CHUNK_ROW_COUNT}, 20);
            QueryBatchRequest batch =
                    QueryBatchRequest.create(List.of(knn, ALL_ROWS)).withAttributes(NAMES);
            scenario.callApi(api -> api.runQueryBatch(DATASET, batch)).forEach(this::checkAnswer);
            checkAnswer(scenario.callApi(api -> api.runScan(DATASET, knn.withAttributes(NAMES))));
            assertThat(scenario.callApi(api -> api.runQuery(DATASET, knn)).attributes())
                    .isNull();
            for (long id : new long[] {0, CHUNK_ROW_COUNT, CHUNK_ROW_COUNT + 1}) {
                StoredRow row = scenario.callApi(api -> api.getRow(DATASET, id));
                NAMES.forEach(name -> assertThat(row.attributes()).containsEntry(name, computeValue(name, id)));
            }
            assertRefusal(
                    api -> api.runQuery(DATASET, knn.withAttributes(List.of("finger"))),
                    "'finger' is unknown; the dataset has [Person (string), ");
            assertRefusal(api -> api.runQuery(DATASET, knn.withAttributes(List.of("case", "CASE"))), "'CASE' twice");
        });
    }

    /** The strings take 60 MB, so they are fetched while the answer is read. */
    @Test
    void largeAnswerStreamsEachColumn() {
        personPadding = 1000;
        scenario.runChecks(() -> importRows(70), () -> checkAnswer(queryAllRows()));
    }

    @Test
    void valuesSurviveTheLossOfTwoReplicasWhichAreThenRepaired() {
        scenario.runChecks(() -> importRows(2), () -> {
            SimulatedCluster cluster = scenario.cluster;
            List<Blob> files = cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(blob -> BlobKind.LABELS.matchesName(blob.name()))
                    .toList();
            assertThat(files).hasSize(2);
            for (Blob file : files) {
                file.replicas()
                        .subList(0, 2)
                        .forEach(worker ->
                                cluster.getNode(worker).getMachine().getDisk().destroyFile(file.name()));
            }

            checkAnswer(queryAllRows());
            scenario.client.callWithRetries("verify", api -> api.verifyVersion(DATASET, null));

            new Convergence(cluster, new FileMonitor(cluster))
                    .waitUntilResolved(
                            "the repair",
                            () -> files.stream()
                                    .map(Blob::name)
                                    .filter(name ->
                                            cluster.listNodes(node -> cluster.hasIntactFile(node.getName(), name))
                                                            .size()
                                                    < 3)
                                    .findFirst()
                                    .orElse(null));
            checkAnswer(queryAllRows());
        });
    }

    @Test
    void incompleteOrMistypedUploadsAreRefused() {
        scenario.runChecks(() -> scenario.importLine(1, 1), () -> {
            long importId = beginImport(COLUMNS.subList(1, 2));
            for (int index : new int[] {0, 1}) {
                scenario.client.runWithRetries(
                        "upload", api -> api.uploadChunk(importId, index, null, new byte[Float.BYTES]));
            }
            Map<String, List<Object>> valid = Map.of("case", List.of(1));
            assertRefusal(api -> api.commitImport(importId, 2), "1 rows and 0 attribute values");
            assertRefusal(
                    api -> api.uploadLabels(importId, 0, List.of("a")),
                    "are [], but the import has the attribute_columns [case (integer)]");
            assertRefusal(
                    api -> api.uploadColumns(importId, 0, new ChunkColumns(null, Map.of("other", List.of(1)))),
                    "are [other]");
            assertRefusal(
                    api -> api.uploadColumns(importId, 0, new ChunkColumns(List.of("a", "b"), valid)), "equal lengths");
            assertRefusal(
                    api -> api.uploadColumns(importId, 0, new ChunkColumns(null, Map.of("case", List.of("x")))),
                    "is 'x', expected a 64-bit integer");
            scenario.client.runWithRetries(
                    "columns", api -> api.uploadColumns(importId, 0, new ChunkColumns(List.of("a"), valid)));
            scenario.client.runWithRetries(
                    "columns", api -> api.uploadColumns(importId, 1, new ChunkColumns(null, valid)));
            assertRefusal(api -> api.commitImport(importId, 2), "1 rows and 0 labels");
        });
    }

    /** Imports one chunk without attributes, then {@code chunkCount} with them. Row {@code id} is the vector {@code [id]}. */
    private void importRows(int chunkCount) {
        scenario.importLine(1, CHUNK_ROW_COUNT);
        long importId = beginImport(COLUMNS);
        IntStream.range(0, chunkCount).forEach(index -> {
            long[] ids = LongStream.range((index + 1L) * CHUNK_ROW_COUNT, (index + 2L) * CHUNK_ROW_COUNT)
                    .toArray();
            byte[] rows = Buffers.encode(
                    ids.length * Float.BYTES, buffer -> Arrays.stream(ids).forEach(id -> buffer.putFloat((float) id)));
            scenario.client.runWithRetries("upload", api -> api.uploadChunk(importId, index, null, rows));
            scenario.client.runWithRetries(
                    "columns", api -> api.uploadColumns(importId, index, new ChunkColumns(null, computeColumns(ids))));
        });
        scenario.client.callWithRetries("commit", api -> api.commitImport(importId, chunkCount));
    }

    private long beginImport(List<AttributeDefinition> columns) {
        ImportRequest request =
                new ImportRequest(1, 0).withSchema(new DatasetSchema(1, List.of(), null, columns, false));
        String key = "attributes-" + importCount++;
        return scenario.client
                .callWithRetries("begin", api -> api.beginImport(DATASET, request, key))
                .id();
    }

    private Map<String, List<Object>> computeColumns(long[] ids) {
        return NAMES.stream()
                .collect(Collectors.toMap(
                        name -> name,
                        name -> Arrays.stream(ids)
                                .mapToObj(id -> computeValue(name, id))
                                .toList()));
    }

    private @Nullable Object computeValue(String name, long id) {
        if (id < CHUNK_ROW_COUNT || id % 10 == name.length()) {
            return null;
        }
        return switch (name) {
            case "case" -> (1L << 60) + id - CHUNK_ROW_COUNT;
            case "enrolled" -> LocalDate.ofEpochDay(id - 2000).toString();
            default -> "pé" + id + "x".repeat(personPadding);
        };
    }

    private Answer queryAllRows() {
        return scenario.callApi(api -> api.runQuery(DATASET, ALL_ROWS.withAttributes(NAMES)));
    }

    private void checkAnswer(Answer answer) {
        assertThat(answer.ids()).isNotEmpty();
        assertThat(answer.labels()).isNull();
        assertThat(answer.attributes()).isEqualTo(computeColumns(answer.ids()));
    }

    private void assertRefusal(Consumer<ClusterApi> call, String expectedText) {
        assertThatThrownBy(() -> scenario.callApi(api -> {
                    call.accept(api);
                    return true;
                }))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedText);
    }
}
