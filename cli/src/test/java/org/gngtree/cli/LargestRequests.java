package org.gngtree.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DecodedVectors;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.ExportSession;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.PartDigests;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.client.GngTreeClient;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.core.data.RowBlock;
import org.gngtree.server.http.ApiLimits;
import org.jspecify.annotations.Nullable;

/** The most memory-intensive request of each route that the limits allow, and the datasets that those requests need. */
final class LargestRequests {
    static final String DATASET = "persons";
    static final String COMPACTED_DATASET = "compacted";
    static final int DIMENSION = 4;

    private static final int ROW_COUNT = 100_000;
    private static final int MAX_K = 10_000;
    private static final int MAX_KEY_COUNT = 200_000;
    private static final int MAX_LABELLED_ROW_COUNT = 32_000;
    private static final int CLIENT_COUNT = 8;
    private static final byte[] NO_BODY = {};

    private final GngTreeClient client;
    private final Path sharedDirectory;
    private final Map<String, RouteCase> cases = new TreeMap<>();

    /** No row has one of these values. */
    private final List<String> absentValues = IntStream.range(0, FilterParser.MAX_VALUE_COUNT)
            .mapToObj("%072d"::formatted)
            .toList();

    LargestRequests(GngTreeClient client, Path sharedDirectory) {
        this.client = client;
        this.sharedDirectory = sharedDirectory;
    }

    /** Returns a filter that matches some rows in every chunk of a dataset. */
    static Filter createSparseFilter() {
        return Filter.createIn(
                "label",
                IntStream.range(0, ROW_COUNT / 100)
                        .mapToObj(index -> createKey(100 * index))
                        .toList());
    }

    /** Returns the cases by method and path, as the OpenAPI document spells them. */
    Map<String, RouteCase> createCases() throws IOException, InterruptedException {
        for (String dataset : List.of(DATASET, COMPACTED_DATASET, "edited")) {
            OpenedImport opened = uploadRows(dataset, 0, ROW_COUNT, null);
            client.commitImport(opened.id, opened.chunkCount);
        }
        long buildId = client.submitBuild(DATASET, new BuildRequest(null, null, null), null)
                .id();
        addQueryCases();
        addEditCases();
        addImportCases();
        addExportCases();
        addAdministrativeCases();
        addCasesWithoutBody(buildId);
        while (!client.getBuild(buildId).state().isFinal()) {
            Thread.sleep(100);
        }
        return cases;
    }

    private void addQueryCases() {
        Map<String, Object> filter = Map.of("label", Map.of("not_in", absentValues));
        Map<String, Object> query = Map.of("type", "knn", "vector", new float[DIMENSION], "k", MAX_K);
        Map<String, Object> filteredQuery = new HashMap<>(query);
        filteredQuery.put("filter", filter);
        byte[] single = encodeJson(filteredQuery, ApiLimits.MAX_FILTERED_JSON_BYTES);
        byte[] batch = encodeJson(
                Map.of(
                        "queries",
                        Collections.nCopies(QueryBatchRequest.MAX_NEIGHBOUR_COUNT / MAX_K, query),
                        "filter",
                        filter),
                ApiLimits.MAX_FILTERED_JSON_BYTES);
        for (String operation : List.of("query", "scan")) {
            addCase("POST /v1/datasets/{name}/" + operation, 200, single, DATASET);
            addCase("POST /v1/datasets/{name}/" + operation + "-batch", 200, batch, DATASET);
        }
        // Further vectors only add batches that run one after another.
        Map<String, Object> candidates = Map.of(
                "vectors",
                new float[4 * QueryBatchRequest.MAX_QUERY_COUNT][DIMENSION],
                "k",
                CandidatesRequest.MAX_NEIGHBOUR_COUNT / CandidatesRequest.MAX_VECTOR_COUNT,
                "group_by",
                "label",
                "limit",
                CandidatesRequest.MAX_LIMIT,
                "include_matches",
                true,
                "filter",
                filter);
        addCase(
                "POST /v1/datasets/{name}/candidates",
                200,
                encodeJson(candidates, CandidatesRequest.MAX_BODY_BYTES),
                DATASET);
        String line = String.join(",", Collections.nCopies(DIMENSION, "0.1234567890123")) + "\n";
        byte[] vectorFile =
                line.repeat(DecodedVectors.MAX_VALUE_COUNT / DIMENSION).getBytes(StandardCharsets.UTF_8);
        addCase("POST /v1/datasets/{name}/decode-vectors?file=probes.csv", 200, vectorFile, DATASET);
    }

    private void addEditCases() {
        Map<String, Object> absent = Map.of("label", Map.of("in", absentValues));
        addCase(
                "POST /v1/datasets/{name}/deletions",
                202,
                encodeJson(Map.of("filter", absent), ApiLimits.MAX_FILTERED_JSON_BYTES),
                DATASET);
        List<String> firstKeys = new ArrayList<>(absentValues.subList(1000, absentValues.size()));
        IntStream.range(0, 1000).forEach(row -> firstKeys.add(createKey(row)));
        Map<String, Object> update = Map.of(
                "filter",
                Map.of("label", Map.of("in", firstKeys)),
                "set",
                Map.of("label", "x".repeat(ChunkColumns.MAX_LABEL_BYTES)));
        addCase(
                "POST /v1/datasets/{name}/updates",
                202,
                encodeJson(update, ApiLimits.MAX_FILTERED_JSON_BYTES),
                "edited");

        OpenedImport first = uploadRows("replaced", 0, 1, null);
        client.commitImport(first.id, first.chunkCount);
        byte[] commit = encodeJson(
                Map.of(
                        "skipped_file_ids",
                        IntStream.rangeClosed(2, ImportRequest.MAX_FILE_COUNT).toArray()),
                ImportRequest.MAX_JSON_BYTES);
        List<OpenedImport> replacements = IntStream.range(0, 2)
                .parallel()
                .mapToObj(index -> uploadRows("replaced", index * MAX_KEY_COUNT, MAX_KEY_COUNT, "label"))
                .toList();
        addCase("POST /v1/imports/{id}/commit", 200, index -> {
            OpenedImport opened = replacements.get(index % replacements.size());
            return new Request("/v1/imports/" + opened.id + "/commit?chunk_count=" + opened.chunkCount, commit, null);
        });
    }

    private void addImportCases() throws IOException {
        // Each key opens one import however often it is sent, and the names of two leave room in the catalog for the
        // other cases.
        List<byte[]> openings = IntStream.range(0, 2)
                .mapToObj(importIndex -> {
                    Map<String, String> fingerprints = new TreeMap<>();
                    IntStream.range(0, ImportRequest.MAX_FILE_COUNT)
                            .forEach(index -> fingerprints.put(
                                    importIndex + "/" + index + "\u0141".repeat(1000), "%0128d".formatted(index)));
                    return encodeJson(
                            Map.of("dimension", 1, "expected_row_count", 0, "fingerprints", fingerprints),
                            ImportRequest.MAX_JSON_BYTES);
                })
                .toList();
        addCase(
                "POST /v1/datasets/{name}/imports",
                200,
                index -> new Request("/v1/datasets/opened/imports", openings.get(index % 2), "opening-" + index % 2));

        ImportSession wide = client.beginImport("uploaded", new ImportRequest(RowBlock.MAX_DIMENSION, 0), null);
        addCase("PUT /v1/imports/{id}/chunks/{index}", 204, createWideRows(wide), wide.id(), 0);
        ImportSession labelled = client.beginImport("labelled", new ImportRequest(1, 0), null);
        List<String> labels = Collections.nCopies(MAX_LABELLED_ROW_COUNT, "x".repeat(ChunkColumns.MAX_LABEL_BYTES));
        addCase(
                "PUT /v1/imports/{id}/chunks/{index}/labels",
                204,
                encodeJson(new ChunkColumns(labels, null), 0),
                labelled.id(),
                0);

        // All tasks exist before the first one finds that its file has another size.
        String location =
                Files.writeString(sharedDirectory.resolve("rows.csv"), "1\n").toString();
        Map<String, Object> source = Map.of("name", "x".repeat(1000), "location", location, "row_count", 2);
        addCase(
                "POST /v1/imports/{id}/load",
                400,
                encodeJson(
                        Map.of("files", Collections.nCopies(ImportRequest.MAX_FILE_COUNT, source)),
                        ImportRequest.MAX_JSON_BYTES),
                client.beginImport("loaded", new ImportRequest(1, 0), null).id());
        Map<String, Object> sized = Map.of("location", location, "size", 1L << 30);
        addCase(
                "POST /v1/file-digests",
                409,
                encodeJson(
                        Map.of("files", Collections.nCopies(ImportRequest.MAX_FILE_COUNT, sized)),
                        ImportRequest.MAX_JSON_BYTES));
        byte[] generation = encodeJson(
                Map.of("count", 4000, "seed", 1, "distribution", "uniform", "dimension", RowBlock.MAX_DIMENSION),
                ApiLimits.MAX_JSON_BYTES);
        addCase(
                "POST /v1/datasets/{name}/generate",
                200,
                _ -> new Request("/v1/datasets/generated/generate", generation, "generation"));
    }

    /** The exported dataset is one chunk of the largest size. */
    private void addExportCases() {
        ImportSession session = client.beginImport("wide", new ImportRequest(RowBlock.MAX_DIMENSION, 0), null);
        client.uploadChunk(session.id(), 0, null, createWideRows(session));
        client.commitImport(session.id(), 1);
        ExportSession export = client.beginExport("wide", null);
        byte[] part = client.getExportPart("wide", export.id(), 0);
        PartDigests digests = new PartDigests(List.of(PartDigests.computeDigest(part, 0)));
        byte[] manifest = client.createExportManifest("wide", export.id(), digests);
        addCase("GET /v1/datasets/{name}/exports/{id}/parts/{index}", 200, NO_BODY, "wide", export.id(), 0);
        addCase(
                "POST /v1/datasets/{name}/exports/{id}/manifest",
                200,
                encodeJson(digests, ImportRequest.MAX_JSON_BYTES),
                "wide",
                export.id());
        addCase(
                "PUT /v1/datasets/{name}/restores/{id}/parts/{index}",
                204,
                part,
                "restored",
                client.beginRestore("restored", manifest, null).id(),
                0);
        // A manifest is parsed before its entries are checked, and empty ones take the most heap per byte.
        String fields = "\"format\":1,\"files\":[" + "{},".repeat(4 << 20) + "{}]}";
        String firstLine =
                "{\"sha256\":\"" + PartDigests.computeDigest(fields.getBytes(StandardCharsets.UTF_8), 0) + "\",\n";
        addCase(
                "POST /v1/datasets/{name}/restores",
                400,
                (firstLine + fields).getBytes(StandardCharsets.UTF_8),
                "invalid");

        ExportLocation finished =
                new ExportLocation(sharedDirectory.resolve("finished").toString(), null);
        client.writeExport("wide", finished, null);
        byte[] source = encodeJson(finished, ApiLimits.MAX_JSON_BYTES);
        addCase(
                "POST /v1/datasets/{name}/restore",
                200,
                _ -> new Request("/v1/datasets/copy/restore", source, "restore"));
        byte[] target = encodeJson(
                new ExportLocation(sharedDirectory.resolve("new").toString(), null), ApiLimits.MAX_JSON_BYTES);
        addCase("POST /v1/datasets/{name}/export", 200, _ -> new Request("/v1/datasets/wide/export", target, "export"));
    }

    /** These bodies have a few fields, so only their length is large. */
    private void addAdministrativeCases() {
        addCase("POST /v1/datasets/{name}/builds", 404, encodeJson(Map.of(), ApiLimits.MAX_JSON_BYTES), "absent");
        addCase(
                "PUT /v1/datasets/{name}/schedule",
                200,
                encodeJson(Map.of("cron", "0 0 29 2 *"), ApiLimits.MAX_JSON_BYTES),
                "wide");
        List<String> datasets =
                IntStream.range(0, 7000).mapToObj("%0128d"::formatted).toList();
        addCase(
                "POST /v1/tokens",
                400,
                encodeJson(Map.of("name", "station", "role", "query", "datasets", datasets), ApiLimits.MAX_JSON_BYTES));
        addCase("PUT /v1/node/cluster", 400, encodeJson(Map.of(), ApiLimits.MAX_JSON_BYTES));
    }

    /** A request that would disturb the other cases names something that does not exist. */
    private void addCasesWithoutBody(long buildId) {
        for (String path : List.of(
                "/health",
                "/ready",
                "/metrics",
                "/v1/backup",
                "/v1/builds",
                "/v1/cluster",
                "/v1/cluster/query-statistics",
                "/v1/cluster/upgrade",
                "/v1/datasets",
                "/v1/imports",
                "/v1/node",
                "/v1/node/cluster",
                "/v1/orphans",
                "/v1/schedules",
                "/v1/tokens")) {
            addCase("GET " + path, 200, NO_BODY);
        }
        for (String suffix : List.of(
                "",
                "/erasure",
                "/file-identities",
                "/files",
                "/tree",
                "/rows/{id}",
                "/deletions/{revision}",
                "/updates/{revision}")) {
            addCase("GET /v1/datasets/{name}" + suffix, 200, NO_BODY, DATASET, 1);
        }
        addCase("GET /v1/builds/{id}", 200, NO_BODY, buildId);
        addCase("GET /v1/builds/{id}/profile", 200, NO_BODY, buildId);
        addCase("POST /v1/datasets/{name}/verify", 200, NO_BODY, DATASET);
        addCase(
                "POST /v1/datasets/{name}/exports",
                200,
                _ -> new Request("/v1/datasets/wide/exports", NO_BODY, "opened-export"));
        addCase("DELETE /v1/orphans/{id}", 200, NO_BODY, 999_999);
        addCase("POST /v1/nodes/{name}/admission", 503, NO_BODY, "absent");
        addCase("POST /v1/cluster/finalize-upgrade", 200, NO_BODY);
        for (String route : List.of(
                "DELETE /v1/datasets/{name}",
                "DELETE /v1/datasets/{name}/exports/{id}",
                "DELETE /v1/datasets/{name}/files/{id}",
                "DELETE /v1/datasets/{name}/pins/{version}",
                "DELETE /v1/datasets/{name}/schedule",
                "DELETE /v1/imports/{id}",
                "DELETE /v1/nodes/{name}",
                "DELETE /v1/nodes/{name}/directories/{id}",
                "DELETE /v1/tokens/{name}",
                "GET /v1/datasets/{name}/schedule",
                "GET /v1/nodes/{name}/orphans/{file}?first_row=0",
                "POST /v1/builds/{id}/cancel",
                "POST /v1/datasets/{name}/recover-deletions?apply=true",
                "POST /v1/datasets/{name}/rollback?version=1",
                "PUT /v1/datasets/{name}/pins/{version}",
                "PUT /v1/datasets/{name}/retention?version_count=1",
                "PUT /v1/nodes/{name}/draining?enabled=true")) {
            addCase(route, 404, NO_BODY, 999_999, 999_999);
        }
    }

    /** {@code arguments} replace the path parameters of {@code signature} in turn. */
    private void addCase(String signature, int expectedStatus, byte[] body, Object... arguments) {
        String path = signature.substring(signature.indexOf(' ') + 1);
        for (Object argument : arguments) {
            path = path.replaceFirst("\\{\\w+}", argument.toString());
        }
        boolean isLarge = body.length > ApiLimits.MAX_JSON_BYTES || path.contains("/parts/");
        cases.put(
                signature.replaceFirst("\\?.*", ""),
                new RouteCase(
                        expectedStatus,
                        Collections.nCopies(isLarge ? CLIENT_COUNT : 1, new Request(path, body, null))));
    }

    private void addCase(String route, int expectedStatus, IntFunction<Request> requestFunction) {
        cases.put(
                route,
                new RouteCase(
                        expectedStatus,
                        IntStream.range(0, CLIENT_COUNT)
                                .mapToObj(requestFunction)
                                .toList()));
    }

    private OpenedImport uploadRows(String dataset, int firstKey, int rowCount, @Nullable String replaceBy) {
        ImportSession session = client.beginImport(
                dataset, new ImportRequest(DIMENSION, 0, true, null, false).withReplaceBy(replaceBy), null);
        int chunkCount = Math.ceilDiv(rowCount, MAX_LABELLED_ROW_COUNT);
        for (int index = 0; index < chunkCount; index++) {
            List<String> keys = IntStream.range(firstKey + index * MAX_LABELLED_ROW_COUNT, firstKey + rowCount)
                    .limit(MAX_LABELLED_ROW_COUNT)
                    .mapToObj(LargestRequests::createKey)
                    .toList();
            client.uploadChunk(session.id(), index, null, createRows(keys.size() * DIMENSION, firstKey + index));
            client.uploadLabels(session.id(), index, keys);
        }
        return new OpenedImport(session.id(), chunkCount);
    }

    private static String createKey(int row) {
        return "%036d".formatted(row);
    }

    private static byte[] createWideRows(ImportSession session) {
        return createRows(session.maxChunkRowCount() * RowBlock.MAX_DIMENSION, 0);
    }

    private static byte[] createRows(int valueCount, long seed) {
        ByteBuffer rows = ByteBuffer.allocate(valueCount * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        Random random = new Random(seed);
        while (rows.hasRemaining()) {
            rows.putFloat(random.nextFloat());
        }
        return rows.array();
    }

    /** Appends spaces up to {@code minLength}. */
    private static byte[] encodeJson(Object value, int minLength) {
        byte[] json = ApiJson.MAPPER.writeValueAsBytes(value);
        byte[] body = Arrays.copyOf(json, Math.max(json.length, minLength));
        Arrays.fill(body, json.length, body.length, (byte) ' ');
        return body;
    }

    /** The status of a route's regular reply, and one request per concurrent client. */
    record RouteCase(int expectedStatus, List<Request> requests) {}

    record Request(String path, byte[] body, @Nullable String idempotencyKey) {}

    private record OpenedImport(long id, int chunkCount) {}
}
