package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.gngtree.api.AdoptionRequest;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DigestRequest;
import org.gngtree.api.ExportLocation;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.PartDigests;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.TreeNodeStatus;
import org.gngtree.cli.dashboard.Browser;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Checks the dashboard, the OpenAPI document, the tree API and the profile commands against one real cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringIT {
    private static final int ROW_COUNT = 20_000;
    private static final int LEAF_SIZE = 256;
    private static final String MARKUP = "<img src=x onerror=alert(1)>\"'</td>&amp;../";

    @TempDir
    static Path directory;

    private static SecureCluster cluster;
    private static JsonNode nodes;
    private static String endpoint;
    private static GngTreeClient client;
    private static long buildId;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new SecureCluster(directory);
        nodes = cluster.startNodes().get("nodes");
        endpoint = nodes.get(1).get("endpoint").asString();
        client = cluster.createClient(endpoint);
        client.generateDataset("prints", new GenerateRequest(ROW_COUNT, "skewed", 1, 4, null), null);
        buildId = awaitCommit(client.submitBuild("prints", new BuildRequest(null, null, LEAF_SIZE), null)
                .id());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stopNodes();
        client.close();
    }

    @Test
    @Order(1)
    void treeApiReachesEveryLeaf() {
        assertThat(countLeaves(client.getTreeNode("prints", null, null)))
                .isEqualTo(client.verifyVersion("prints", null).leafCount());
        assertThatThrownBy(() -> client.getTreeNode("prints", 1L, "999")).hasMessageContaining("no node at path '999'");
        assertThatThrownBy(() -> client.getTreeNode("prints", 1L, "0" + ".0".repeat(99)))
                .hasMessageContaining("no node at path");
        assertThatThrownBy(() -> client.getTreeNode("prints", 1L, "1..-2")).hasMessageContaining("separated by dots");
    }

    @Test
    @Order(1)
    void clientTrustsTheAuthoritiesThatItsFileHasNow() throws Exception {
        Path otherDirectory = directory.resolve("other");
        CommandResult.runInProcess(
                        "init",
                        "--directory",
                        otherDirectory,
                        "--secure",
                        "--coordinator=127.0.0.1",
                        "--worker=127.0.0.1:7500")
                .assertSuccess();
        byte[] otherAuthority = Files.readAllBytes(otherDirectory.resolve("ca.pem"));
        Path file = Files.write(directory.resolve("client-ca.pem"), otherAuthority);
        ClientOptions options =
                ClientOptions.create(List.of(endpoint)).withCaCertificate(file).withToken(cluster.readAdminToken());

        try (GngTreeClient rotatedClient = new GngTreeClient(options)) {
            Files.write(file, Files.readAllBytes(cluster.getCaCertificateFile()));
            assertThat(rotatedClient.getDataset("prints").rowCount()).isEqualTo(ROW_COUNT);
        }
        try (GngTreeClient revokingClient = new GngTreeClient(options)) {
            Files.write(file, otherAuthority);
            assertThatThrownBy(revokingClient::listDatasets).hasMessageContaining("TLS handshake failed");
        }
        Files.write(file, Files.readAllBytes(cluster.getCaCertificateFile()));
        try (GngTreeClient clientWithoutFile = new GngTreeClient(options)) {
            Files.delete(file);
            assertThat(clientWithoutFile.getDataset("prints").rowCount()).isEqualTo(ROW_COUNT);
        }
    }

    @Test
    @Order(2)
    void commandsPrintTheProfileAndTheTrace() throws Exception {
        Launcher launcher = cluster.createLauncher(endpoint);

        assertThat(launcher.runCommand("build", "profile", buildId)
                        .assertSuccess()
                        .out())
                .contains("BUSIEST_WORKER", "shards", "worker-1");
        assertThat(launcher.runCommand("build", "trace", buildId).parseJson().findValuesAsString("name"))
                .contains("worker-0", "shards", "Build shard 0", "cpu");
    }

    @Test
    @Order(3)
    void everyOperationMatchesTheOpenApiDocument() throws Exception {
        String query = "{\"type\": \"knn\", \"vector\": [1], \"k\": 2}";
        try (var api = new OpenApiChecker(cluster, nodes.get(0).get("endpoint").asString())) {
            api.callOperation(
                    "generateDataset",
                    "{\"count\": 9, \"distribution\": \"uniform\", \"seed\": 1, \"dimension\": 1}",
                    200,
                    "tiny");
            String importRequest = "{\"dimension\": 1, \"expected_row_count\": 2}";
            JsonNode abortedId =
                    api.callOperation("beginImport", importRequest, 200, "tiny").get("id");
            Path file = Files.writeString(directory.resolve("rows.jsonl"), "[1]\n[2]\n");
            var files = Map.of("files", List.of(new LoadRequest.SourceFile("rows.jsonl", file.toString(), null, 2)));
            api.callOperation("loadFiles", ApiJson.MAPPER.writeValueAsString(files), 204, abortedId);
            var digestRequest = new DigestRequest(List.of(new DigestRequest.SizedFile(file.toString(), null, 8)), null);
            api.callOperation("digestFiles", ApiJson.MAPPER.writeValueAsString(digestRequest), 200);
            api.callOperation("listImports", "", 200);
            api.callOperation("abortImport", "", 204, abortedId);
            JsonNode importId =
                    api.callOperation("beginImport", importRequest, 200, "tiny").get("id");
            api.callOperation("uploadChunk", "AAAABBBB", 204, importId, 0, "two.fbin");
            api.callOperation("uploadColumns", "{\"labels\": [\"a\", \"b\"]}", 204, importId, 0);
            api.callOperation("commitImport", "{}", 200, importId, 1);
            long id = awaitCommit(
                    api.callOperation("submitBuild", "{\"plan\": {\"row_files\": \"on_builder\"}}", 202, "tiny")
                            .get("id")
                            .asLong());
            api.callOperation("getBuild", "", 200, id);
            api.callOperation("getBuildProfile", "", 200, id);
            api.callOperation("cancelBuild", "", 409, id);
            api.callOperation("runQuery", query, 200, "tiny");
            api.callOperation("runQueryBatch", "{\"queries\": [" + query + "]}", 200, "tiny");
            assertThat(api.callOperation("decodeVectors", "[1.5]\n[2]\n", 200, "tiny", "print.jsonl")
                            .get("vectors"))
                    .hasToString("[[1.5],[2.0]]");
            for (String groupBy : List.of("\"label\"", "[\"label\"]")) {
                String print =
                        "{\"vectors\": [[1]], \"k\": 11, \"include_matches\": true, \"group_by\": " + groupBy + "}";
                assertThat(api.callOperation("findCandidates", print, 200, "tiny")
                                .get("candidates"))
                        .hasSize(2);
            }
            api.callOperation("getRow", "", 200, "tiny", 10);
            callTokenOperations(api);
            api.callOperation("runScan", query, 200, "tiny");
            api.callOperation("runScanBatch", "{\"queries\": [" + query + "]}", 200, "tiny");
            api.callOperation("setSchedule", "{\"cron\": \"0 2 29 2 *\"}", 200, "tiny");
            for (String operation : List.of("getDataset", "getSchedule", "getTreeNode", "verifyVersion")) {
                api.callOperation(operation, "", 200, "tiny");
            }
            for (String operation : List.of(
                    "listDatasets",
                    "listBuilds",
                    "listSchedules",
                    "getUpgradeStatus",
                    "finalizeUpgrade",
                    "getNodeStatus",
                    "getNodeCluster",
                    "createBackup",
                    "getClusterStatus",
                    "getQueryStatistics",
                    "getHealth",
                    "getReady")) {
                api.callOperation(operation, "", 200);
            }
            assertThat(api.callOperation("getMetrics", "", 200).asString())
                    .contains("gngtree_schedule_overdue{dataset=\"tiny\"} 0.0", "gngtree_builds{state=\"committed\"}");
            api.callOperation(
                    "removeFile",
                    "",
                    200,
                    "tiny",
                    api.callOperation("listFiles", "", 200, "tiny").at("/files/0/id"));
            api.callOperation("listFileIdentities", "", 200, "tiny");
            api.callOperation("setRetention", "", 200, "tiny", 3);
            api.callOperation("rollBackDataset", "", 200, "tiny", 1);
            callDeletionOperations(api);
            api.callOperation("deleteSchedule", "", 204, "tiny");
            api.callOperation("deleteDataset", "", 204, "tiny");
            api.callOperation("addNode", "", 204, "coordinator-0");
            api.callOperation(
                    "adoptCluster",
                    ApiJson.MAPPER.writeValueAsString(new AdoptionRequest(new UUID(1, 2), new UUID(3, 4))),
                    409);
            api.callOperation("listOrphanedFiles", "", 200);
            api.callOperation("readOrphanedRows", "", 404, "worker-0", "1-chunk-0-0", 0);
            api.callOperation("purgeOrphanedFiles", "", 200, importId);
            api.callOperation("setDraining", "", 204, "worker-0", false);
            api.callOperation("removeDirectory", "", 404, "worker-0", "unknown");
            api.callOperation("removeNode", "", 404, "worker-9");

            assertThat(api.getUncalledOperations()).isEmpty();
        }
        assertThat(Path.of(nodes.get(0).get("data_directory").asString(), "audit", "changes.jsonl"))
                .content()
                .contains("\"method\":\"DELETE\",\"route\":\"/v1/datasets/{name}\"");
    }

    private static void callTokenOperations(OpenApiChecker api) throws Exception {
        api.callOperation(
                "createToken",
                "{\"name\": \"a\", \"role\": \"query\", \"datasets\": [\"tiny\"], \"expiry_time\": \"2999-01-01T00:00:00Z\"}",
                200);
        api.callOperation("listTokens", "", 200);
        api.callOperation("submitRevocation", "", 202, "a");
    }

    private static void callExportOperations(OpenApiChecker api) throws Exception {
        Path output = directory.resolve("export");
        String location = ApiJson.MAPPER.writeValueAsString(new ExportLocation(output.toString(), null));
        int partCount = api.callOperation("writeExport", location, 200, "tiny")
                .get("part_count")
                .asInt();
        JsonNode exportId = api.callOperation("beginExport", "", 200, "tiny").get("id");
        assertThat(api.callOperation("getExportPart", "", 200, "tiny", exportId, 0)
                        .asString())
                .startsWith("PAR1");
        PartDigests digests = new PartDigests(Collections.nCopies(partCount, "0".repeat(64)));
        String manifest = api.callOperation(
                        "createExportManifest", ApiJson.MAPPER.writeValueAsString(digests), 200, "tiny", exportId)
                .asString();
        api.callOperation("endExport", "", 204, "tiny", exportId);
        JsonNode restoreId =
                api.callOperation("beginRestore", manifest, 200, "copy").get("id");
        api.callOperation("uploadRestorePart", "PAR1", 400, "copy", restoreId, 0);
        api.callOperation("abortImport", "", 204, restoreId);
        api.callOperation("loadExport", location, 200, "copy");
        api.callOperation("deleteDataset", "", 204, "copy");
    }

    private static void callDeletionOperations(OpenApiChecker api) throws Exception {
        api.callOperation("pinVersion", "", 200, "tiny", 1);
        api.callOperation("unpinVersion", "", 200, "tiny", 1);
        JsonNode update = api.callOperation(
                "submitUpdate", "{\"filter\": {\"label\": {\"eq\": \"b\"}}, \"set\": {\"label\": \"c\"}}", 202, "tiny");
        assertThat(api.callOperation("getUpdate", "", 200, "tiny", update.get("revision"))
                        .get("updated_row_count")
                        .asLong())
                .isEqualTo(1);
        JsonNode deletion =
                api.callOperation("submitDeletion", "{\"filter\": {\"label\": {\"eq\": \"a\"}}}", 202, "tiny");
        assertThat(deletion.get("deleted_row_count").asLong()).isEqualTo(1);
        api.callOperation("getDeletion", "", 200, "tiny", deletion.get("revision"));
        api.callOperation("getErasureStatus", "", 200, "tiny");
        api.callOperation("recoverDeletions", "", 200, "tiny", true);
        callExportOperations(api);
    }

    @Test
    @Order(4)
    void dashboardShowsTheCluster(@TempDir Path profileDirectory) throws Exception {
        try (var browser = new Browser(profileDirectory)) {
            browser.openPage(endpoint);
            signIn(browser, "wrong");
            browser.awaitText("#login-error", "not a token of this cluster");
            assertThat(browser.isVisible("#content")).isFalse();
            browser.takeConsoleMessages();

            signIn(browser, cluster.readAdminToken());
            browser.awaitText("#summary", "Workers up2 of 2");
            browser.awaitText("#builds", "committed");
            browser.awaitText("#stragglers", "2 workers");
            assertTreeIsBrowsable(browser);
            assertQueryFormAnswers(browser);
            browser.awaitText("#latency", "median");
            browser.saveScreenshot("overview");
            assertMarkupStaysText(browser);
            assertThat(browser.takeConsoleMessages()).isEmpty();
            assertThatThrownBy(() -> browser.runScript("document.body.innerHTML = '<b>'"))
                    .hasMessageContaining("TrustedHTML");

            ProcessHandle.of(nodes.get(2).get("pid").asLong()).orElseThrow().destroyForcibly();
            browser.awaitText("#nodes tbody tr:first-child", "worker-1down");
            client.submitBuild("prints", new BuildRequest(null, null, null), null);
            browser.awaitText("#builds tbody tr:first-child", "worker");

            browser.clickElement("#sign-out");
            signIn(browser, cluster.readQueryToken());
            browser.awaitElement("body.query-role");
            browser.awaitText("#tree-title", "labelled");
            assertThat(browser.isVisible("#builds")).isFalse();
        }
    }

    private static void signIn(Browser browser, String token) throws InterruptedException {
        browser.typeText("#token", token);
        browser.clickElement("#login button");
    }

    private static void assertTreeIsBrowsable(Browser browser) throws InterruptedException {
        browser.awaitText("#tree-details", "20,000 rows");
        browser.clickElement("#tree-map .tile");
        browser.awaitText("#tree-path", "child");
        browser.clickElement("#tree-path button");
        browser.awaitText("#tree-details", "20,000 rows");
    }

    private static void assertQueryFormAnswers(Browser browser) throws InterruptedException {
        browser.typeText("[name=vector]", "1 " + MARKUP);
        browser.clickElement("#query-form .primary");
        browser.awaitText("#answer", "'<img', which is not a finite number");

        browser.typeText("[name=vector]", "[0.5, -0.25 0;1e-1]");
        browser.clickElement("#query-form .primary");
        browser.awaitText("#answer", "10 hits from version 1");
        Answer expected = client.runScan("prints", QueryRequest.createKnn(new float[] {0.5f, -0.25f, 0, 0.1f}, 10));
        assertThat(browser.listTexts("#answer td:first-child"))
                .isEqualTo(
                        Arrays.stream(expected.ids()).mapToObj(Long::toString).toList());
    }

    private static void assertMarkupStaysText(Browser browser) throws InterruptedException {
        long importId =
                client.beginImport("labelled", new ImportRequest(1, 1), null).id();
        client.uploadChunk(importId, 0, MARKUP, new byte[Float.BYTES]);
        client.uploadLabels(importId, 0, List.of(MARKUP));
        client.commitImport(importId, 1);
        client.setSchedule("labelled", new ScheduleRequest("0 2 29 2 *", "Europe/Berlin", null, null), null);
        long id = client.submitBuild("labelled", new BuildRequest(null, null, null), null)
                .id();
        browser.clickElement("#datasets [data-key='labelled/1'] button");
        browser.awaitText("#query-title", "labelled, version 1");
        browser.awaitText("#timeline-title", "build " + id + " of labelled, committed");
        browser.awaitText("#schedules", "Europe/Berlin");

        browser.selectOption("box");
        browser.clickElement("#random-query");
        browser.clickElement("#query-form .primary");
        browser.awaitText("#answer td", MARKUP);
        assertThat(browser.listTexts("main img")).isEmpty();
    }

    /** Also checks each child against its own description. */
    private static long countLeaves(TreeNodeStatus node) {
        if (node.children().isEmpty()) {
            assertThat(node.rowCount()).isBetween(1L, (long) LEAF_SIZE);
            assertThat(node.workers()).hasSize(2);
            return 1;
        }
        assertThat(node.children().stream()
                        .mapToLong(TreeNodeStatus.Child::rowCount)
                        .sum())
                .isEqualTo(node.rowCount());
        long leafCount = 0;
        for (TreeNodeStatus.Child child : node.children()) {
            TreeNodeStatus childNode = client.getTreeNode(
                    "prints", node.version(), (node.path().isEmpty() ? "" : node.path() + ".") + child.index());
            assertThat(new TreeNodeStatus.Child(
                            child.index(),
                            childNode.rowCount(),
                            childNode.children().isEmpty(),
                            childNode.shard()))
                    .isEqualTo(child);
            leafCount += countLeaves(childNode);
        }
        return leafCount;
    }

    private static long awaitCommit(long id) {
        BuildStatus build = assertTimeoutPreemptively(Duration.ofMinutes(3), () -> {
            while (!client.getBuild(id).state().isFinal()) {
                Thread.sleep(100);
            }
            return client.getBuild(id);
        });
        assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
        return id;
    }
}
