package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens the files that {@code src/test/releases/store-release} wrote for each release. Answers are compared with a scan
 * of the stored input, and no stored digest with a new one, so a later release may build other trees.
 */
class StoredReleaseIT {
    private static final List<String> BOTH_FILES = List.of("kept.csv", "removed.csv");
    private static final List<String> KEPT_FILE = List.of("kept.csv");
    private static final List<String> LOCAL_DIRECTORIES = List.of("index");
    private static final List<String> BLOB_DIRECTORIES =
            List.of("cluster/nodes/worker-0/blobs", "cluster/nodes/worker-1/blobs");

    @TempDir
    Path directory;

    private final StoredGallery.ApiCommands apiCommands = this::runApiCommand;
    private String endpoints;

    static Stream<Path> listArchives() throws IOException {
        return DurableFiles.listDirectory(Path.of("src/test/releases").toAbsolutePath()).stream()
                .filter(file -> file.toString().endsWith(".tar.gz"));
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void localIndexAnswers(Path archive) throws Exception {
        unpackArchive(archive);

        checkLocalIndex();
        if (StoredGallery.isStoredIn(directory)) {
            new StoredGallery(directory).checkLocalIndex();
        }
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void localConversionSurvivesAKillAndAConcurrentProcess(Path archive) throws Exception {
        unpackArchive(archive);
        Launcher launcher = Launcher.create(directory);
        String[] arguments = {
            "local",
            "query",
            directory.resolve("index").toString(),
            "--file",
            getQueryFile().toString()
        };
        boolean needsConversion = hasFile("shard-", LOCAL_DIRECTORIES);
        for (int attemptCount = 1; ; attemptCount++) {
            Process process = new ProcessBuilder(
                            Stream.concat(Stream.of(launcher.script().toString()), Stream.of(arguments))
                                    .toList())
                    .start();
            try {
                waitUntil("a row file appears", () -> hasFile("rows-", LOCAL_DIRECTORIES));
            } finally {
                process.destroyForcibly().waitFor();
            }
            if (!needsConversion || hasFile("shard-", LOCAL_DIRECTORIES)) {
                break;
            }
            assertThat(attemptCount).as("attempts to interrupt the conversion").isLessThan(20);
            for (Path file : DurableFiles.listDirectory(directory.resolve("index"))) {
                Files.delete(file);
            }
            unpackArchive(archive);
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<CommandResult> query = () -> launcher.runCommand((Object[]) arguments);
            for (Future<CommandResult> result : executor.invokeAll(List.of(query, query))) {
                assertThat(result.get().parseHits()).isEqualTo(scanFiles(BOTH_FILES));
            }
        }
        checkLocalIndex();
    }

    private void checkLocalIndex() {
        assertThat(CommandResult.runInProcess("local", "query", directory.resolve("index"), "--file", getQueryFile())
                        .parseHits())
                .isEqualTo(scanFiles(BOTH_FILES));
        assertThat(hasFile("shard-", LOCAL_DIRECTORIES))
                .as("a shard file remains")
                .isFalse();
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void clusterAnswersVerifiesAndBuilds(Path archive) throws Exception {
        unpackArchive(archive);
        Path cluster = directory.resolve("cluster");
        assignFreePorts(cluster);
        Launcher launcher = Launcher.create(directory);
        try {
            if (hasFile("-shard-", BLOB_DIRECTORIES)) {
                killNodesDuringConversion(launcher, cluster);
            }
            JsonNode status = launcher.runCommand("cluster", "start", "--directory", cluster, "--json")
                    .parseJson();
            endpoints = String.join(
                    ",",
                    status.get("endpoints")
                            .valueStream()
                            .map(JsonNode::asString)
                            .toList());

            assertThat(fetchJson("dataset", "list")
                            .get("datasets")
                            .valueStream()
                            .map(dataset -> dataset.get("name").asString()))
                    .filteredOn(name -> !name.endsWith("-gallery") && !name.endsWith("-states"))
                    .containsExactlyInAnyOrder("in-snapshot", "in-snapshot-scheduled", "in-log", "in-log-scheduled");
            checkDataset("in-snapshot");
            checkDataset("in-log");
            if (StoredGallery.isStoredIn(directory)) {
                new StoredGallery(directory).checkCluster(apiCommands);
            }
            if (StoredFileStates.isStoredIn(directory)) {
                new StoredFileStates(directory, apiCommands).checkCluster();
            }
            waitUntil("no shard file remains", () -> !hasFile("-shard-", BLOB_DIRECTORIES));
        } finally {
            launcher.runCommand("cluster", "stop", "--directory", cluster);
        }
        if (StoredGallery.isStoredIn(directory)) {
            new StoredGallery(directory).checkBackup(launcher);
        }
    }

    private void killNodesDuringConversion(Launcher launcher, Path cluster) throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<CommandResult> start =
                    executor.submit(() -> launcher.runCommand("cluster", "start", "--directory", cluster));
            waitUntil("an index file appears", () -> hasFile("-index-", BLOB_DIRECTORIES));
            for (Path pidFile : DurableFiles.listDirectory(cluster.resolve("pids"))) {
                ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                        .orElseThrow()
                        .destroyForcibly();
            }
            // The command fails if the kill precedes its last poll.
            start.get();
        }
        assertThat(hasFile("-shard-", BLOB_DIRECTORIES))
                .as("the conversion is incomplete")
                .isTrue();
    }

    private boolean hasFile(String namePart, List<String> directories) {
        return directories.stream()
                .flatMap(name -> Stream.of(directory.resolve(name).toFile().list()))
                .anyMatch(name -> name.contains(namePart));
    }

    private static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        while (!condition.getAsBoolean()) {
            assertThat(Instant.now()).as(description).isBefore(deadline);
            Thread.sleep(1);
        }
    }

    private void checkDataset(String dataset) throws IOException {
        checkVersion(dataset, 1, BOTH_FILES);
        checkVersion(dataset, 2, KEPT_FILE);
        checkVersion(dataset, 3, BOTH_FILES);
        assertThat(fetchJson("schedule", "status", dataset + "-scheduled")
                        .get("time_zone")
                        .asString())
                .isEqualTo("Europe/Berlin");
        assertThat(fetchJson("build", "submit", dataset, "--leaf-size", 32, "--idempotency-key", dataset)
                        .get("version")
                        .asLong())
                .as("the version of the build with the stored idempotency key")
                .isEqualTo(1);

        assertThat(fetchJson("build", "submit", dataset, "--wait")
                        .get("version")
                        .asLong())
                .isEqualTo(4);
        checkVersion(dataset, 4, KEPT_FILE);

        // The stored fingerprints refer to other paths, so only the rows can identify these files.
        CommandResult repetition = runApiCommand(
                "dataset",
                "import",
                dataset,
                directory.resolve("kept.csv"),
                directory.resolve("removed.csv"),
                "--label-column=name",
                "--skip-imported",
                "--json");
        assertThat(repetition.parseJson().get("row_count").asLong()).isEqualTo(400);
        assertThat(repetition.err()).contains("skipped 1 of 2 files", "removed.csv, which was removed");
        checkNightlyImports(dataset);
    }

    /** Only release 0.1.0 has recorded no column names, so only its datasets need them once. */
    private void checkNightlyImports(String dataset) throws IOException {
        Path kept = directory.resolve("kept.csv");
        List<String> names = List.of(Files.readAllLines(kept).getFirst().split(",", -1));
        List<Object> command = new ArrayList<>(List.of("dataset", "import", dataset, kept));
        List<String> options = new ArrayList<>(List.of("--label-column=name"));
        if (fetchJson("dataset", "status", dataset).get("column_names").isEmpty()) {
            options.add("--vector-column=" + String.join(",", names.subList(1, names.size())));
        }
        for (int night = 1; night <= 2; night++) {
            String text =
                    String.join(",", names.reversed()) + "\n" + "0.5,".repeat(names.size() - 2) + night + ",label\n";
            command.add(Files.writeString(directory.resolve("night-" + night + ".csv"), text));
            Object[] arguments =
                    Stream.concat(command.stream(), options.stream()).toArray();
            assertThat(fetchJson(arguments).get("label_column").asString()).isEqualTo("name");
            assertThat(fetchJson(arguments).get("row_count").asLong()).isEqualTo(400 + night);
            try (GngTreeClient client = new GngTreeClient(ClientOptions.create(List.of(endpoints.split(",", -1))))) {
                assertThat(client.getRow(
                                        dataset,
                                        client.listFiles(dataset).getLast().firstId())
                                .vector())
                        .startsWith(night, 0.5f);
            }
            options.clear();
        }
    }

    private void checkVersion(String dataset, long version, List<String> inputFiles) {
        JsonNode report = fetchJson("verify", dataset, "--version", version);
        assertThat(report.get("valid").asBoolean()).as("%s", report).isTrue();
        assertThat(report.get("damaged_replicas")).isEmpty();

        CommandResult answers = runApiCommand("query", dataset, "--file", getQueryFile(), "--version", version);
        assertThat(answers.parseHits()).isEqualTo(scanFiles(inputFiles));
        answers.out()
                .lines()
                .map(ApiJson.MAPPER::readTree)
                .forEach(answer -> assertThat(answer.get("labels").valueStream().map(JsonNode::asString))
                        .isNotEmpty()
                        .containsExactlyElementsOf(answer.get("ids")
                                .valueStream()
                                .map(id -> "row-é" + id)
                                .toList()));
    }

    private List<String> scanFiles(List<String> names) {
        return CommandResult.runInProcess(Stream.concat(
                                Stream.of("local", "scan", "--file", getQueryFile(), "--ignore-column=name"),
                                names.stream().map(directory::resolve))
                        .toArray())
                .parseHits();
    }

    private JsonNode fetchJson(Object... arguments) {
        return apiCommands.fetchJson(arguments);
    }

    private CommandResult runApiCommand(Object... arguments) {
        return CommandResult.runInProcess(Stream.concat(Stream.of(arguments), Stream.of("--endpoint", endpoints))
                .toArray());
    }

    private Path getQueryFile() {
        return directory.resolve("queries.jsonl");
    }

    private void unpackArchive(Path archive) throws Exception {
        new Launcher(Path.of("tar"), directory, Map.of())
                .runCommand("-xzf", archive)
                .assertSuccess();
    }

    private static void assignFreePorts(Path cluster) throws IOException {
        List<NodeConfiguration> nodes = ClusterConfiguration.read(cluster).nodes();
        int port = FreePorts.findFreeRange(nodes.size() * NodeAddress.PORT_COUNT);
        for (NodeConfiguration node : nodes) {
            ClusterInitializer.replaceNode(cluster, node.name(), new NodeAddress(node.host(), port, node.zone()));
            port += NodeAddress.PORT_COUNT;
        }
    }
}
