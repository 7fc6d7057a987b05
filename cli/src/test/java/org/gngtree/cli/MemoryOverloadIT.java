package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Sends more of the largest allowed requests than the nodes' heaps can hold. No node may end, no small query may be
 * refused, and all memory must be returned. {@code -Dgngtree.test.fullOverload=true} uses 1 GiB heaps for a minute per test.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class MemoryOverloadIT {
    private static final boolean IS_FULL_SIZE = Boolean.getBoolean("gngtree.test.fullOverload");
    private static final int LINE_ROW_COUNT = 1_000_000;
    private static final int LABELLED_ROW_COUNT = 100_000;
    private static final int MAX_K = 10_000;

    /** Gives distances with as many digits as real ones have. */
    private static final float RANGE_CENTRE = -0.1f;

    private static final int MAX_DIMENSION = 2048;
    private static final float[][] WIDE_ROWS = createWideRows(1000);

    @TempDir
    static Path directory;

    private static Launcher launcher;
    private static JsonNode clusterStatus;
    private static List<String> endpoints;
    private static GngTreeClient client;

    private final OverloadClients overload = new OverloadClients();

    @BeforeAll
    static void buildDatasets() throws Exception {
        launcher = Launcher.create(directory)
                .withVariable(
                        "GNGTREE_JAVA_OPTIONS", "-XX:ActiveProcessorCount=2 " + (IS_FULL_SIZE ? "-Xmx1g" : "-Xmx512m"));
        clusterStatus = launcher.startCluster(3, 3);
        endpoints = clusterStatus
                .get("endpoints")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        client = new GngTreeClient(ClientOptions.create(endpoints));
        importRows("line", LINE_ROW_COUNT, id -> new float[] {id}, /* labelled= */ false);
        importRows("labelled", LABELLED_ROW_COUNT, id -> new float[] {id}, /* labelled= */ true);
        importRows("wide", WIDE_ROWS.length, id -> WIDE_ROWS[id], /* labelled= */ false);
        for (long buildId : List.of(submitBuild("line"), submitBuild("labelled"), submitBuild("wide"))) {
            while (!isCommitted(buildId)) {
                Thread.sleep(100);
            }
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        launcher.runCommand("cluster", "stop", "--directory", "cluster");
        client.close();
    }

    @AfterEach
    void assertNodesHaveRecovered() throws Exception {
        overload.close();
        for (JsonNode node : clusterStatus.get("nodes")) {
            assertThat(ProcessHandle.of(node.get("pid").asLong()))
                    .as("the process of %s", node.get("name"))
                    .isPresent();
        }
        for (String endpoint : endpoints) {
            for (int attempt = 0; attempt < 600 && !listHeldPools(endpoint).isEmpty(); attempt++) {
                Thread.sleep(100);
            }
            assertThat(listHeldPools(endpoint)).isEmpty();
        }
    }

    @Test
    void survivesUploadsThatMeetAtOneWorker() throws Exception {
        startChunkUploads();
        runOverload(6, () -> true);
    }

    @Test
    void survivesBatchesWithTheLargestLabels() throws Exception {
        startLabelledBatches();
        runOverload(3, () -> true);
    }

    @Test
    void survivesSlowReadersOfTheLargestAnswers() throws Exception {
        startSlowReaders(50, 0);
        runOverload(12, () -> true);
    }

    @Test
    void survivesAMixedOverloadDuringABuild() throws Exception {
        startWideBatches();
        startChunkUploads();
        startLabelUploads();
        startSlowReaders(20, 4);
        startLabelledBatches();
        long buildId = submitBuild("line");
        runOverload(10, () -> isCommitted(buildId));

        for (Answer answer :
                List.of(client.runQuery("line", createFullRange()), client.runScan("line", createFullRange()))) {
            ExpectedAnswer.assertResponse(
                    new ByteArrayInputStream(ApiJson.MAPPER.writeValueAsBytes(answer)), List.of(computeFullAnswer()));
        }
        assertThat(client.verifyVersion("line", null).valid()).isTrue();
    }

    private void runOverload(int seconds, BooleanSupplier isDone) throws Exception {
        List<ExpectedAnswer> expected = List.of(computeLabelledAnswer(7.25f, 10));
        OverloadClients.Outcomes smallQueries = overload.startClients(
                "small queries",
                createQueries(2, "labelled/query", QueryRequest.createKnn(new float[] {7.25f}, 10)),
                body -> ExpectedAnswer.assertResponse(body, expected));
        overload.runUntil(Duration.ofSeconds(IS_FULL_SIZE ? 60 : seconds), isDone);
        assertThat(smallQueries.refusedCount()).hasValue(0);
    }

    /** Each node receives two chunks at a time, and one worker stores them all. */
    private void startChunkUploads() {
        ImportSession session = client.beginImport("uploaded", new ImportRequest(MAX_DIMENSION, 24 * 4090), null);
        byte[] rows = new byte[session.maxChunkRowCount() * MAX_DIMENSION * Float.BYTES];
        assertThat(rows.length).isGreaterThan(32_000_000);
        int workerCount = session.chunkEndpoints().size();
        List<HttpRequest> requests = new ArrayList<>();
        for (int index = 0; requests.size() < 2 * endpoints.size(); index += workerCount) {
            if (ImportSession.selectWorkerIndex(index, workerCount) == 0) {
                requests.add(createRequest(
                        "PUT",
                        endpoints.get(requests.size() / 2),
                        "imports/" + session.id() + "/chunks/" + index,
                        rows));
            }
        }
        overload.startClients("chunk uploads", requests, _ -> {});
    }

    /** The longest labels and the most labels that one request can hold. */
    private void startLabelUploads() {
        ImportSession session = client.beginImport("uploaded-labels", new ImportRequest(1, 24L << 21), null);
        int chunkIndex = 0;
        for (List<String> labels : List.of(
                Collections.nCopies(32_000, createLabel(0)),
                Collections.nCopies(session.maxChunkRowCount(), "twelve bytes"))) {
            HttpRequest request = createRequest(
                    "PUT",
                    endpoints.getLast(),
                    "imports/" + session.id() + "/chunks/" + chunkIndex++ + "/labels",
                    ApiJson.MAPPER.writeValueAsBytes(new ChunkColumns(labels, null)));
            overload.startClients("uploads of " + labels.size() + " labels", List.of(request, request), _ -> {});
        }
    }

    private void startLabelledBatches() {
        List<QueryRequest> queries = new ArrayList<>();
        List<ExpectedAnswer> expected = new ArrayList<>();
        for (int firstId = 0; firstId < LABELLED_ROW_COUNT; firstId += MAX_K) {
            float centre = firstId + MAX_K / 2f - 0.25f;
            queries.add(QueryRequest.createKnn(new float[] {centre}, MAX_K));
            expected.add(computeLabelledAnswer(centre, MAX_K));
        }
        overload.startClients(
                "labelled batches",
                createQueries(8, "labelled/query-batch", QueryBatchRequest.create(queries)),
                body -> ExpectedAnswer.assertResponse(body, expected));
    }

    private void startWideBatches() {
        List<float[]> vectors = List.of(WIDE_ROWS).subList(0, 120);
        List<ExpectedAnswer> expected = vectors.stream()
                .map(vector -> ExpectedAnswer.computeNearest(
                        WIDE_ROWS.length, 800, id -> computeSquaredDistance(vector, WIDE_ROWS[id]), null))
                .toList();
        QueryBatchRequest batch = QueryBatchRequest.create(vectors.stream()
                .map(vector -> QueryRequest.createKnn(vector, 800))
                .toList());
        overload.startClients(
                "batches of dimension 2,048",
                createQueries(16, "wide/query-batch", batch),
                body -> ExpectedAnswer.assertResponse(body, expected));
    }

    /** Only a few readers are admitted at a time, so which of them get an answer during the overload is chance. */
    private void startSlowReaders(int queryCount, int scanCount) {
        List<ExpectedAnswer> expected = List.of(computeFullAnswer());
        List<HttpRequest> requests = new ArrayList<>(createQueries(queryCount, "line/query", createFullRange()));
        requests.addAll(createQueries(scanCount, "line/scan", createFullRange()));
        overload.startClients(
                "slow readers",
                requests,
                body -> ExpectedAnswer.assertResponse(overload.throttleStream(body), expected));
    }

    private static ExpectedAnswer computeFullAnswer() {
        double centre = RANGE_CENTRE;
        return ExpectedAnswer.computeNearest(LINE_ROW_COUNT, LINE_ROW_COUNT, id -> (id - centre) * (id - centre), null);
    }

    /** All queries go to one worker, which also searches, serves labels and builds. */
    private static List<HttpRequest> createQueries(int clientCount, String path, Object query) {
        return Collections.nCopies(
                clientCount,
                createRequest(
                        "POST", endpoints.getLast(), "datasets/" + path, ApiJson.MAPPER.writeValueAsBytes(query)));
    }

    private static HttpRequest createRequest(String method, String endpoint, String path, byte[] body) {
        return HttpRequest.newBuilder(URI.create(endpoint + "/v1/" + path))
                .method(
                        method,
                        HttpRequest.BodyPublishers.fromPublisher(
                                HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)),
                                body.length))
                .build();
    }

    private static QueryRequest createFullRange() {
        return QueryRequest.createRadius(new float[] {RANGE_CENTRE}, LINE_ROW_COUNT);
    }

    private static ExpectedAnswer computeLabelledAnswer(double centre, int k) {
        return ExpectedAnswer.computeNearest(
                LABELLED_ROW_COUNT, k, id -> (id - centre) * (id - centre), MemoryOverloadIT::createLabel);
    }

    private static String createLabel(int id) {
        String digits = Integer.toString(id);
        return digits + "x".repeat(ChunkColumns.MAX_LABEL_BYTES - digits.length());
    }

    /** Single digits keep a batch within the size limit of a request. */
    private static float[][] createWideRows(int rowCount) {
        Random random = new Random(1);
        float[][] rows = new float[rowCount][MAX_DIMENSION];
        for (float[] row : rows) {
            for (int axis = 0; axis < row.length; axis++) {
                row[axis] = random.nextInt(10);
            }
        }
        return rows;
    }

    private static double computeSquaredDistance(float[] first, float[] second) {
        double sum = 0;
        for (int axis = 0; axis < first.length; axis++) {
            double difference = first[axis] - second[axis];
            sum += difference * difference;
        }
        return sum;
    }

    private static void importRows(String dataset, int rowCount, IntFunction<float[]> rowFunction, boolean labelled) {
        int dimension = rowFunction.apply(0).length;
        ImportSession session = client.beginImport(dataset, new ImportRequest(dimension, rowCount), null);
        int chunkRowCount = Math.min(session.maxChunkRowCount(), labelled ? MAX_K : rowCount);
        int chunkCount = Math.ceilDiv(rowCount, chunkRowCount);
        for (int index = 0; index < chunkCount; index++) {
            int[] ids = IntStream.range(index * chunkRowCount, rowCount)
                    .limit(chunkRowCount)
                    .toArray();
            ByteBuffer rows =
                    ByteBuffer.allocate(ids.length * dimension * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            Arrays.stream(ids).mapToObj(rowFunction).forEach(rows.asFloatBuffer()::put);
            client.uploadChunk(session.id(), index, null, rows.array());
            if (labelled) {
                client.uploadLabels(
                        session.id(),
                        index,
                        Arrays.stream(ids)
                                .mapToObj(MemoryOverloadIT::createLabel)
                                .toList());
            }
        }
        client.commitImport(session.id(), chunkCount);
    }

    private static long submitBuild(String dataset) {
        return client.submitBuild(dataset, new BuildRequest(null, null, null), null)
                .id();
    }

    private static boolean isCommitted(long buildId) {
        BuildStatus build = client.getBuild(buildId);
        assertThat(build.state()).as(build.toString()).isNotEqualTo(BuildState.FAILED);
        return build.state() == BuildState.COMMITTED;
    }

    /** Returns the metrics of the pools that are neither empty nor a cache. */
    private static List<String> listHeldPools(String endpoint) throws IOException {
        try (InputStream metrics = URI.create(endpoint + "/metrics").toURL().openStream()) {
            List<String> lines = new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("gngtree_memory_reserved_bytes"))
                    .toList();
            assertThat(lines).isNotEmpty();
            return lines.stream()
                    .filter(line -> !line.contains("_cache") && !line.endsWith(" 0.0"))
                    .toList();
        }
    }
}
