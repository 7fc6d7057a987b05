package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ImportRequest;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Starts real clusters through the packaged script. Commands that only use the API run in this JVM, which is faster. */
class ClusterCommandsIT {
    @TempDir
    Path directory;

    private Path clusterDirectory;
    private Launcher launcher;
    private String endpoints;

    @BeforeEach
    void createLauncher() {
        clusterDirectory = directory.resolve("my cluster");
        launcher = Launcher.create(directory);
    }

    @AfterEach
    void stopCluster() throws Exception {
        assertThat(runClusterCommand("stop").findValuesAsString("state")).containsOnly("down");
    }

    @Test
    void importsBuildsQueriesAndManagesDataset() throws Exception {
        runClusterCommand("start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 2);
        Path rows = directory.resolve("rows.fbin");
        Path queries = QueryFiles.writeMixedQueries(directory);
        CommandResult.runInProcess("generate", rows, "--count", 5000, "--distribution", "uniform", "--dimension", 4)
                .assertSuccess();

        assertThat(runApiCommand("dataset", "import", "prints", rows, rows, "--allow-duplicates")
                        .parseJson()
                        .get("row_count")
                        .asLong())
                .isEqualTo(10_000);
        assertInvalidImportsChangeNothing(rows);
        runApiCommand("dataset", "generate", "prints", "--count", 5000, "--distribution", "uniform", "--dimension", 4)
                .assertSuccess();
        CommandResult build = runApiCommand(
                "build", "submit", "prints", "--seed", 5, "--leaf-size", 100, "--partitions", 7, "--wait");
        JsonNode localBuild = CommandResult.runInProcess(
                        "local",
                        "build",
                        rows,
                        rows,
                        rows,
                        "--output",
                        directory.resolve("index"),
                        "--seed",
                        5,
                        "--leaf-size",
                        100,
                        "--json")
                .parseJson();

        assertThat(build.err()).contains("remaining");
        assertThat(build.parseJson().get("tree_digest")).isEqualTo(localBuild.get("tree_digest"));
        assertThat(runApiCommand("verify", "prints").parseJson().get("valid").asBoolean())
                .isTrue();
        List<String> expectedHits = CommandResult.runInProcess("local", "scan", rows, rows, rows, "--file", queries)
                .parseHits();
        assertThat(runApiCommand("query", "prints", "--file", queries, "--concurrency", 8)
                        .parseHits())
                .isEqualTo(expectedHits);
        assertThat(runApiCommand("scan", "prints", "--file", queries, "--version", 1)
                        .parseHits())
                .isEqualTo(expectedHits);
        assertRefusedQueryEndsTheOutput();
        assertVersionsAreManaged(build.parseJson().get("id").asLong());
    }

    @Test
    void generationWithFirstRowContinuesAnEarlierOne() throws Exception {
        runClusterCommand("start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 1);
        Path rows = directory.resolve("rows.fbin");
        CommandResult.runInProcess("generate", rows, "--count=5000", "--dimension=4")
                .assertSuccess();

        runApiCommand("dataset", "generate", "prints", "--count=3000", "--dimension=4")
                .assertSuccess();
        runApiCommand("dataset", "generate", "prints", "--count=2000", "--dimension=4", "--first-row=-1")
                .assertFailure("the first row must be 0 to");
        runApiCommand("dataset", "generate", "prints", "--count=2000", "--dimension=4", "--first-row=3K")
                .assertSuccess();

        JsonNode localBuild = CommandResult.runInProcess(
                        "local", "build", rows, "--output", directory.resolve("index"), "--json")
                .parseJson();
        assertThat(runApiCommand("build", "submit", "prints", "--wait")
                        .parseJson()
                        .get("tree_digest"))
                .isEqualTo(localBuild.get("tree_digest"));
    }

    @Test
    void returnsLabelsRemovesFilesAndKeepsASchedule() throws Exception {
        runClusterCommand("start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 1);
        List<String> texts = List.of("<b>\"&'</b> +%20", "../a\\b?c=d#指纹\n\033[2J");
        try (GngTreeClient client = new GngTreeClient(ClientOptions.create(List.of(endpoints.split(",", -1))))) {
            long importId =
                    client.beginImport("prints", new ImportRequest(1, 2), null).id();
            for (int index = 0; index < texts.size(); index++) {
                client.uploadChunk(importId, index, texts.get(index), new byte[Float.BYTES]);
                client.uploadLabels(importId, index, List.of(texts.get(index)));
            }
            client.commitImport(importId, texts.size());
        }
        assertThat(runApiCommand("dataset", "files", "prints").parseJson().findValuesAsString("name"))
                .isEqualTo(texts);
        assertBuildHasLabels(texts);

        runApiCommand("dataset", "remove-file", "prints", "--file", "other").assertFailure("has no file 'other'");
        runApiCommand("dataset", "remove-file", "prints", "--file", texts.getFirst())
                .assertSuccess();
        assertBuildHasLabels(texts.subList(1, 2));
        runApiCommand("dataset", "remove-file", "prints", "--id", 2).assertSuccess();
        assertBuildHasLabels(List.of());

        runApiCommand("schedule", "set", "prints", "--cron", "2 * *").assertFailure("cron must be");
        runApiCommand("schedule", "set", "prints", "--cron", "0 2 29 2 *", "--time-zone", "Asia/Kolkata", "--seed", 9)
                .assertSuccess();
        JsonNode schedule = runApiCommand("schedule", "status", "prints").parseJson();
        assertThat(schedule.get("next_due_time").asString()).endsWith("-02-28T20:30:00Z");
        assertThat(schedule.at("/build/seed").asLong()).isEqualTo(9);
        runApiCommand("schedule", "delete", "prints").assertSuccess();
        assertThat(runApiCommand("schedule", "list").parseJson().get("schedules"))
                .isEmpty();
    }

    @Test
    void restartsOnlyTheNodesThatAreDown() throws Exception {
        JsonNode started = runClusterCommand(
                "start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 2, "--zones", 2);
        List<String> pids = started.findValuesAsString("pid");
        assertThat(started.findValuesAsString("zone")).containsExactly("zone-0", "zone-0", "zone-1");
        assertThat(started.findValuesAsString("leader")).containsExactly("true", "false", "false");
        assertThat(Path.of(started.findValuesAsString("data_directory").getLast()))
                .isDirectory();

        sendSignal("STOP", pids.get(1));
        sendSignal("KILL", pids.get(2));
        Process bystander = new ProcessBuilder("sleep", "600").start();
        try {
            Files.writeString(clusterDirectory.resolve("pids/worker-1.pid"), bystander.pid() + "\n");
            assertThat(runClusterCommand("status").findValuesAsString("state"))
                    .containsExactly("ready", "unresponsive", "down");
            sendSignal("CONT", pids.get(1));

            JsonNode restarted = runClusterCommand("start", "--workers", 3);
            assertThat(restarted.findValuesAsString("pid"))
                    .hasSize(4)
                    .startsWith(pids.get(0), pids.get(1))
                    .doesNotContain(pids.get(2));
            launcher.runCommand("cluster", "start", "--directory", clusterDirectory, "--workers", 1)
                    .assertFailure("has 3");
            runApiCommand("node", "drain", "worker-2").assertSuccess();
            assertThat(runApiCommand("node", "list").parseJson().findValuesAsString("draining"))
                    .containsOnlyOnce("true");

            sendSignal("STOP", pids.get(1));
            Files.writeString(clusterDirectory.resolve("pids/worker-2.pid"), bystander.pid() + "\n");
            sendSignal("KILL", restarted.findValuesAsString("pid").getLast());
            runClusterCommand("stop");
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroy();
        }
    }

    @Test
    void takesEndpointTokenAndCertificateFromTheEnvironment() throws Exception {
        runClusterCommand("start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 1);
        List<String> addresses = List.of(endpoints.replace("http://", "").split(","));
        runClusterCommand("stop");
        clusterDirectory = directory.resolve("secure");
        launcher.runCommand(
                        "init",
                        "--directory",
                        clusterDirectory,
                        "--secure",
                        "--coordinator",
                        addresses.get(0),
                        "--worker",
                        addresses.get(1))
                .assertSuccess();
        runClusterCommand("start");

        Launcher client = launcher.withVariable("GNGTREE_ENDPOINT", endpoints);
        client.runCommand("dataset", "list").assertFailure("CA certificate");
        client = client.withVariable("GNGTREE_CA_CERTIFICATE", clusterDirectory.resolve("ca.pem"));
        client.runCommand("dataset", "list").assertFailure("GNGTREE_TOKEN");
        client = client.withVariable("GNGTREE_TOKEN", Files.readString(clusterDirectory.resolve("admin.token")));
        assertThat(client.runCommand("dataset", "list", "--json").parseJson()).hasToString("{\"datasets\":[]}");

        Files.writeString(clusterDirectory.resolve("admin.token"), "revoked");
        assertThat(runClusterCommand("status").findValuesAsString("state")).containsOnly("ready");
        Files.delete(clusterDirectory.resolve("query.token"));
        launcher.runCommand("cluster", "start", "--directory", clusterDirectory).assertFailure("admin.token");
    }

    @Test
    void stopEndsNodesWithoutPidFilesAndFailsForNodesThatItCannotFind() throws Exception {
        List<String> pids = runClusterCommand(
                        "start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 1)
                .findValuesAsString("pid");
        // A running coordinator would exit at its next write to the moved directory.
        sendSignal("STOP", String.join(" ", pids));
        Path movedDirectory = Files.move(clusterDirectory, directory.resolve("moved"));
        try {
            launcher.runCommand("cluster", "stop", "--directory", movedDirectory)
                    .assertFailure("is still running");
        } finally {
            Files.move(movedDirectory, clusterDirectory);
            sendSignal("CONT", String.join(" ", pids));
        }
        Files.move(clusterDirectory.resolve("pids"), directory.resolve("pids"));
        try {
            assertThat(runClusterCommand("status").findValuesAsString("pid")).isEqualTo(pids);
            assertThat(runClusterCommand("stop").findValuesAsString("state")).containsOnly("down");
        } finally {
            Files.move(directory.resolve("pids"), clusterDirectory.resolve("pids"));
        }
    }

    private void assertInvalidImportsChangeNothing(Path rows) throws IOException {
        byte[] bytes = Files.readAllBytes(rows);
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putFloat(bytes.length - Float.BYTES, Float.NaN);
        Path invalidRows = Files.write(directory.resolve("invalid.fbin"), bytes);
        Path wideRows = directory.resolve("wide.fbin");
        CommandResult.runInProcess("generate", wideRows, "--count", 1).assertSuccess();

        runApiCommand("dataset", "import", "prints", rows, invalidRows).assertFailure("invalid.fbin: row 4999");
        runApiCommand("dataset", "import", "prints", wideRows).assertFailure("wide.fbin: row 0 has dimension 64");
        assertThat(runApiCommand("dataset", "status", "prints")
                        .parseJson()
                        .get("row_count")
                        .asLong())
                .isEqualTo(10_000);
    }

    private void assertRefusedQueryEndsTheOutput() throws IOException {
        List<String> lines =
                List.of(QueryFiles.KNN_QUERY, QueryFiles.KNN_QUERY, "{\"type\": \"knn\"}", QueryFiles.KNN_QUERY);
        CommandResult result =
                runApiCommand("query", "prints", "--file", Files.write(directory.resolve("refused.jsonl"), lines));

        result.assertFailure("refused.jsonl line 3");
        assertThat(result.out()).hasLineCount(2);
    }

    private void assertBuildHasLabels(List<String> expectedLabels) throws IOException {
        Path query =
                Files.writeString(directory.resolve("all.jsonl"), "{\"type\": \"knn\", \"vector\": [0], \"k\": 9}");
        assertThat(runApiCommand("query", "prints", "--file", query, "--include-unindexed")
                        .parseJson()
                        .path("labels")
                        .valueStream()
                        .map(JsonNode::asString))
                .containsAll(expectedLabels);
        runApiCommand("query", "prints", "--file", query, "--include-unindexed", "--version", 1)
                .assertFailure("either 'version' or 'include_unindexed'");
        runApiCommand("build", "submit", "prints", "--wait").assertSuccess();
        JsonNode answer = runApiCommand("query", "prints", "--file", query).parseJson();
        assertThat(answer.path("labels").valueStream().map(JsonNode::asString))
                .containsExactlyElementsOf(expectedLabels);
        assertThat(answer.get("ids")).hasSameSizeAs(expectedLabels);
    }

    private void assertVersionOptionsApplyBesideMinVersion() throws IOException {
        Path query = Files.writeString(
                directory.resolve("min-version.jsonl"), QueryFiles.KNN_QUERY.replace("{", "{\"min_version\": 2, "));

        assertThat(runApiCommand("query", "prints", "--file", query, "--version", 2)
                        .parseJson()
                        .get("version")
                        .asLong())
                .isEqualTo(2);
        runApiCommand("query", "prints", "--file", query, "--version", 1)
                .assertFailure("min_version 2 exceeds --version 1");
        long revision = runApiCommand("dataset", "status", "prints")
                .parseJson()
                .get("revision")
                .asLong();
        for (String command : List.of("query", "scan")) {
            assertThat(runApiCommand(command, "prints", "--file", query, "--min-revision", revision)
                            .parseJson()
                            .get("revision")
                            .asLong())
                    .isEqualTo(revision);
            runApiCommand(command, "prints", "--file", query, "--min-revision", revision + 1, "--retry-timeout", 0)
                    .assertFailure("min_revision is " + (revision + 1));
        }
        assertThat(runApiCommand("cluster", "finalize-upgrade")
                        .parseJson()
                        .get("feature_level")
                        .asInt())
                .isEqualTo(2);
    }

    private void assertVersionsAreManaged(long buildId) throws IOException {
        assertThat(runApiCommand("build", "status", buildId)
                        .parseJson()
                        .get("state")
                        .asString())
                .isEqualTo("committed");
        runApiCommand("build", "cancel", buildId).assertFailure("build " + buildId);
        runApiCommand("dataset", "retention", "prints", "--versions", 3).assertSuccess();
        runApiCommand("build", "submit", "prints", "--wait").assertSuccess();
        assertThat(runApiCommand("dataset", "rollback", "prints", "--version", 1)
                        .parseJson()
                        .findValuesAsString("version"))
                .containsExactly("1", "2", "3");
        assertVersionOptionsApplyBesideMinVersion();
        assertThat(CommandResult.runInProcess("build", "list", "--endpoint", endpoints)
                        .assertSuccess()
                        .out())
                .hasLineCount(4)
                .contains("STATE", "committed");
        runApiCommand("dataset", "delete", "prints").assertSuccess();
        runApiCommand("verify", "prints").assertFailure("prints");
    }

    /** Also updates {@link #endpoints}. */
    /** Follows the manual's procedure twice with one backup, which has no record of the first recovery. */
    @Test
    void repeatedRestoreReusesNoId() throws Exception {
        runClusterCommand("start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 1);
        long lastFileId = appendFile();
        runClusterCommand("stop");
        Path nodes = clusterDirectory.resolve("nodes");
        Path backup = directory.resolve("backup");
        copyDirectory(nodes, backup);

        var steps = new RecoverySteps(Launcher.create(directory), clusterDirectory);
        long previousIdFloor = 0;
        for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
            Files.move(nodes, directory.resolve("discarded-" + restoreIndex));
            copyDirectory(backup, nodes);
            JsonNode recovery =
                    steps.runNodeCommand("coordinator-0", "--force-recovery").parseJson();
            if (recovery.required("id_floor").asLong() <= previousIdFloor) {
                recovery = steps.runNodeCommand("coordinator-0", "--force-recovery")
                        .parseJson();
            }
            long idFloor = recovery.required("id_floor").asLong();
            steps.startProcesses();
            steps.adoptCluster(recovery, "--retry-timeout=120").assertSuccess();
            runClusterCommand("start");
            long fileId = appendFile();
            runClusterCommand("stop");

            assertThat(idFloor).isGreaterThan(lastFileId);
            assertThat(fileId).isEqualTo(idFloor + 1);
            previousIdFloor = idFloor;
            lastFileId = fileId;
        }
    }

    @Test
    @ExpectedToFail(
            value = "K132: two restores start from equal disks, and so choose the same id_floor",
            withExceptions = AssertionError.class)
    void secondRestoreOfOneBackupGetsAHigherIdFloor() throws Exception {
        runClusterCommand("start", FreePorts.createPortOption(), "--coordinators", 1, "--workers", 1);
        runClusterCommand("stop");
        Path nodes = clusterDirectory.resolve("nodes");
        Path backup = directory.resolve("backup");
        copyDirectory(nodes, backup);
        long firstIdFloor = forceRecovery();
        Files.move(nodes, directory.resolve("discarded"));
        Files.move(backup, nodes);

        assertThat(forceRecovery()).isGreaterThan(firstIdFloor);
    }

    /** Returns the new {@code id_floor}. */
    private long forceRecovery() throws Exception {
        return new RecoverySteps(Launcher.create(directory), clusterDirectory)
                .runNodeCommand("coordinator-0", "--force-recovery")
                .parseJson()
                .required("id_floor")
                .asLong();
    }

    /** Returns the id of the new file. */
    private long appendFile() {
        runApiCommand("dataset", "generate", "prints", "--count", 10, "--dimension", 2)
                .assertSuccess();
        return runApiCommand("dataset", "files", "prints")
                .parseJson()
                .findValues("id")
                .getLast()
                .asLong();
    }

    private static void copyDirectory(Path source, Path target) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", source.toString(), target.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    private JsonNode runClusterCommand(String subcommand, Object... options) throws Exception {
        Stream<Object> arguments = Stream.of("cluster", subcommand, "--directory", clusterDirectory, "--json");
        JsonNode status = launcher.runCommand(
                        Stream.concat(arguments, Arrays.stream(options)).toArray())
                .parseJson();
        endpoints =
                status.get("endpoints").valueStream().map(JsonNode::asString).collect(Collectors.joining(","));
        return status;
    }

    private CommandResult runApiCommand(Object... arguments) {
        return CommandResult.runInProcess(
                Stream.concat(Arrays.stream(arguments), Stream.of("--endpoint", endpoints, "--json"))
                        .toArray());
    }

    private static void sendSignal(String signal, String pid) throws Exception {
        assertThat(new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }
}
