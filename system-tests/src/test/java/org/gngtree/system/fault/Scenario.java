package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.VerifyReport;
import org.gngtree.system.check.AvailabilityWindow;
import org.gngtree.system.check.CheckOptions;
import org.gngtree.system.check.DigestOracle;
import org.gngtree.system.check.FileListing;
import org.gngtree.system.check.HistoryChecker;
import org.gngtree.system.check.Report;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.harness.Waiting;
import org.gngtree.system.history.History;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.HistoryWriter;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;
import org.gngtree.system.workload.Recorder;
import org.gngtree.system.workload.Workload;
import org.gngtree.system.workload.WorkloadOptions;
import org.gngtree.system.workload.WriteOptions;

/**
 * Runs a script of faults against a {@link ProcessCluster} under the recorded workload, and then checks the history.
 * The logs, the history, the timeline of faults and the report stay in {@code target/runs/NAME}.
 */
final class Scenario {
    private static final int DIMENSION = 32;
    private static final int MIN_ANSWERS_PER_ENDPOINT = 5;
    private static final int MIN_LABELLED_ANSWER_COUNT = 20;
    private static final WorkloadOptions OPTIONS = new WorkloadOptions(
            "history", DIMENSION, new RowBatch(1, 0, 30_000), 12, 30, 100, Duration.ofSeconds(20), Waiting.TIMEOUT);
    private static final int APPEND_ROW_COUNT = 200;

    private final Path directory;
    private final ProcessCluster cluster;
    private final Workload workload;
    private final Observer observer;
    private final List<AvailabilityWindow> windows = new ArrayList<>();
    private final List<FileListing> listings = new ArrayList<>();
    private boolean allowDamagedFiles;

    private Scenario(Path directory, ProcessCluster cluster, Workload workload, Observer observer) {
        this.directory = directory;
        this.cluster = cluster;
        this.workload = workload;
        this.observer = observer;
    }

    static void runScenario(String name, Script script) throws Exception {
        runScenario(name, 0, script);
    }

    /** The script must end all its faults, except that it may leave workers stopped. */
    static void runScenario(String name, int spareWorkerCount, Script script) throws Exception {
        runScenario(name, ProcessCluster.DEFAULT_COORDINATOR_COUNT, spareWorkerCount, script);
    }

    static void runScenario(String name, int coordinatorCount, int spareWorkerCount, Script script) throws Exception {
        runScenario(TestDirectories.createRunDirectory(name), coordinatorCount, spareWorkerCount, null, script);
    }

    /** Runs {@code script} under the extended workload, with imports that the workers read. */
    static void runExtendedScenario(String name, Script script) throws Exception {
        Path directory = TestDirectories.createRunDirectory(name);
        Path workerFile = directory.toRealPath().resolve("worker-file.fbin");
        Cli.DEFAULT.runCommand(
                "generate",
                workerFile,
                "--count",
                APPEND_ROW_COUNT,
                "--dimension",
                DIMENSION,
                "--distribution",
                OPTIONS.initialRows().distribution(),
                "--seed",
                OPTIONS.initialRows().seed());
        runScenario(directory, ProcessCluster.DEFAULT_COORDINATOR_COUNT, 0, workerFile.toString(), scenario -> {
            script.run(scenario);
            // A short script can end before any version contains the labelled rows.
            for (int answerCount = 0; answerCount < MIN_LABELLED_ANSWER_COUNT; answerCount++) {
                scenario.observer.awaitLabelledAnswer();
            }
        });
    }

    private static void runScenario(
            Path directory, int coordinatorCount, int spareWorkerCount, String workerFile, Script script)
            throws Exception {
        WriteOptions writes =
                new WriteOptions(APPEND_ROW_COUNT, 128, Duration.ofSeconds(1), workerFile != null, workerFile);
        Path historyFile = directory.resolve("history.jsonl");
        Observer observer = new Observer(OPTIONS.dataset());
        Scenario scenario;
        Throwable scriptFailure = null;
        try (ProcessCluster cluster = new ProcessCluster(directory, coordinatorCount, spareWorkerCount);
                HistoryWriter writer = new HistoryWriter(
                        historyFile, HistoryHeader.create(OPTIONS.dataset(), DIMENSION, writes.extended()));
                Workload workload = new Workload(cluster.getAccess(), OPTIONS, writes, writer.andThen(observer))) {
            scenario = new Scenario(directory, cluster, workload, observer);
            try {
                scenario.runScript(script);
            } catch (Exception | AssertionError failure) {
                scriptFailure = failure;
                scenario.logEvent("failed: " + failure);
                for (NodeProcess node : cluster.getNodes()) {
                    node.dumpThreads();
                }
                scenario.listFiles();
            }
        }
        // A broken promise often stalls the script too, and then the report explains more than the timeout.
        Report report = HistoryChecker.checkHistory(
                History.read(historyFile),
                new CheckOptions(scenario.windows, scenario.listings, false, scenario.allowDamagedFiles),
                DigestOracle::runLocalBuild);
        Files.writeString(directory.resolve("report.txt"), report.formatText() + "\n");
        if (scriptFailure != null || !report.hasPassed()) {
            throw new AssertionError(
                    "see %s%nscript failure: %s%n%s".formatted(directory, scriptFailure, report.formatText()),
                    scriptFailure);
        }
        scenario.cluster.deleteData();
    }

    ProcessCluster getCluster() {
        return cluster;
    }

    Observer getObserver() {
        return observer;
    }

    void startDeletions() throws Exception {
        workload.startDeletions();
    }

    void startExports() {
        workload.startExports();
    }

    /** Declares that the script corrupts or removes files, so that verify may report them. */
    void allowDamagedFiles() {
        allowDamagedFiles = true;
    }

    void logEvent(String event) throws IOException {
        Files.writeString(
                directory.resolve("timeline.txt"),
                "%d %s %s%n".formatted(getMicros(), Instant.now(), event),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }

    void awaitMoment(Moment moment) throws Exception {
        switch (moment) {
            case IMPORT -> observer.awaitSuccess(OperationType.UPLOAD_CHUNK);
            case SCAN -> observer.awaitSuccess(OperationType.SUBMIT_BUILD);
            case TRAIN -> awaitNextBuildFile("checkpoint-1");
            case PARTITION -> awaitNextBuildFile("checkpoint-2");
            case SHARDS -> awaitNextBuildFile("index-");
            case COMMIT -> awaitNextBuildFile("manifest-");
            case ACTIVATE -> awaitPublication();
        }
    }

    /** Waits until one more build is committed and, from now on, an append is acknowledged. */
    void awaitWrites() throws Exception {
        long latestBuildId = observer.getLatestCommit().id();
        observer.awaitSuccess(OperationType.COMMIT_IMPORT, OperationType.GENERATE);
        Waiting.waitUntil(
                "a commit after build " + latestBuildId,
                () -> observer.getLatestCommit().id() > latestBuildId);
        logEvent("committed build " + observer.getLatestCommit().id());
        listFiles();
    }

    /** Kills all nodes, discards their unsynced writes, and restarts them. */
    void losePowerEverywhere(String momentName) throws Exception {
        NodeProcess.killProcesses(cluster.getNodes());
        int fileCount = 0;
        for (NodeProcess node : cluster.getNodes()) {
            fileCount += node.getDisk().discardUnsyncedWrites();
        }
        logEvent("power loss at " + momentName + " damaged " + fileCount + " files");
        cluster.startNodes(cluster.getNodes());
    }

    void awaitWaitingReason() throws Exception {
        observer.awaitBuild("a build with a waiting_reason", build -> build.waitingReason() != null);
        logEvent("a build says why it waits");
    }

    /**
     * Runs {@code action} in a window in which no query may fail on a running node outside {@code faultyNodes}. The
     * window then stays open until each of those nodes has answered several more queries.
     */
    void requireQueries(List<NodeProcess> faultyNodes, Action action) throws Exception {
        Set<String> endpoints = cluster.getNodesExcept(faultyNodes).stream()
                .filter(NodeProcess::isStarted)
                .map(NodeProcess::getEndpoint)
                .collect(Collectors.toSet());
        long startMicros = getMicros();
        try {
            action.run();
            Map<String, Long> counts =
                    endpoints.stream().collect(Collectors.toMap(url -> url, observer::getAnswerCount));
            for (String endpoint : endpoints) {
                Waiting.waitUntil(
                        "answers from " + endpoint,
                        () -> observer.getAnswerCount(endpoint) >= counts.get(endpoint) + MIN_ANSWERS_PER_ENDPOINT);
            }
        } finally {
            windows.add(new AvailabilityWindow(
                    startMicros,
                    getMicros(),
                    endpoints,
                    cluster.getCoordinators().stream().anyMatch(faultyNodes::contains)));
        }
    }

    /** Sends one recorded query for the latest version that needs every shard. */
    Operation queryAllRows(NodeProcess node) throws InterruptedException {
        float[] lower = new float[DIMENSION];
        float[] upper = new float[DIMENSION];
        Arrays.fill(lower, -Float.MAX_VALUE);
        Arrays.fill(upper, Float.MAX_VALUE);
        return sendRequest(node, workload.getRequests().runQuery(QueryRequest.createBox(lower, upper)));
    }

    /** Sends one recorded query for the distance of every row, which no index file can answer by itself. */
    Operation measureAllRows(NodeProcess node) throws InterruptedException {
        return measureAllRows(node, null);
    }

    /** Like the other overload, for {@code version}, or for the latest one if that is null. */
    Operation measureAllRows(NodeProcess node, Long version) throws InterruptedException {
        return sendRequest(
                node,
                workload.getRequests()
                        .runQuery(QueryRequest.createRadius(new float[DIMENSION], Float.MAX_VALUE)
                                .withVersion(version)));
    }

    /** Waits until the leader counts no missing replica, and verify finds every replica of the latest build intact. */
    void awaitRepair() throws Exception {
        Waiting.waitUntil("all replicas to be repaired", () -> {
            ClusterStatus status = cluster.getClusterStatus();
            if (status.underReplicatedBlobCount() > 0 || status.unavailableBlobCount() > 0) {
                return false;
            }
            Request request = workload.getRequests()
                    .verifyVersion(observer.getLatestCommit().version());
            Operation verify = sendRequest(cluster.getLeader(), request);
            return verify.hasSucceeded()
                    && verify.parseReply(VerifyReport.class).valid()
                    && verify.parseReply(VerifyReport.class).hasAllReplicas();
        });
        logEvent("repaired");
        listFiles();
    }

    private void runScript(Script script) throws Exception {
        logEvent("starting the nodes");
        cluster.startNodes(cluster.getNodes());
        logEvent("starting the workload");
        workload.startClients();
        listFiles();
        logEvent("starting the script");
        script.run(this);
        logEvent("all faults have ended");
        requireQueries(List.of(), this::awaitWrites);
        Waiting.waitUntil("a build that reads row files", observer::hasRowFileCommit);
        workload.stopClientsAndAudit();
        listFiles();
        assertThat(cluster.getNodes()).noneMatch(NodeProcess::hasExitedByItself);
        logEvent("audited");
    }

    /** Waits for a file of a build that is submitted after this call, and returns the id of that build. */
    private long awaitNextBuildFile(String kind) throws Exception {
        long latestBuildId = observer.getLatestBuildId();
        Pattern pattern = Pattern.compile("(\\d+)-" + kind + ".*");
        return cluster.awaitBlobFile(
                "a new " + kind + " file",
                name -> Optional.of(pattern.matcher(name))
                        .filter(Matcher::matches)
                        .map(matcher -> Long.valueOf(matcher.group(1)))
                        .filter(buildId -> buildId > latestBuildId));
    }

    /** Polls without a delay, because the activation takes milliseconds. A cancelled build publishes nothing. */
    private void awaitPublication() throws Exception {
        NodeProcess leader = cluster.getLeader();
        long buildId = awaitNextBuildFile("manifest-");
        Waiting.waitUntil(
                "a version from build " + buildId + " or a later one",
                Duration.ZERO,
                () -> sendRequest(leader, workload.getRequests().getDataset())
                        .parseDataset()
                        .filter(dataset -> dataset.versions().getLast().buildId() >= buildId)
                        .isPresent());
    }

    private Operation sendRequest(NodeProcess node, Request request) throws InterruptedException {
        Recorder recorder = workload.getRecorder();
        return recorder.sendRequest("script", recorder.createCallId(), node.getEndpoint(), request, Waiting.TIMEOUT);
    }

    private void listFiles() throws IOException {
        for (NodeProcess worker : cluster.getWorkers()) {
            listings.add(new FileListing(
                    worker + " at " + getMicros(), worker.getDisk().hashVersionFiles()));
        }
    }

    private long getMicros() {
        return workload.getRecorder().getMicros();
    }

    /** The faults of one scenario. */
    @FunctionalInterface
    interface Script {
        void run(Scenario scenario) throws Exception;
    }

    /** A step of a script. */
    @FunctionalInterface
    interface Action {
        void run() throws Exception;
    }
}
