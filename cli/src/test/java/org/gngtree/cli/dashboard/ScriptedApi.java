package org.gngtree.cli.dashboard;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryRequest;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** A {@link ClusterApi} whose replies a test sets by method name, as JSON with single quotes and optional fields. */
final class ScriptedApi {
    private static final JsonMapper MAPPER = ApiJson.MAPPER
            .rebuild()
            .enable(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_UNQUOTED_PROPERTY_NAMES)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    final List<Query> queries = new CopyOnWriteArrayList<>();
    final Map<String, List<Object>> lastArguments = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<String>> replies = new ConcurrentHashMap<>();

    ClusterApi createProxy() {
        return (ClusterApi) Proxy.newProxyInstance(
                ClusterApi.class.getClassLoader(),
                new Class<?>[] {ClusterApi.class},
                (_, method, arguments) -> answerCall(method, arguments));
    }

    /** Scripts a healthy cluster with version 1 of the dataset {@code prints}, in which every query finds id 7. */
    void resetReplies() {
        queries.clear();
        lastArguments.clear();
        replies.values()
                .forEach(reply -> reply.completeExceptionally(new ApiException(ErrorCode.UNAVAILABLE, "reset")));
        setReply("getNodeStatus", "{name: 'coordinator-0'}");
        setReply("listSchedules", "[]");
        setReply("getQueryStatistics", "{bucket_upper_bounds_seconds: [1], nodes: []}");
        setReply("getBuildProfile", "{phases: [], nodes: []}");
        setReply("getTreeNode", "{row_count: 10, children: [{index: 0, row_count: 10, leaf: true}]}");
        setNodes(0, formatWorker("worker-0", "alive: true"));
        setDatasets(formatDataset("prints", 2, 1));
        setBuilds();
        setReply("runQuery", formatAnswer(1, 7));
    }

    void setReply(String methodName, String json) {
        deferReply(methodName).complete(json);
    }

    void setError(String methodName, ErrorCode code, String message) {
        deferReply(methodName).completeExceptionally(new ApiException(code, message));
    }

    /** Blocks the calls that arrive from now on, until the test completes the returned future. */
    CompletableFuture<String> deferReply(String methodName) {
        var reply = new CompletableFuture<String>();
        replies.put(methodName, reply);
        return reply;
    }

    void setDatasets(String... datasets) {
        setReply("listDatasets", List.of(datasets).toString());
    }

    void setBuilds(String... builds) {
        setReply("listBuilds", List.of(builds).toString());
    }

    void setNodes(int underReplicatedCount, String... workers) {
        setReply("getClusterStatus", """
                {leader: 'coordinator-0', replica_count: 3, under_replicated_blob_count: %d,
                 nodes: [{name: 'coordinator-0', role: 'coordinator', zone: 'zone-0', alive: true}%s]}""".formatted(
                        underReplicatedCount, workers.length == 0 ? "" : "," + String.join(",", workers)));
    }

    static String formatWorker(String name, String fields) {
        return "{name: '%s', role: 'worker', zone: 'zone-0', %s}".formatted(name, fields);
    }

    static String formatDataset(String name, int dimension, long... versions) {
        return "{name: '%s', dimension: %d, versions: %s}"
                .formatted(
                        name,
                        dimension,
                        LongStream.of(versions)
                                .mapToObj("{version: %d, row_count: 10, tree_digest: 'f78450b9'}"::formatted)
                                .toList());
    }

    static String formatBuild(long id, String dataset, String fields) {
        return "{id: %d, dataset: '%s', submit_time: '2027-01-01T02:00:00Z', %s}".formatted(id, dataset, fields);
    }

    static String formatAnswer(long version, long id) {
        return "{version: %d, ids: [%d], squared_distances: [0.25]}".formatted(version, id);
    }

    private Object answerCall(Method method, Object[] arguments) {
        CompletableFuture<String> reply = replies.get(method.getName());
        if (arguments != null) {
            lastArguments.put(method.getName(), Arrays.asList(arguments));
        }
        if (method.getName().equals("runQuery")) {
            queries.add(new Query((String) arguments[0], (QueryRequest) arguments[1]));
        }
        if (reply.handle((_, error) -> error).join() instanceof ApiException error) {
            throw error;
        }
        return MAPPER.readValue(reply.join(), MAPPER.constructType(method.getGenericReturnType()));
    }

    record Query(String dataset, QueryRequest request) {}
}
