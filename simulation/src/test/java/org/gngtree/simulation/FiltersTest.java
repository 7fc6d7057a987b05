package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.core.data.Buffers;
import org.gngtree.simulation.check.FileMonitor;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Filters on a line of rows, in which row {@code id} is the vector {@code [id]}. The first chunk has no columns. */
class FiltersTest {
    private static final String DATASET = QueryScenario.DATASET;
    private static final int CHUNK_ROW_COUNT = 1000;
    private static final int ROW_COUNT = 20 * CHUNK_ROW_COUNT;
    private static final long LARGE_KEY = 1L << 60;
    private static final AttributeDefinition KEY = new AttributeDefinition("key", AttributeDefinition.Type.INTEGER);
    private static final QueryRequest NEAR_ORIGIN = QueryRequest.createKnn(new float[] {0}, 20);
    private static final Filter FAR_ROWS =
            Filter.fromMap(Map.of("key", Map.of("gte", LARGE_KEY + ROW_COUNT - CHUNK_ROW_COUNT)));

    private final QueryScenario scenario = new QueryScenario(5);
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void everyQueryTypeAnswersFromTheMatchingRows() {
        scenario.runChecks(this::importRows, () -> {
            checkFarRows();
            checkIds(NEAR_ORIGIN, Filter.createEqual("key", LARGE_KEY + 5001), 5001);
            checkIds(NEAR_ORIGIN, Filter.createIn("label", List.of("p17777", "p1234", "", "absent")), 1234, 17777);
            checkIds(NEAR_ORIGIN, Filter.createEqual("key", 0));
            Filter nulls = Filter.fromJson("{\"key\": {\"exists\": false}}");
            checkIds(QueryRequest.createRadius(new float[] {1009}, 11), nulls, 1010, 1000, 999, 998, 1020);
            checkIds(QueryRequest.createBox(new float[] {998}, new float[] {1011}), nulls, 998, 999, 1000, 1010);
            checkIds(
                    QueryRequest.createBox(new float[] {0}, new float[] {1e9f}).withPage(1008L, 2),
                    Filter.fromJson("{\"key\": {\"not_in\": []}}"),
                    1009,
                    1011);
        });
    }

    @Test
    void rowReadFindsOnlyAMatchingRow() {
        scenario.runChecks(this::importRows, () -> {
            Filter filter = Filter.fromMap(
                    Map.of("key", Map.of("gt", LARGE_KEY + 2001), "label", Map.of("not_in", List.of("p2003"))));
            assertThat(scenario.callApi(api -> api.getRow(DATASET, 2002, null, filter))
                            .vector())
                    .containsExactly(2002);
            for (long id : new long[] {5, 2001, 2003}) {
                assertRefusal(api -> api.getRow(DATASET, id, null, filter), ErrorCode.NOT_FOUND, "passes the filter");
            }
        });
    }

    @Test
    void invalidFiltersAreRefused() {
        scenario.runChecks(this::importRows, () -> {
            Filter unknown = Filter.createEqual("finger", 1);
            List.<Function<ClusterApi, Object>>of(
                            api -> api.runQuery(DATASET, NEAR_ORIGIN.withFilter(unknown)),
                            api -> api.runScan(DATASET, NEAR_ORIGIN.withFilter(unknown)),
                            api -> api.getRow(DATASET, 1, null, unknown))
                    .forEach(call -> assertRefusal(call, ErrorCode.INVALID_REQUEST, "'finger' is unknown"));
            assertRefusal(
                    api -> api.runQueryBatch(
                            DATASET, QueryBatchRequest.create(List.of(NEAR_ORIGIN.withFilter(FAR_ROWS)))),
                    ErrorCode.INVALID_REQUEST,
                    "belong to the batch");
        });
    }

    /** The index files that are rebuilt after the dataset has gained a column must equal the lost ones. */
    @Test
    void laterColumnIsNullInAVersionAlsoAfterItsIndexIsRebuilt() {
        scenario.runChecks(this::importRows, () -> {
            importChunks(new AttributeDefinition("site", AttributeDefinition.Type.STRING), ROW_COUNT, 1, _ -> "north");
            List<Blob> indexes = cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(blob -> BlobKind.INDEX.matchesName(blob.name()))
                    .toList();
            indexes.forEach(index -> index.replicas()
                    .forEach(worker ->
                            cluster.getNode(worker).getMachine().getDisk().destroyFile(index.name())));
            scenario.client.callWithRetries("verify", api -> api.verifyVersion(DATASET, null));
            new Convergence(cluster, new FileMonitor(cluster))
                    .waitUntilResolved(
                            "the repair",
                            () -> indexes.stream()
                                    .map(Blob::name)
                                    .filter(name -> cluster.listNodes(
                                                    node -> cluster.hasIntactFile(node.getName(), name))
                                            .isEmpty())
                                    .findFirst()
                                    .orElse(null));

            checkFarRows();
            checkIds(NEAR_ORIGIN, Filter.createEqual("site", "north"));
            checkIds(
                    QueryRequest.createKnn(new float[] {0}, 2),
                    Filter.fromJson("{\"site\": {\"exists\": false}}"),
                    0,
                    1);
            scenario.buildVersion();
            checkIds(QueryRequest.createKnn(new float[] {0}, 1), Filter.createEqual("site", "north"), ROW_COUNT);
        });
    }

    @Test
    void nodeThatLacksAnAcknowledgedColumnDoesNotCallItUnknown() {
        scenario.runChecks(this::importRows, () -> {
            QueryRequest query = NEAR_ORIGIN.withFilter(Filter.createEqual("site", "north"));
            Runnable heal = cluster.getNetwork()
                    .addPartition((source, target) -> source.equals("worker-0") != target.equals("worker-0"));
            importChunks(new AttributeDefinition("site", AttributeDefinition.Type.STRING), ROW_COUNT, 1, _ -> "north");

            assertRefusal(api -> api.runQuery(DATASET, query), ErrorCode.UNAVAILABLE, "");

            heal.run();
            scenario.client.sleep(Duration.ofSeconds(30));
            assertThat(scenario.callApi(api -> api.runQuery(DATASET, query)).ids())
                    .isEmpty();
        });
    }

    @Test
    void versionOfTheFirstIndexFormatIsFilteredOnlyByScans() {
        ClusterDowngrade.useFirstIndexFormat(cluster);
        scenario.runChecks(this::importRows, () -> {
            QueryRequest query = NEAR_ORIGIN.withFilter(Filter.createEqual("label", "p1234"));
            assertRefusal(api -> api.runQuery(DATASET, query), ErrorCode.CONFLICT, "build a new version");
            assertThat(scenario.callApi(api -> api.runScan(DATASET, query)).ids())
                    .containsExactly(1234);
        });
    }

    @Test
    void cachedMaskIsNotUsedAfterADeletion() {
        scenario.runChecks(this::importRows, () -> {
            Filter filter = Filter.createIn("label", List.of("p1234", "p17777"));
            checkIds(NEAR_ORIGIN, filter, 1234, 17777);

            DeletionRequest deletion = new DeletionRequest(Filter.createEqual("label", "p1234"), null);
            assertThat(scenario.callApi(api -> api.submitDeletion(DATASET, deletion, null))
                            .state())
                    .isEqualTo(Deletion.State.COMPLETE);

            checkIds(NEAR_ORIGIN, filter, 17777);
            scenario.buildVersion();
            checkIds(NEAR_ORIGIN, filter, 17777);
            checkFarRows();
        });
    }

    @Test
    void buildWaitsForAnUnreadableColumnFileInsteadOfIndexingNulls() {
        scenario.runChecks(() -> scenario.importLine(1, CHUNK_ROW_COUNT), () -> {
            importChunks(KEY, CHUNK_ROW_COUNT, 1, id -> id);
            Blob columnFile = cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(blob -> BlobKind.LABELS.matchesName(blob.name()))
                    .findFirst()
                    .orElseThrow();
            List<SimulatedFile> copies = columnFile.replicas().stream()
                    .map(worker -> cluster.getNode(worker)
                            .getMachine()
                            .getDisk()
                            .getFiles()
                            .get(columnFile.name()))
                    .toList();
            copies.forEach(copy -> copy.setUnreadablePosition(0));
            long buildId = scenario.callApi(api -> api.submitBuild(DATASET, new BuildRequest(null, null, null), null))
                    .id();

            Convergence convergence = new Convergence(cluster, new FileMonitor(cluster));
            convergence.waitUntilResolved("the reason", () -> {
                BuildStatus build = scenario.callApi(api -> api.getBuild(buildId));
                assertThat(build.state()).isIn(BuildState.QUEUED, BuildState.RUNNING);
                return String.valueOf(build.waitingReason()).contains(columnFile.name()) ? null : build.toString();
            });
            copies.forEach(copy -> copy.setUnreadablePosition(-1));
            convergence.waitUntilResolved(
                    "the commit",
                    () -> scenario.callApi(api -> api.getBuild(buildId)).state() == BuildState.COMMITTED
                            ? null
                            : "running");

            checkIds(NEAR_ORIGIN, Filter.createEqual("key", 1500), 1500);
        });
    }

    private void checkFarRows() {
        checkIds(
                NEAR_ORIGIN,
                FAR_ROWS,
                LongStream.range(ROW_COUNT - CHUNK_ROW_COUNT, ROW_COUNT)
                        .filter(id -> id % 10 != 0)
                        .limit(20)
                        .toArray());
    }

    private void checkIds(QueryRequest query, Filter filter, long... expectedIds) {
        QueryBatchRequest batch =
                QueryBatchRequest.create(List.of(query, query)).withFilter(filter);
        List<Function<ClusterApi, List<Answer>>> calls = List.of(
                api -> List.of(api.runQuery(DATASET, query.withFilter(filter))),
                api -> List.of(api.runScan(DATASET, query.withFilter(filter))),
                api -> api.runQueryBatch(DATASET, batch),
                api -> api.runScanBatch(DATASET, batch));
        for (Function<ClusterApi, List<Answer>> call : calls) {
            assertThat(scenario.callApi(call))
                    .isNotEmpty()
                    .allSatisfy(answer -> assertThat(answer.ids()).containsExactly(expectedIds));
        }
    }

    private void assertRefusal(Function<ClusterApi, Object> call, ErrorCode expectedCode, String expectedText) {
        assertThatThrownBy(() -> scenario.callApi(call))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }

    private void importRows() {
        scenario.importLine(1, CHUNK_ROW_COUNT);
        importChunks(KEY, CHUNK_ROW_COUNT, ROW_COUNT / CHUNK_ROW_COUNT - 1, id -> id % 10 == 0 ? null : LARGE_KEY + id);
    }

    private void importChunks(
            AttributeDefinition column, long firstId, int chunkCount, LongFunction<@Nullable Object> valueFunction) {
        ImportRequest request =
                new ImportRequest(1, 0).withSchema(new DatasetSchema(1, List.of(), null, List.of(column), false));
        long importId = scenario.client
                .callWithRetries("begin", api -> api.beginImport(DATASET, request, column.name()))
                .id();
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            int index = chunk;
            long[] ids = LongStream.range(0, CHUNK_ROW_COUNT)
                    .map(row -> firstId + (long) index * CHUNK_ROW_COUNT + row)
                    .toArray();
            byte[] rows = Buffers.encode(
                    ids.length * Float.BYTES, buffer -> Arrays.stream(ids).forEach(id -> buffer.putFloat((float) id)));
            ChunkColumns columns = new ChunkColumns(
                    Arrays.stream(ids).mapToObj(id -> "p" + id).toList(),
                    Map.of(
                            column.name(),
                            Arrays.stream(ids).mapToObj(valueFunction).toList()));
            scenario.client.runWithRetries("upload", api -> api.uploadChunk(importId, index, null, rows));
            scenario.client.runWithRetries("columns", api -> api.uploadColumns(importId, index, columns));
        }
        scenario.client.callWithRetries("commit", api -> api.commitImport(importId, chunkCount));
    }
}
