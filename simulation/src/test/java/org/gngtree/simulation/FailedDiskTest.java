package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Scheduler.WorkClass;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.ByteSource;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disk of a worker fails while its process keeps sending heartbeats. Its replica must be recreated elsewhere. */
class FailedDiskTest {
    private static final List<String> WRITE_METHODS = List.of("createFile", "renameFile", "deleteFile");
    private static final List<String> READ_METHODS = List.of("openFile", "openUncached", "listFiles", "getUsableBytes");

    private final Set<String> failingMethods = new HashSet<>();
    private final Set<WorkClass> exhaustedPools = EnumSet.noneOf(WorkClass.class);
    private final Set<String> multiByteFileNames = new HashSet<>();
    private String failedWorker = "";
    private Predicate<String> isFailingFile = _ -> true;
    private boolean hangsInsteadOfFailing;
    private final NodeFactory nodeFactory = (descriptor, settings, runtime, log) -> NodeFactory.PRODUCTION.startNode(
            descriptor,
            settings,
            new NodeRuntime(
                    injectPoolExhaustion(descriptor.name(), runtime.scheduler()),
                    runtime.transport(),
                    injectFailures(descriptor.name(), "", Disk.class, runtime.disk())),
            log);
    private ScriptedCluster scripted = new ScriptedCluster(nodeFactory);

    @Test
    void replacesAReplicaOnADiskThatFailsEveryOperation() {
        scripted.runScenario(() -> {
            importChunk();
            failingMethods.addAll(WRITE_METHODS);
            failingMethods.addAll(READ_METHODS);
            checkReplicaIsReplaced();
        });
    }

    @Test
    void replacesADamagedReplicaOnAReadOnlyDisk() {
        checkDamagedReplicaIsReplaced(WRITE_METHODS);
    }

    @Test
    void replacesADamagedReplicaOnADiskThatCreatesFilesButFailsEveryAppend() {
        checkDamagedReplicaIsReplaced(List.of("appendBytes"));
    }

    /** A device error may surface only when the page cache is written back. */
    @Test
    void replacesADamagedReplicaOnADiskThatFailsEveryFsync() {
        checkDamagedReplicaIsReplaced(List.of("syncContents"));
    }

    /** A copy that is fetched again is written without an error, so only a read shows that it is useless. */
    @Test
    void replacesAReplicaOnADiskThatFailsOnlyReads() {
        scripted.runScenario(() -> {
            importChunk();
            failingMethods.add("readFully");
            checkReplicaIsReplaced();
        });
    }

    @Test
    void replacesAReplicaOnADiskThatHangsOnlyOnReads() {
        scripted.runScenario(() -> {
            importChunk();
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            checkReplicaIsReplaced();
        });
    }

    /** The probe's own file stays readable. The first scrub reads the chunk after 10 simulated minutes. */
    @ParameterizedTest
    @ValueSource(strings = {"readFully", "openUncached"})
    void replacesAReplicaIfOnlyItsFileHangs(String methodName) {
        scripted.runScenario(() -> {
            importChunk();
            isFailingFile = scripted.findFirstChunk().name()::equals;
            hangsInsteadOfFailing = true;
            failingMethods.add(methodName);
            scripted.client.sleep(Duration.ofMinutes(10));
            checkReplicaIsReplaced();
            scripted.convergence.awaitNodes();
        });
    }

    @Test
    void threeWorkersAcceptWritesWhileTheScrubOfOneFileHangs() {
        checkWritesDuringAHungRead(() -> {});
    }

    @Test
    @ExpectedToFail("K238: a hung read of a request may hold a lock or a pool's thread, so its worker counts as down")
    void threeWorkersAcceptWritesWhileTheVerificationOfOneFileHangs() {
        checkWritesDuringAHungRead(this::startVerification);
    }

    private void startVerification() {
        SimulatedNode receiver = scripted.cluster.getNode("coordinator-0");
        scripted.client.startTask(() -> Tasks.tryAction(
                "Verifying",
                () -> scripted.client.callNode(receiver, api -> api.verifyVersion(scripted.dataset.getName(), null))));
    }

    /** Runs {@code startRead} once reads of the first chunk hang on one worker. The scrubber reads it within a minute. */
    private void checkWritesDuringAHungRead(Runnable startRead) {
        scripted = new ScriptedCluster(nodeFactory, ScriptedCluster.createShape(3, 1));
        scripted.runScenario(() -> {
            importChunk();
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            awaitReplicaStatus(false);
            isFailingFile = scripted.findFirstChunk().name()::equals;
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            startRead.run();
            awaitReplicaStatus(true);

            scripted.convergence.runWithDeadline("writes", () -> {
                scripted.importer.uploadFiles(1000, false);
                scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            });

            failingMethods.clear();
            scripted.convergence.awaitStorage();
        });
    }

    private void awaitReplicaStatus(boolean expectsUnderReplication) {
        scripted.convergence.waitUntilResolved("replica-status", () -> {
            int count = scripted.client
                    .callWithRetries("status", ClusterApi::getClusterStatus)
                    .underReplicatedBlobCount();
            return (count > 0) == expectsUnderReplication ? null : count + " files lack a replica";
        });
    }

    /** One call hangs during the repair of a corrupt replica. The probe's files, which have one byte, are not affected. */
    @ParameterizedTest
    @ValueSource(strings = {"appendBytes", "syncContents", "renameFile", "close", "deleteFile"})
    void replacesAReplicaIfOneWriteOfItsRepairHangs(String methodName) {
        scripted.runScenario(() -> {
            SimulatedDisk disk = importChunk().getMachine().getDisk();
            multiByteFileNames.clear();
            isFailingFile = multiByteFileNames::contains;
            hangsInsteadOfFailing = true;
            failingMethods.add(methodName);
            disk.getFiles().get(scripted.findFirstChunk().name()).invertByte(0);
            scripted.client.sleep(Duration.ofMinutes(10));
            checkReplicaIsReplaced();
            scripted.convergence.awaitNodes();
        });
    }

    /** A read of a chunk that version 1 lacks hangs on the worker with the last reachable replica of the first chunk. */
    @ParameterizedTest(name = "a verification, not the scrubber, reads it: {0}")
    @ValueSource(booleans = {false, true})
    void workerWithOneHungFileScansItsOtherChunks(boolean isVerified) {
        scripted.runScenario(() -> {
            SimulatedNode holder = importChunk();
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            String hungName = importNextChunk();
            if (isVerified) {
                scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            }
            isFailingFile = hungName::equals;
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            if (isVerified) {
                startVerification();
                scripted.convergence.waitUntilResolved(
                        "worker-is-down",
                        () -> scripted.client.callWithRetries("nodes", ClusterApi::getClusterStatus).nodes().stream()
                                        .anyMatch(node -> node.name().equals(failedWorker) && node.alive())
                                ? failedWorker + " is alive"
                                : null);
            } else {
                scripted.convergence.waitUntilResolved(
                        "replica-is-replaced",
                        () -> scripted.cluster
                                        .getCommittedCatalog()
                                        .requireBlob(hungName)
                                        .replicas()
                                        .contains(failedWorker)
                                ? hungName + " is listed on " + failedWorker
                                : null);
            }
            scripted.listHolders(scripted.findFirstChunk()).stream()
                    .filter(node -> !node.equals(holder))
                    .forEach(node -> node.getMachine().killProcess());

            assertThat(scripted.queries.sendQuery(
                            scripted.cluster.getNode("coordinator-0"),
                            scripted.queries.createFullRadiusQuery().withVersion(1L),
                            true,
                            1))
                    .isEmpty();
            failingMethods.clear();
        });
    }

    @Test
    void replacesAReplicaIfAListingOfItsDirectoryHangs() {
        scripted.runScenario(() -> {
            importChunk();
            hangsInsteadOfFailing = true;
            failingMethods.add("listFiles");
            // A change of the catalog starts a listing.
            scripted.client.runWithRetries("retention", api -> api.setRetention(scripted.dataset.getName(), 1, "key"));
            checkReplicaIsReplaced();
            scripted.convergence.awaitNodes();
        });
    }

    @Test
    void knnScansOfOneHungChunkLeaveMemoryForOtherScans() {
        checkScanSucceedsAfterHungScans(QueryRequest.createKnn(new float[2], 1));
    }

    @Test
    void radiusScansOfOneHungChunkLeaveMemoryForOtherScans() {
        checkScanSucceedsAfterHungScans(QueryRequest.createRadius(new float[2], 0.1));
    }

    /** The first chunk precedes the corrupt one in a pass, and reads of a build block all background threads. */
    @Test
    void scrubberContinuesAfterAFileThatHangs() {
        scripted.runScenario(() -> {
            SimulatedNode holder = importChunk();
            String hungName = scripted.findFirstChunk().name();
            String corruptName = importNextChunk();
            isFailingFile = hungName::equals;
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            exhaustedPools.add(WorkClass.BACKGROUND);
            holder.getMachine().getDisk().getFiles().get(corruptName).invertByte(0);

            scripted.convergence.waitUntilResolved(
                    "file-is-repaired",
                    () -> scripted.cluster.hasIntactFile(failedWorker, corruptName)
                            ? null
                            : corruptName + " is corrupt");
            failingMethods.clear();
            exhaustedPools.clear();
        });
    }

    /** The drain makes another worker read the chunk from the hung disk, before its worker counts as down. */
    @ParameterizedTest(name = "source is removed: {0}")
    @ValueSource(booleans = {false, true})
    void copyFromADiskThatHangsContinuesAtAnotherSource(boolean isRemoved) {
        scripted.runScenario(() -> {
            importChunk();
            String drainedWorker = scripted.findFirstChunk().replicas().getLast();
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            scripted.client.runWithRetries("drain", api -> api.setDraining(drainedWorker, true, null));
            if (isRemoved) {
                while (scripted.client.callWithRetries("nodes", ClusterApi::getClusterStatus).nodes().stream()
                        .anyMatch(node -> node.name().equals(failedWorker) && node.alive())) {
                    scripted.client.sleep(Duration.ofSeconds(1));
                }
                scripted.client.runWithRetries("remove", api -> api.removeNode(failedWorker, "remove"));
            }
            scripted.client.sleep(Duration.ofMinutes(5));

            Blob chunk = scripted.findFirstChunk();
            assertThat(chunk.replicas())
                    .hasSize(3)
                    .doesNotContain(failedWorker, drainedWorker)
                    .allMatch(replica -> scripted.cluster.hasIntactFile(replica, chunk.name()));
        });
    }

    @Test
    void buildSoonReportsThatItWaitsForTheLastReplicaOnADiskThatHangs() {
        scripted.runScenario(() -> {
            SimulatedNode holder = importChunk();
            Blob chunk = scripted.findFirstChunk();
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            scripted.listHolders(chunk).stream()
                    .filter(node -> !node.equals(holder))
                    .forEach(node -> node.getMachine()
                            .getDisk()
                            .getFiles()
                            .get(chunk.name())
                            .invertByte(0));
            scripted.client.sleep(Duration.ofSeconds(45));

            long buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.client.sleep(Duration.ofSeconds(20));

            assertThat(scripted.builds.getStatus(buildId).waitingReason()).isNotNull();
            failingMethods.clear();
            scripted.builds.awaitBuild(buildId);
        });
    }

    /** The restart clears the resident manifest, and the local copy of its file is unreadable. */
    @ParameterizedTest
    @ValueSource(strings = {"worker-0", "coordinator-0"})
    void nodeWhoseReadsHangLoadsTheManifestFromAnotherNode(String nodeName) {
        scripted.runScenario(() -> {
            importChunk();
            failedWorker = nodeName;
            SimulatedNode node = scripted.cluster.getNode(nodeName);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            checkQueryIsAnswered(node);
            node.getMachine().killProcess();
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            scripted.cluster.startNode(node);
            checkQueryIsAnswered(node);
        });
    }

    @Test
    void workerWhoseFsyncHangsLoadsTheManifestOfANewVersion() {
        scripted.runScenario(() -> {
            SimulatedNode worker = importChunk();
            hangsInsteadOfFailing = true;
            failingMethods.add("syncContents");
            scripted.client.sleep(Duration.ofSeconds(45));
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            checkQueryIsAnswered(worker);
        });
    }

    /** The node has to decode the manifest of a new version, and to merge an answer that exceeds an interactive reply. */
    @ParameterizedTest
    @ValueSource(strings = {"QUERY", "EXPENSIVE_QUERY"})
    void workerWhoseSearchThreadsAreBlockedAnswersAQuery(WorkClass workClass) {
        scripted.runScenario(() -> {
            SimulatedNode worker = importChunk();
            scripted.importer.uploadFiles(100_000, false);
            exhaustedPools.add(workClass);
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            checkQueryIsAnswered(worker);
            exhaustedPools.clear();
        });
    }

    @Test
    void workerWhoseFsyncHangsForwardsAnUpload() {
        scripted.runUnchecked(() -> {
            SimulatedNode worker = importChunk();
            hangsInsteadOfFailing = true;
            failingMethods.add("syncContents");
            scripted.client.sleep(Duration.ofSeconds(45));
            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("other", new ImportRequest(1, 0), "key"))
                    .id();

            scripted.client.callNode(worker, api -> {
                api.uploadChunk(importId, 0, null, new byte[Float.BYTES]);
                return true;
            });

            assertThat(scripted.cluster
                            .getCommittedCatalog()
                            .requireImport(importId)
                            .chunks())
                    .hasSize(1);
        });
    }

    @Test
    void workerWhoseDiskThreadsAreBlockedForwardsRowsAndLabels() {
        scripted.runUnchecked(() -> {
            SimulatedNode worker = importChunk();
            exhaustedPools.add(WorkClass.DISK);
            scripted.client.sleep(Duration.ofSeconds(45));
            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("other", new ImportRequest(1, 0), "key"))
                    .id();

            scripted.client.callNode(worker, api -> {
                api.uploadChunk(importId, 0, null, new byte[Float.BYTES]);
                api.uploadLabels(importId, 0, List.of("label"));
                return true;
            });

            assertThat(scripted.cluster
                            .getCommittedCatalog()
                            .requireImport(importId)
                            .chunks())
                    .hasSize(1);
        });
    }

    @Test
    void deletesTemporaryFilesOnceTheDiskIsWritableAgain() {
        scripted.runScenario(() -> {
            SimulatedDisk disk = importChunk().getMachine().getDisk();
            failingMethods.add("deleteFile");
            scripted.convergence.waitUntilResolved(
                    "deletion-fails",
                    () -> disk.getFiles().keySet().stream()
                                            .filter(name -> name.startsWith("tmp-"))
                                            .count()
                                    > 1
                            ? null
                            : "no file remains");
            failingMethods.clear();
            scripted.convergence.awaitStorage();
        });
    }

    /** Only version 2 contains the hung chunk, and only one worker remains. */
    private void checkScanSucceedsAfterHungScans(QueryRequest query) {
        scripted.runUnchecked(() -> {
            SimulatedNode holder = importChunk();
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            scripted.importer.uploadDistinctRows(100_000);
            Blob largestChunk = scripted.cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(blob ->
                            blob.name().contains("-chunk-") && blob.replicas().contains(failedWorker))
                    .max(Comparator.comparingLong(Blob::size))
                    .orElseThrow();
            scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            scripted.cluster
                    .listNodes(node -> node.isWorker() && !node.equals(holder))
                    .forEach(node -> node.getMachine().killProcess());
            isFailingFile = largestChunk.name()::equals;
            hangsInsteadOfFailing = true;
            failingMethods.add("readFully");
            for (int scanIndex = 0; scanIndex < 40; scanIndex++) {
                var _ = scripted.client.startTask(() -> scripted.queries.sendQuery(holder, query, true, 2));
                scripted.client.sleep(Duration.ofSeconds(1));
            }

            assertThat(scripted.queries.sendQuery(holder, query.withVersion(1L), true, 0))
                    .isEmpty();
        });
    }

    private void checkQueryIsAnswered(SimulatedNode receiver) {
        scripted.client.sleep(Duration.ofMinutes(2));
        assertThat(scripted.queries.sendQuery(receiver, scripted.queries.createFullRadiusQuery(), false, 1))
                .isEmpty();
        failingMethods.clear();
    }

    private void checkDamagedReplicaIsReplaced(List<String> methods) {
        scripted.runScenario(() -> {
            SimulatedNode holder = importChunk();
            failingMethods.addAll(methods);
            holder.getMachine()
                    .getDisk()
                    .getFiles()
                    .get(scripted.findFirstChunk().name())
                    .invertByte(0);
            checkReplicaIsReplaced();
        });
    }

    /** Returns the holder of the chunk whose disk will fail. */
    private SimulatedNode importChunk() {
        scripted.importer.uploadFiles(1000, false);
        scripted.convergence.awaitStorage();
        SimulatedNode holder = scripted.listHolders(scripted.findFirstChunk()).getFirst();
        failedWorker = holder.getName();
        return holder;
    }

    /** Imports rows until {@code failedWorker} stores a new chunk, and returns its file name. */
    private String importNextChunk() {
        Set<String> oldNames = scripted.cluster.getCommittedCatalog().blobs().keySet();
        List<String> newNames;
        do {
            scripted.importer.uploadFiles(1000, false);
            scripted.convergence.awaitStorage();
            newNames = scripted.cluster.getCommittedCatalog().blobs().keySet().stream()
                    .filter(name -> !oldNames.contains(name) && scripted.cluster.hasIntactFile(failedWorker, name))
                    .toList();
        } while (newNames.isEmpty());
        return newNames.getFirst();
    }

    private void checkReplicaIsReplaced() {
        scripted.client.sleep(Duration.ofMinutes(5));
        Blob chunk = scripted.findFirstChunk();
        assertThat(chunk.replicas()).hasSize(3).doesNotContain(failedWorker);

        failingMethods.clear();
        scripted.convergence.awaitStorage();
    }

    /** The simulation has no thread pools, so this models those whose threads are all blocked in reads. */
    private Scheduler injectPoolExhaustion(String nodeName, Scheduler scheduler) {
        return (Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, (proxy, method, arguments) -> {
                    while (nodeName.equals(failedWorker)
                            && method.getName().equals("runWork")
                            && exhaustedPools.contains((WorkClass) arguments[0])) {
                        scheduler.startTimer(Duration.ofSeconds(1)).join();
                    }
                    try {
                        return method.isDefault()
                                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                                : method.invoke(scheduler, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
    }

    private <T> T injectFailures(String nodeName, String fileName, Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getName().equals("appendBytes") && ((ByteBuffer) arguments[0]).remaining() > 1) {
                        multiByteFileNames.add(fileName);
                    }
                    while (nodeName.equals(failedWorker)
                            && isFailingFile.test(
                                    arguments != null && arguments[0] instanceof String name ? name : fileName)
                            && failingMethods.contains(method.getName())) {
                        if (!hangsInsteadOfFailing) {
                            throw new IOException("Input/output error");
                        }
                        scripted.cluster
                                .getNode(nodeName)
                                .getMachine()
                                .getProcess()
                                .startTimer(Duration.ofSeconds(1))
                                .join();
                    }
                    try {
                        Object result = method.invoke(target, arguments);
                        if (method.getReturnType() == ByteSource.class) {
                            return injectFailures(
                                    nodeName,
                                    method.getName().equals("mapContents") ? fileName : (String) arguments[0],
                                    ByteSource.class,
                                    (ByteSource) result);
                        }
                        return method.getReturnType() == Disk.WritableFile.class
                                ? injectFailures(
                                        nodeName, (String) arguments[0], Disk.WritableFile.class, (Disk.WritableFile)
                                                result)
                                : result;
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                }));
    }
}
