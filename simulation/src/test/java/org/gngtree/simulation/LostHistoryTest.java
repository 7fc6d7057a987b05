package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.MonitoredDisk;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every coordinator returns with an old disk, which consensus cannot notice. No query may then be answered wrongly. */
class LostHistoryTest {
    private static final String DATASET = "prints";
    private static final int ROW_COUNT = 3000;

    private final ScriptedCluster scripted = new ScriptedCluster();

    @ParameterizedTest(name = "workers restart: {0}")
    @ValueSource(booleans = {false, true})
    void clusterStopsUntilRecoveryIsForced(boolean restartsWorkers) {
        scripted.cluster.getTrace().expectLoggedError("lost committed commands");
        scripted.runUnchecked(() -> {
            Runnable restoreLog = scripted.cluster.backUpLog();
            BuildStatus lostBuild = generateAndBuild(1);
            Set<String> lostFiles = listVersionFiles();

            restartNodes(node -> restartsWorkers || !node.isWorker(), restoreLog);
            scripted.client.sleep(Duration.ofMinutes(3));

            for (SimulatedNode node : scripted.cluster.getNodes()) {
                assertThatThrownBy(() -> scripted.client.callNode(node, ClusterApi::listDatasets))
                        .hasMessageContaining("--force-recovery");
            }
            assertThat(listVersionFiles()).isEqualTo(lostFiles);

            restartNodes(node -> !node.isWorker(), scripted.cluster.getLogGroup()::forceRecovery);
            scripted.adoptCluster();
            scripted.convergence.awaitNodes();
            BuildStatus build = generateAndBuild(2);
            assertThat(build.id()).isNotEqualTo(lostBuild.id());
            assertThat(build.treeDigest()).isNotEqualTo(lostBuild.treeDigest());
        });
    }

    /** The requests wait for a leader, so they reach it together with the first heartbeats, or before them. */
    @ParameterizedTest
    @ValueSource(strings = {"worker-0", "coordinator-0", "coordinator-1", "coordinator-2"})
    void requestsThatPrecedeTheFirstHeartbeatAreRefused(String receiverName) {
        scripted.cluster.getTrace().expectLoggedError("lost committed commands");
        Map<String, Consumer<ClusterApi>> requests = new TreeMap<>(Map.of(
                "submit a build", api -> api.submitBuild(DATASET, new BuildRequest(700L, null, 64), null),
                "begin an import", api -> api.beginImport(DATASET, new ImportRequest(4, 0), null),
                "set the retention", api -> api.setRetention(DATASET, 5, null),
                "remove a node", api -> api.removeNode("worker-4", null),
                "list the builds", ClusterApi::listBuilds,
                "list the imports", ClusterApi::listImports,
                "get the status", ClusterApi::getClusterStatus));
        Map<String, ErrorCode> errorCodes = new TreeMap<>();
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            runBuild();

            delayWorkerHeartbeats(Duration.ofMillis(500));
            restoreCoordinators(restoreLog);
            SimulatedNode receiver = scripted.cluster.getNode(receiverName);
            while (receiver.findApi() == null) {
                scripted.client.sleep(Duration.ofMillis(1));
            }
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            requests.forEach((name, request) -> calls.add(scripted.client.startTask(
                    () -> findErrorCode(receiver, request).ifPresent(code -> errorCodes.put(name, code)))));
            calls.forEach(CompletableFuture::join);
        });

        assertThat(errorCodes).containsOnlyKeys(requests.keySet());
        assertThat(errorCodes.values()).containsOnly(ErrorCode.RECOVERY_REQUIRED);
    }

    /** The documented order of a start. The workers, which alone have the evidence, come minutes later. */
    @Test
    void restoredCoordinatorsTakeNoWriteBeforeTheWorkersStart() {
        scripted.cluster.getTrace().expectLoggedError("lost committed commands");
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            runBuild();
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            scripted.client.sleep(Duration.ofSeconds(5));
            workers.forEach(worker -> worker.getMachine().killProcess());
            restoreCoordinators(restoreLog);

            // The second leader has followed the first.
            for (int leaderCount = 0; leaderCount < 2; leaderCount++) {
                scripted.client.sleep(Duration.ofMinutes(1));
                SimulatedNode coordinator = scripted.cluster.getNode("coordinator-0");
                assertThatThrownBy(
                                () -> scripted.client.callNode(coordinator, api -> api.setRetention(DATASET, 5, null)))
                        .hasMessageContaining("half of the 5 workers");
                assertThat(findErrorCode(coordinator, ClusterApi::listBuilds)).contains(ErrorCode.UNAVAILABLE);
                scripted.cluster.getLogGroup().deposeLeader();
            }

            workers.forEach(scripted.cluster::startNode);
            scripted.client.sleep(Duration.ofMinutes(1));
            assertThat(findErrorCode(workers.getFirst(), ClusterApi::listBuilds))
                    .contains(ErrorCode.RECOVERY_REQUIRED);
        });
    }

    @Test
    @ExpectedToFail("K1: restored coordinators take writes if only a stopped minority of the workers has the evidence")
    void restoredCoordinatorsTakeNoWriteWhileTheOnlyInformedWorkersAreDown() {
        AtomicReference<Optional<ErrorCode>> errorCode = new AtomicReference<>();
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            workers.subList(0, 3).forEach(worker -> worker.getMachine().killProcess());
            SimulatedNode coordinator = scripted.cluster.getNode("coordinator-0");
            scripted.client.callNode(coordinator, api -> api.setRetention(DATASET, 4, null));
            scripted.client.sleep(Duration.ofSeconds(5));
            workers.subList(3, 5).forEach(worker -> worker.getMachine().killProcess());
            restoreCoordinators(restoreLog);
            workers.subList(0, 3).forEach(scripted.cluster::startNode);
            scripted.client.sleep(Duration.ofSeconds(30));
            errorCode.set(findErrorCode(coordinator, api -> api.setRetention(DATASET, 5, null)));
        });

        assertThat(errorCode.get()).as("the error of the write").isPresent();
    }

    @Test
    void emptyCoordinatorsOfARecoveredClusterAnswerNoRequest() {
        runWithEmptyCoordinators(() -> {
            for (SimulatedNode node : scripted.cluster.listNodes(candidate -> !candidate.isWorker())) {
                assertThat(findErrorCode(node, api -> api.getDataset(DATASET))).contains(ErrorCode.UNAVAILABLE);
                assertThat(findErrorCode(node, api -> api.beginImport(DATASET, new ImportRequest(4, 0), null)))
                        .contains(ErrorCode.UNAVAILABLE);
            }

            // With empty workers too, it is a new cluster.
            assertThat(findErrorAfterErasingWorkers(SimulatedNode::isWorker)).contains(ErrorCode.NOT_FOUND);
        });
    }

    @Test
    @ExpectedToFail("K1175: one empty worker makes the empty coordinators of a recovered cluster serve")
    void emptyCoordinatorsAnswerNoRequestBesideOneEmptyWorker() {
        runWithEmptyCoordinators(() -> assertThat(
                        findErrorAfterErasingWorkers(node -> node.getName().equals("worker-0")))
                .contains(ErrorCode.UNAVAILABLE));
    }

    private void runWithEmptyCoordinators(Runnable checks) {
        Runnable restoreEmptyLog = scripted.cluster.getLogGroup().backUpCluster();
        scripted.runUnchecked(() -> {
            generateRows(1);
            forceRecovery(() -> {});
            restoreCoordinators(restoreEmptyLog);
            scripted.client.sleep(Duration.ofSeconds(30));
            checks.run();
        });
    }

    private Optional<ErrorCode> findErrorAfterErasingWorkers(Predicate<SimulatedNode> filter) {
        Consumer<SimulatedNode> eraseDisk = node -> node.getMachine().getDisk().replaceFiles(new TreeMap<>());
        restartNodes(filter, () -> scripted.cluster.listNodes(filter).forEach(eraseDisk));
        scripted.client.sleep(Duration.ofSeconds(30));
        return findErrorCode(scripted.cluster.getNode("coordinator-0"), api -> api.getDataset(DATASET));
    }

    @Test
    void removalOfLostWorkersEndsTheWaitForThem() {
        scripted.runUnchecked(() -> {
            generateRows(1);
            scripted.cluster.listNodes(SimulatedNode::isWorker).subList(2, 5).forEach(scripted.cluster::retireNode);
            restartNodes(node -> !node.isWorker(), () -> {});
            scripted.client.sleep(Duration.ofSeconds(30));
            SimulatedNode worker = scripted.cluster.getNode("worker-0");
            assertThat(findErrorCode(worker, api -> api.setRetention(DATASET, 5, null)))
                    .contains(ErrorCode.UNAVAILABLE);

            assertThat(findErrorCode(worker, api -> api.removeNode("worker-4", null)))
                    .isEmpty();

            assertThat(findErrorCode(worker, api -> api.setRetention(DATASET, 5, null)))
                    .isEmpty();
        });
    }

    @Test
    void forcedRecoveryReusesNoVersionNumberFileIdOrRowId() {
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            BuildStatus lostBuild = generateAndBuild(2);
            InputFile lostFile = findLastFile(DATASET);
            generateRows("other", 1);
            long lostGeneration = scripted.cluster.getCommittedCatalog().getGeneration("other");

            forceRecovery(restoreLog);
            scripted.convergence.awaitNodes();
            BuildStatus build = generateAndBuild(3);
            generateRows("other", 2);

            long firstRowId = findLastFile(DATASET).chunks().getFirst().firstId();
            SimulatedNode worker = scripted.cluster.getNode("worker-0");
            assertThat(build.version()).isGreaterThan(lostBuild.version());
            assertThat(findLastFile(DATASET).id()).isGreaterThan(lostFile.id());
            assertThat(firstRowId).isGreaterThanOrEqualTo(2 * ROW_COUNT);
            assertThat(findErrorCode(worker, api -> api.removeFile(DATASET, lostFile.id(), null)))
                    .contains(ErrorCode.NOT_FOUND);
            float[] origin = new float[4];
            assertThat(scripted.client
                            .callNode(
                                    worker, api -> api.runQuery(DATASET, QueryRequest.createKnn(origin, 2 * ROW_COUNT)))
                            .ids())
                    .containsOnly(LongStream.range(0, ROW_COUNT)
                            .flatMap(index -> LongStream.of(index, firstRowId + index))
                            .toArray());
            assertThat(scripted.cluster.getCommittedCatalog().getGeneration("other"))
                    .isGreaterThan(lostGeneration);
            assertThat(findLastFile("other").chunks().getFirst().firstId()).isZero();
        });
    }

    /** The second recovery has the higher epoch, and lacks the commits of the first. */
    @Test
    void workersFollowNoRecoveryUntilTheyAdoptIt() {
        scripted.cluster.getTrace().expectLoggedError("lost committed commands");
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            forceRecovery(restoreLog);
            scripted.convergence.awaitNodes();
            generateAndBuild(2);
            Set<String> files = listVersionFiles();

            startRecovery(restoreLog);
            scripted.client.sleep(Duration.ofMinutes(3));

            SimulatedNode worker = scripted.cluster.getNode("worker-0");
            assertThat(findErrorCode(worker, ClusterApi::listBuilds)).contains(ErrorCode.UNAVAILABLE);
            assertThat(findErrorCode(
                            scripted.cluster.getNode("coordinator-0"), api -> api.setRetention(DATASET, 5, null)))
                    .contains(ErrorCode.UNAVAILABLE);
            assertThat(listVersionFiles()).isEqualTo(files);

            forceRecovery(() -> {});
            scripted.convergence.awaitNodes();
            assertThat(findErrorCode(worker, ClusterApi::listBuilds)).isEmpty();
        });
    }

    @Test
    void coordinatorThatFollowedAbandonedRecoveryDoesNotStopTheGroup() {
        assertThat(findErrorAfterAbandonedRecovery("coordinator-2")).isEmpty();
    }

    /** Gives {@code name} the marker of epoch 3, which acknowledged nothing, and returns the error of a later write. */
    private Optional<ErrorCode> findErrorAfterAbandonedRecovery(String name) {
        AtomicReference<Optional<ErrorCode>> errorCode = new AtomicReference<>();
        scripted.runUnchecked(() -> {
            generateRows(1);
            SimulatedNode node = scripted.cluster.getNode(name);
            node.getMachine().cutPower();
            scripted.client.sleep(Duration.ofSeconds(30));
            SortedMap<String, SimulatedFile> files = node.getMachine().getDisk().copyFiles();
            String marker = files.keySet().stream()
                    .filter(HistoryMarker::isMarkerName)
                    .findFirst()
                    .orElseThrow();
            files.put(marker.replace("applied-0-", "applied-3-"), files.remove(marker));
            node.getMachine().getDisk().replaceFiles(files);

            scripted.cluster.startNode(node);
            scripted.client.sleep(Duration.ofMinutes(1));
            errorCode.set(
                    findErrorCode(scripted.cluster.getNode("worker-0"), api -> api.setRetention(DATASET, 5, null)));
        });
        return errorCode.get();
    }

    /** The leader that has detected the loss keeps running, cut off from the coordinators with which the operator recovers. */
    @Test
    void workerFindsRecoveredLeaderBesideTheStoppedOne() {
        scripted.cluster.getTrace().expectLoggedError("lost committed commands");
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            runBuild();
            restoreCoordinators(restoreLog);
            scripted.client.sleep(Duration.ofMinutes(1));
            String stoppedLeader = scripted.cluster.getLogGroup().findLeader().getName();
            Predicate<String> isOtherCoordinator =
                    name -> name.startsWith("coordinator") && !name.equals(stoppedLeader);
            scripted.cluster
                    .getNetwork()
                    .addPartition((source, target) -> (source.equals(stoppedLeader) && isOtherCoordinator.test(target))
                            || (target.equals(stoppedLeader) && isOtherCoordinator.test(source)));

            restartNodes(
                    node -> isOtherCoordinator.test(node.getName()), scripted.cluster.getLogGroup()::forceRecovery);
            scripted.cluster.getLogGroup().removeMember(stoppedLeader);
            scripted.cluster.listNodes(SimulatedNode::isWorker).forEach(scripted::adoptCluster);
            scripted.client.sleep(Duration.ofMinutes(1));

            assertThat(findErrorCode(scripted.cluster.getNode("worker-0"), ClusterApi::listBuilds))
                    .isEmpty();
        });
    }

    /** The replica of the worker has a higher revision than the command, but from the history that was given up. */
    @Test
    void commandAfterForcedRecoveryIsAnsweredFromTheNewHistory() {
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            runBuild();

            scripted.cluster.getNetwork().delayCalls("worker-0"::equals, "leader.sync", Duration.ofSeconds(10));
            scripted.client.sleep(Duration.ofSeconds(1));
            restartNodes(node -> !node.isWorker(), () -> {
                restoreLog.run();
                scripted.cluster.getLogGroup().forceRecovery();
            });
            scripted.adoptCluster();

            BuildStatus status = scripted.client.callNode(
                    scripted.cluster.getNode("worker-0"),
                    api -> api.submitBuild(DATASET, new BuildRequest(700L, null, 64), null));

            assertThat(status.seed()).isEqualTo(700);
        });
    }

    /** The workers, which alone have applied the lost revisions, are down when the next leader is elected. */
    @ParameterizedTest(name = "all coordinators restart: {0}")
    @ValueSource(booleans = {false, true})
    void laterLeaderRemembersTheLoss(boolean restartsAllCoordinators) {
        scripted.cluster.getTrace().expectLoggedError("lost committed commands");
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            runBuild();
            Runnable restoreLatestLog = scripted.cluster.backUpLog();
            restoreCoordinators(restoreLog);
            scripted.client.sleep(Duration.ofMinutes(1));

            List<SimulatedNode> workers = scripted.cluster.listNodes(SimulatedNode::isWorker);
            workers.forEach(worker -> worker.getMachine().killProcess());
            for (SimulatedNode coordinator : scripted.cluster.listNodes(node -> !node.isWorker())) {
                restartNodes(node -> restartsAllCoordinators ? !node.isWorker() : node.equals(coordinator), () -> {});
                scripted.client.sleep(Duration.ofMinutes(1));
                assertThat(findErrorCode(coordinator, api -> api.setRetention(DATASET, 5, null)))
                        .contains(ErrorCode.RECOVERY_REQUIRED);
            }

            restoreCoordinators(restoreLatestLog);
            workers.forEach(scripted.cluster::startNode);
            scripted.convergence.awaitNodes();
            assertThat(scripted.client.callWithRetries("list builds", ClusterApi::listBuilds))
                    .extracting(BuildStatus::state)
                    .containsExactly(BuildState.COMMITTED);
        });
    }

    /** The old log grows past the revision of two workers, which reach every node but cannot call the leader. */
    @Test
    void nodeAdoptsNoConflictingHistoryFromAPeer() {
        scripted.runUnchecked(() -> {
            generateRows(1);
            Runnable restoreLog = scripted.cluster.backUpLog();
            runBuild();
            long lostRevision = scripted.cluster.getCommittedCatalog().revision();

            Set<String> informedWorkers = Set.of("worker-0", "worker-1");
            scripted.cluster.getNetwork().delayCalls(informedWorkers::contains, "leader.sync", Duration.ofHours(1));
            restartNodes(node -> !informedWorkers.contains(node.getName()), () -> {
                restoreLog.run();
                deleteMarkers(node -> !informedWorkers.contains(node.getName()));
            });
            scripted.client.sleep(Duration.ofSeconds(20));
            SimulatedNode coordinator = scripted.cluster.getNode("coordinator-0");
            while (scripted.cluster.getCommittedCatalog().revision() <= lostRevision) {
                scripted.client.callNode(coordinator, api -> api.setRetention(DATASET, 5, null));
            }
            scripted.client.sleep(Duration.ofSeconds(10));

            QueryRequest query = QueryRequest.createKnn(new float[4], 1);
            for (SimulatedNode worker : scripted.cluster.listNodes(node -> informedWorkers.contains(node.getName()))) {
                assertThat(scripted.client
                                .callNode(worker, api -> api.runQuery(DATASET, query))
                                .version())
                        .isEqualTo(1);
            }
        });
    }

    /** The nodes also lose their record of the applied revisions, so the build id is reused while its files exist. */
    @Test
    void reusedBuildIdSharesNoFileWithTheLostBuild() {
        scripted.runUnchecked(() -> {
            Runnable restoreLog = scripted.cluster.backUpLog();
            BuildStatus lostBuild = generateAndBuild(1);
            Set<String> lostFiles = listVersionFiles();

            restartNodes(_ -> true, () -> {
                restoreLog.run();
                deleteMarkers(_ -> true);
            });
            scripted.convergence.awaitNodes();
            BuildStatus build = generateAndBuild(2);

            assertThat(build.id()).isEqualTo(lostBuild.id());
            assertThat(build.treeDigest()).isNotEqualTo(lostBuild.treeDigest());
            assertThat(scripted.cluster.getCommittedCatalog().blobs().keySet()).doesNotContainAnyElementsOf(lostFiles);
        });
    }

    /** The replacement is a well-formed chunk of the same name and size, so reading it reveals nothing. */
    @Test
    void buildOfOtherRowsThanTheImportedOnesDoesNotCommit() {
        scripted.cluster.getTrace().expectLoggedError("recorded at import");
        scripted.runUnchecked(() -> {
            generateRows(1);
            Catalog catalog = scripted.cluster.getCommittedCatalog();
            Chunk chunk = catalog.requireDataset(DATASET).input().findChunk(0);
            for (SimulatedNode holder : scripted.listHolders(catalog.requireBlob(chunk.blobName()))) {
                scripted.client.callNode(holder, _ -> replaceChunk(holder.getMachine(), chunk));
            }

            BuildStatus build = runBuild();

            assertThat(build.state()).isEqualTo(BuildState.FAILED);
            assertThat(build.error()).contains("recorded at import");
        });
    }

    private static boolean replaceChunk(Machine machine, Chunk chunk) {
        BlobStore store = new BlobStore(
                machine.getName(),
                new MonitoredDisk(machine.getDisk().openFor(machine.getProcess())),
                machine.getProcess(),
                0);
        try (TemporaryFile file = store.createTemporaryFile(0)) {
            file.commitAs(file.writeContents(Scheduler.WorkClass.DISK, output -> {
                ChunkFile.write(output, chunk.blobName(), 4, new float[chunk.rowCount() * 4]);
                return "replacement";
            }));
        }
        SortedMap<String, SimulatedFile> files = machine.getDisk().copyFiles();
        files.put(chunk.blobName(), files.remove("replacement"));
        machine.getDisk().replaceFiles(files);
        return true;
    }

    private void delayWorkerHeartbeats(Duration delay) {
        scripted.cluster
                .getNetwork()
                .delayCalls(name -> scripted.cluster.getNode(name).isWorker(), "leader.sync", delay);
    }

    private Optional<ErrorCode> findErrorCode(SimulatedNode node, Consumer<ClusterApi> request) {
        try {
            return scripted.client.callNode(node, api -> {
                request.accept(api);
                return Optional.empty();
            });
        } catch (ApiException error) {
            return Optional.of(error.getCode());
        }
    }

    private void deleteMarkers(Predicate<SimulatedNode> filter) {
        for (SimulatedNode node : scripted.cluster.listNodes(filter)) {
            SimulatedDisk disk = node.getMachine().getDisk();
            List.copyOf(disk.getFiles().keySet()).stream()
                    .filter(name -> !BlobNames.isBlobName(name))
                    .forEach(disk::destroyFile);
        }
    }

    private void forceRecovery(Runnable restoreLog) {
        startRecovery(restoreLog);
        scripted.adoptCluster();
    }

    private void startRecovery(Runnable restoreLog) {
        restoreCoordinators(() -> {
            restoreLog.run();
            scripted.cluster.getLogGroup().forceRecovery();
        });
    }

    private InputFile findLastFile(String dataset) {
        return scripted.cluster
                .getCommittedCatalog()
                .requireDataset(dataset)
                .input()
                .files()
                .getLast();
    }

    private void restoreCoordinators(Runnable restoreLog) {
        restartNodes(node -> !node.isWorker(), () -> {
            restoreLog.run();
            deleteMarkers(node -> !node.isWorker());
        });
    }

    private void restartNodes(Predicate<SimulatedNode> filter, Runnable whileStopped) {
        List<SimulatedNode> nodes = scripted.cluster.listNodes(filter);
        nodes.forEach(node -> node.getMachine().cutPower());
        whileStopped.run();
        nodes.forEach(scripted.cluster::startNode);
    }

    private BuildStatus generateAndBuild(long seed) {
        generateRows(seed);
        BuildStatus build = runBuild();
        assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
        assertThat(scripted.client
                        .callWithRetries("verify", api -> api.verifyVersion(DATASET, null))
                        .problems())
                .isEmpty();
        return build;
    }

    private void generateRows(long seed) {
        generateRows(DATASET, seed);
    }

    private void generateRows(String dataset, long seed) {
        GenerateRequest request = new GenerateRequest(ROW_COUNT, "uniform", seed, 4, null);
        scripted.client.callWithRetries("generate", api -> api.generateDataset(dataset, request, "rows-" + seed));
    }

    private BuildStatus runBuild() {
        BuildRequest request = new BuildRequest(1L, null, 64);
        BuildStatus status =
                scripted.client.callWithRetries("submit", api -> api.submitBuild(DATASET, request, "build"));
        long buildId = status.id();
        while (!status.state().isFinal()) {
            scripted.client.sleep(Duration.ofMillis(100));
            status = scripted.client.callWithRetries("get build", api -> api.getBuild(buildId));
        }
        return status;
    }

    private Set<String> listVersionFiles() {
        return scripted.cluster.getNodes().stream()
                .flatMap(node -> node.getMachine().getDisk().getFiles().keySet().stream())
                .filter(name -> BlobKind.INDEX.matchesName(name)
                        || BlobKind.ROWS.matchesName(name)
                        || BlobKind.CELLS.matchesName(name)
                        || BlobKind.MANIFEST.matchesName(name))
                .collect(Collectors.toSet());
    }
}
