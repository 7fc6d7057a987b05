package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.server.http.ApiFixture.assertProblem;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.api.NodeStatus;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.cluster.system.NodeKeyManager;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.monitor.AuditLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Checks the probes, the metrics and the audit log of a node with tokens, over a fake cluster. */
class MonitoringTest {
    private static final String HOSTILE_NAME = "<b>\"a\"\n{}\u2028'";
    private static final String PROBE = "{\"type\": \"knn\", \"vector\": [0.987654], \"k\": 2}";

    private ApiFixture fixture;
    private ClusterConfiguration configuration;
    private String adminToken;
    private String queryToken;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        List<NodeAddress> addresses = List.of(NodeAddress.parse(NodeAddress.LOOPBACK_HOST));
        configuration = ClusterInitializer.createSecureCluster(directory, addresses, addresses);
        var files = new ConfigurationDirectory(directory);
        adminToken = Files.readString(files.getAdminTokenFile()).strip();
        queryToken = Files.readString(files.getQueryTokenFile()).strip();
        fixture = new ApiFixture(
                new HttpOptions.Security(
                        new NodeKeyManager(files.readCredentials("worker-0")), configuration.security()),
                ApiFixture.DEFAULT_LIMITS);
        setNodeStatus(true, false);
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void answersProbesWithoutAToken() {
        assertThat(fixture.sendRequest("GET /ready", "").body()).isEqualTo("ready\n");
        assertThat(fixture.sendRequest("HEAD /ready", "").statusCode()).isEqualTo(200);

        setNodeStatus(false, false);

        assertProblem(fixture.sendRequest("GET /ready", ""), ErrorCode.UNAVAILABLE, "catalog");
        assertThat(fixture.sendRequest("GET /health", "").body()).isEqualTo("up\n");
        assertProblem(fixture.sendRequest("GET /metrics", ""), ErrorCode.UNAUTHENTICATED, "Bearer");
    }

    @Test
    void omitsTheFilterOfARowReadFromTheAuditLog() throws IOException {
        String requestLine = "GET /v1/datasets/d/rows/3?min_revision=2&filter="
                + URLEncoder.encode("{\"person\": {\"eq\": \"jane\"}}", StandardCharsets.UTF_8);

        assertThat(sendAs(queryToken, requestLine, "").statusCode()).isEqualTo(200);
        fixture.monitors.auditLog().flushEntries(AuditLog.Category.QUERIES);

        assertThat(fixture.calls).anyMatch(call -> call.contains("jane"));
        assertThat(readEntries("queries").getFirst().get("parameters"))
                .hasToString("{\"name\":\"d\",\"id\":\"3\",\"min_revision\":\"2\"}");
    }

    @Test
    void countsQueriesUnderLabelsThatNoRequestControls() {
        sendAs(queryToken, "POST /v1/datasets/chosen-1/query", PROBE);
        sendAs(queryToken, "POST /v1/datasets/chosen-2/query", "{");
        sendAs(queryToken, "GET /chosen-3", "");
        failCall("runQuery");
        sendAs(queryToken, "POST /v1/datasets/chosen-4/query", PROBE);

        assertThat(sendAs(queryToken, "GET /metrics", "").body())
                .contains(
                        "gngtree_query_duration_seconds_bucket{le=\"+Inf\"} 1\n",
                        "gngtree_query_failures_total 1.0",
                        "{method=\"POST\",outcome=\"ok\",route=\"/v1/datasets/{name}/query\"} 1.0",
                        "outcome=\"invalid_request\"",
                        "outcome=\"unavailable\"",
                        "gngtree_node_read_lease_seconds 100.0",
                        "gngtree_node_ready 1.0")
                .containsPattern("disk_free_bytes\\{.*} \\d")
                .containsPattern("jvm_memory_used_bytes\\{.*} \\d")
                .doesNotContain("chosen", "gngtree_builds", "NaN");
    }

    @Test
    void exportsTheExtraWorkOfQueries() {
        fixture.monitors.work().addCount(WorkCounters.Event.REMOTE_ROW, 5000);
        fixture.monitors.work().addCount(WorkCounters.Event.SEARCH_HEDGE, 2);

        assertThat(sendAs(queryToken, "GET /metrics", "").body())
                .contains(
                        "gngtree_query_remote_rows_total 5000.0",
                        "gngtree_query_search_hedges_total 2.0",
                        "gngtree_query_measurement_hedges_total 0.0",
                        "gngtree_query_index_loads_total 0.0")
                .containsPattern("jvm_gc_collections_total\\{gc=.*} \\d");
    }

    @Test
    void exportsTheStateOfTheClusterOnTheLeader() {
        setNodeStatus(true, true);
        var worker = new ClusterStatus.Node(
                "worker-0", NodeRole.WORKER, "a", "", false, false, false, 4, 5000, null, 2, 300);
        var pendingWorker =
                new ClusterStatus.Node("worker-1", NodeRole.WORKER, "a", "", false, true, false, 4, 0, null, 0, 0);
        fixture.results.put(
                "getClusterStatus",
                new ClusterStatus(
                        "coordinator-0", 3, List.of(worker, pendingWorker), 2, 1, 7, new UUID(1, 2), 0, List.of()));
        fixture.results.put(
                "listDatasets",
                List.of(new DatasetStatus(
                        "d", 2, 90, 2, List.of(), false, List.of(new DatasetStatus.Version(6, 1, 80, "")), 1, 1)));
        fixture.results.put(
                "listSchedules",
                List.of(new ScheduleStatus(
                        "d",
                        "0 2 * * *",
                        "UTC",
                        new BuildRequest(null, null, null),
                        60,
                        Instant.EPOCH,
                        null,
                        null,
                        true,
                        true,
                        null)));
        fixture.results.put(
                "listBuilds",
                List.of(createBuild(1, "committed"), createBuild(2, "failed"), createBuild(3, "running")));

        assertThat(sendAs(queryToken, "GET /metrics", "").body())
                .contains(
                        "gngtree_builds{state=\"failed\"} 1.0",
                        "gngtree_builds{state=\"queued\"} 0.0",
                        "gngtree_build_progress_ratio{dataset=\"d\"} 0.25",
                        "gngtree_dataset_last_build_failed{dataset=\"d\"} 1.0",
                        "gngtree_version_number{dataset=\"d\"} 6.0",
                        "gngtree_version_build_duration_seconds{dataset=\"d\"} 12.0",
                        "gngtree_schedule_failed{dataset=\"d\"} 1.0",
                        "gngtree_schedule_overdue{dataset=\"d\"} 1.0",
                        "gngtree_blobs_under_replicated 2.0",
                        "gngtree_blobs_zone_violations 7.0",
                        "gngtree_member_alive{node=\"worker-0\",role=\"worker\"} 0.0",
                        "gngtree_member_usable_disk_bytes{node=\"worker-0\",role=\"worker\"} 5000.0")
                .doesNotContain("alive{node=\"worker-1", "disk_bytes{node=\"worker-1")
                .containsPattern("gngtree_build_age_seconds\\{state=\"running\"} 1\\d\\d\\d\\.");

        fixture.results.put(
                "listDatasets", List.of(new DatasetStatus("d", 2, 90, 2, List.of(), false, List.of(), 2, 3)));
        assertThat(sendAs(queryToken, "GET /metrics", "").body())
                .as("the metrics of a dataset that was created again after build 2")
                .doesNotContain("last_build_failed");

        failCall("listBuilds");
        assertThat(sendAs(queryToken, "GET /metrics", "").body())
                .as("the metrics of a leader that refuses status reads")
                .contains("gngtree_blobs_under_replicated 2.0", "gngtree_member_alive")
                .doesNotContain("gngtree_builds", "gngtree_dataset", "gngtree_schedule");

        failCall("getClusterStatus");
        assertThat(sendAs(queryToken, "GET /metrics", "").body())
                .contains("gngtree_node_leader")
                .doesNotContain("gngtree_blobs");
    }

    @Test
    void writesAChangeToTheAuditLogBeforeItsReply() throws IOException {
        fixture.results.put("submitBuild", createBuild(8, "queued"));

        sendAs(adminToken, "POST /v1/datasets/d/builds", "");

        JsonNode entry = readEntries("changes").getFirst();
        assertThat(entry.get("format_version").asInt()).isEqualTo(1);
        assertThat(Instant.parse(entry.get("time").asString())).isBeforeOrEqualTo(Instant.now());
        assertThat(configuration.security().adminTokenHashes().getFirst())
                .startsWith(entry.get("token_id").asString());
        assertThat(entry.toString())
                .contains(
                        "\"role\":\"admin\",\"remote_address\":\"127.0.0.1\",\"method\":\"POST\"",
                        "\"parameters\":{\"name\":\"d\"},\"status\":202",
                        "\"build_id\":8");
    }

    @Test
    void writesAnAttemptToTheAuditLogBeforeTheChangeRuns() throws IOException {
        AtomicLong fileBytes = new AtomicLong();
        fixture.onCall = _ -> fileBytes.set(
                fixture.auditDirectory.resolve("attempts.jsonl").toFile().length());

        sendAs(adminToken, "DELETE /v1/datasets/d", "");

        assertThat(fileBytes.get()).isPositive();
        JsonNode attempt = readEntries("attempts").getFirst();
        assertThat(attempt.toString())
                .contains("token_id", "\"parameters\":{\"name\":\"d\"}")
                .doesNotContain("status");
        assertThat(readEntries("changes").getFirst().required("attempt_id")).isEqualTo(attempt.get("attempt_id"));
    }

    @Test
    void logsTheOutcomeOfAnAttemptThatIsForbiddenWhileItRuns() throws IOException {
        fixture.onCall = _ -> {
            throw new ApiException(ErrorCode.FORBIDDEN, "the directory is not writable");
        };

        sendAs(adminToken, "DELETE /v1/datasets/d", "");

        assertThat(readEntries("changes")).singleElement().satisfies(entry -> {
            assertThat(entry.required("status").asInt()).isEqualTo(403);
            assertThat(entry.required("attempt_id"))
                    .isEqualTo(readEntries("attempts").getFirst().get("attempt_id"));
        });
    }

    @Test
    void auditsQueriesAndRefusalsWithoutTokensOrVectors() throws IOException {
        sendAs(queryToken, "POST /v1/datasets/d/query", PROBE);
        sendAs(adminToken, "POST /v1/datasets/d/scan", "{\"k\": \"0.987654\"}");
        sendAs(queryToken, "POST /v1/datasets/d/query?token=" + adminToken, PROBE);
        sendAs(queryToken, "DELETE /v1/datasets/d", "");
        sendAs(adminToken + "x", "GET /v1/builds", "");
        sendAs(adminToken, "GET /v1/builds", "");
        Stream.of(AuditLog.Category.values()).forEach(fixture.monitors.auditLog()::flushEntries);

        List<JsonNode> queries = readEntries("queries");
        List<JsonNode> refusals = readEntries("refusals");
        assertThat(queries).extracting(entry -> entry.get("status").asInt()).containsExactly(200, 400, 400);
        assertThat(queries.getFirst().get("result")).hasToString("{\"version\":3,\"hit_count\":2}");
        assertThat(refusals).extracting(entry -> entry.get("role").asString()).containsExactly("query", "anonymous");
        assertThat(refusals.getLast().has("token_id")).isFalse();
        assertThat(queries + " " + refusals).doesNotContain("987654", adminToken, queryToken);
        assertThat(fixture.auditDirectory.resolve("changes.jsonl")).doesNotExist();
    }

    @Test
    void keepsUserTextOnOneLineOfTheAuditLog() throws IOException {
        sendAs(
                adminToken,
                "PUT /v1/nodes/w/draining?enabled=" + URLEncoder.encode(HOSTILE_NAME, StandardCharsets.UTF_8),
                "");

        assertThat(readEntries("changes"))
                .extracting(entry -> entry.at("/parameters/enabled").asString())
                .containsExactly(HOSTILE_NAME);
    }

    private HttpResponse<String> sendAs(String token, String requestLine, String body) {
        return fixture.sendRequest(requestLine, body, "Authorization", "Bearer " + token);
    }

    private void setNodeStatus(boolean ready, boolean leader) {
        fixture.results.put(
                "getNodeStatus",
                new NodeStatus(
                        "coordinator-0",
                        NodeRole.COORDINATOR,
                        ready,
                        leader,
                        true,
                        ready ? 100 : 0,
                        1,
                        "scalar",
                        "1.2.3"));
    }

    private void failCall(String methodName) {
        fixture.onCall = name -> {
            if (name.equals(methodName)) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "planted");
            }
        };
    }

    private List<JsonNode> readEntries(String category) throws IOException {
        return Files.readAllLines(fixture.auditDirectory.resolve(category + ".jsonl")).stream()
                .map(ApiJson.MAPPER::readTree)
                .toList();
    }

    private static BuildStatus createBuild(long id, String state) {
        String json = """
                {"id": %d, "dataset": "d", "seed": 1, "leaf_size": 8, "row_count": 80, "submit_time": "%s",
                 "state": "%s", "progress": 0.25, "phase": "train", "elapsed_seconds": 12}""";
        return ApiJson.MAPPER.readValue(json.formatted(id, Instant.now().minusSeconds(1000), state), BuildStatus.class);
    }
}
