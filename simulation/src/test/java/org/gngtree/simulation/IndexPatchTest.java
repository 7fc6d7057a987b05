package org.gngtree.simulation;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.build.publish.CodebookFile;
import org.gngtree.cluster.build.publish.CodebookStore;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Inheritance;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.KeptCodebooks;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nightly builds whose replicas assemble their index files from the previous version's. The file monitor compares all copies of each file. */
class IndexPatchTest {
    private static final int ROW_COUNT = 24_000;

    private ScriptedCluster scripted = createCluster(6);
    private SimulatedCluster cluster = scripted.cluster;

    @Test
    void replicasReceiveOnlyWhatTheyLackNightAfterNight() {
        AtomicLong copiedBytes = new AtomicLong();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (method.equals("blob.read") || (method.contains("codebook") && !source.equals(target))) {
                    copiedBytes.addAndGet(size);
                }
            }
        });
        runWithVersion(() -> {
            List<Long> nightlyBytes = new ArrayList<>();
            for (int night = 0; night < 3; night++) {
                copiedBytes.set(0);
                int fileCount = Math.ceilDiv(listBlobs(BlobKind.INDEX).size(), Inheritance.SHARDS_PER_FILE);
                buildVersion(ExecutionPlan.Codebooks.KEEP);
                nightlyBytes.add(copiedBytes.get());
                assertThat(listBlobs(BlobKind.CODEBOOKS)).hasSize(fileCount);
            }

            copiedBytes.set(0);
            buildVersion(ExecutionPlan.Codebooks.TRAIN);
            // These files are so small that their codebooks and nodes are a third of them.
            assertThat(nightlyBytes).allMatch(bytes -> bytes < copiedBytes.get() - sumIndexBytes() / 3);
            assertThat(listBlobs(BlobKind.CODEBOOKS)).isEmpty();
            checkVersion();
        });
    }

    /** The damage is unknown to the holders, and affects the builder's base or those of its replicas. */
    @ParameterizedTest
    @CsvSource({"lost, 1", "codes, 1", "footer, 1", "different, 1", "lost, 0", "footer, 0", "different, 0"})
    void unusableBaseIsReplacedByACopy(String damage, int replicaIndex) {
        runWithVersion(() -> {
            List<Blob> bases = listBlobs(BlobKind.INDEX);
            for (Blob base : bases) {
                SimulatedDisk disk = cluster.getNode(base.replicas().get(replicaIndex))
                        .getMachine()
                        .getDisk();
                SimulatedFile file = disk.getFiles().get(base.name());
                switch (damage) {
                    case "lost" -> disk.destroyFile(base.name());
                    case "codes" ->
                        IntStream.range(0, 64).forEach(index -> file.invertByte(file.getSize() / 2 + index));
                    case "footer" -> file.invertByte(file.getSize() - 1);
                    default ->
                        file.replaceContents(readFile(cluster, bases.get((bases.indexOf(base) + 1) % bases.size())));
                }
            }

            buildNight();

            assertThat(listBlobs(BlobKind.INDEX))
                    .allMatch(index ->
                            index.replicas().stream().allMatch(worker -> cluster.hasIntactFile(worker, index.name())));
            checkVersion();
        });
    }

    /** The receiver of the first such message loses power, and starts again. */
    @ParameterizedTest
    @CsvSource({
        "build.store-codebooks, false",
        "build.codebook-entry, false",
        "build.codebook-entry, true",
        "build.codebooks, false",
        "build.codebooks, true",
        "blob.fetch, false",
        "build.shard, false",
        "blob.assemble, false",
        "blob.assemble, true",
        "build.shard, true",
        "version.load, true"
    })
    void buildSurvivesACrashInEachStep(String crashMethod, boolean crashesOnReply) {
        runWithVersion(() -> {
            scripted.importer.uploadCorrelatedRows(ROW_COUNT / 200);
            CompletableFuture<SimulatedNode> victim = new CompletableFuture<>();
            observeMessages((target, method, isReply) -> {
                if (method.equals(crashMethod) && isReply == crashesOnReply) {
                    victim.complete(target);
                }
            });
            CompletableFuture<Void> crash = scripted.client.startTask(() -> {
                SimulatedNode node = victim.join();
                node.getMachine().cutPower();
                scripted.client.sleep(Duration.ofSeconds(5));
                cluster.startNode(node);
            });

            buildVersion(ExecutionPlan.Codebooks.KEEP);

            crash.join();
            checkVersion();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void buildSurvivesDamagedReplicasOfItsCodebookFiles(int replicaCount) {
        runWithVersion(() -> {
            damageNextCodebookFiles(replicaCount);

            buildNight();

            checkVersion();
        });
    }

    /** The version that trained the codebooks has been deleted by then. */
    @ParameterizedTest
    @EnumSource(names = {"INDEX", "MANIFEST", "CODEBOOKS"})
    void lostIndexIsRebuiltWithItsKeptCodebooks(BlobKind alsoLostKind) {
        runWithVersion(() -> {
            Set<Long> firstHashes = listCodebookHashes(listBlobs(BlobKind.INDEX));
            buildNight();
            buildNight();
            scripted.convergence.awaitStorage();
            Blob index = listBlobs(BlobKind.INDEX).stream()
                    .filter(blob -> firstHashes.containsAll(listCodebookHashes(List.of(blob))))
                    .findFirst()
                    .orElseThrow();

            destroyFile(listBlobs(alsoLostKind).getLast());
            if (alsoLostKind == BlobKind.CODEBOOKS) {
                scripted.convergence.awaitStorage();
            }
            destroyFile(index);
            restartNodes();

            checkVersion();
        });
    }

    /** The second rebuild reads the entry that the replacement of the other codebook file has stored. */
    @Test
    void replacementOfACodebookFileKeepsTheEntryOfALostIndex() {
        scripted = createCluster(12);
        cluster = scripted.cluster;
        runWithVersion(() -> {
            Set<Long> firstHashes = listCodebookHashes(listBlobs(BlobKind.INDEX));
            buildNight();
            scripted.convergence.awaitStorage();
            assertThat(listBlobs(BlobKind.CODEBOOKS)).hasSizeGreaterThan(1);
            Blob lostFile = listBlobs(BlobKind.CODEBOOKS).getLast();
            Blob index = listBlobs(BlobKind.INDEX).stream()
                    .filter(blob -> firstHashes.containsAll(listCodebookHashes(List.of(blob))))
                    .findFirst()
                    .orElseThrow();
            assertThat(CodebookStore.findForRepair(cluster.getCommittedCatalog(), index.name(), null))
                    .isNotNull()
                    .matches(parent -> !parent.codebooks().file().name().equals(lostFile.name()));
            destroyFile(lostFile);
            destroyFile(index);
            restartNodes();
            scripted.convergence.awaitStorage();

            destroyFile(index);
            restartNodes();

            checkVersion();
        });
    }

    @Test
    void indexIsRebuiltWithTheCodebooksOfThePreviousVersion() {
        // The history's checks know no build that the leader submits.
        scripted.runUnchecked(() -> {
            importInitialRows();
            buildVersion(ExecutionPlan.Codebooks.KEEP);
            destroyIndexesWithTheirCodebooks();

            scripted.convergence.awaitStorage();

            assertThat(scripted.client
                            .callWithRetries("verify", api -> api.verifyVersion(scripted.dataset.getName(), 2L))
                            .valid())
                    .isTrue();
        });
    }

    @Test
    @ExpectedToFail(
            "K360: a codebook that no other retained version has exists only in the index file and the codebook file")
    void indexIsRebuiltAfterItsCodebooksAreLostWithIt() {
        runWithVersion(() -> {
            destroyIndexesWithTheirCodebooks();

            checkVersion();
        });
    }

    @Test
    void restoredVersionAnswersAfterOneLaterBuild() {
        checkQueryAfterRestore(1);
    }

    @Test
    void restoredVersionAnswersAfterTwoLaterBuilds() {
        // The restored version stays retained, and cannot be rebuilt.
        cluster.getTrace().expectLoggedError("differs from the original");
        checkQueryAfterRestore(2);
    }

    @Test
    void verificationListsLostCodebookFiles() {
        runWithVersion(() -> {
            buildNight();
            scripted.convergence.awaitStorage();
            Blob codebooks = listBlobs(BlobKind.CODEBOOKS).getFirst();
            destroyFile(codebooks);

            VerifyReport report = scripted.client.callNode(
                    cluster.getNode("coordinator-0"), api -> api.verifyVersion(scripted.dataset.getName(), null));

            assertThat(report.valid()).isTrue();
            assertThat(report.damagedReplicas()).isNotEmpty().allMatch(replica -> replica.startsWith(codebooks.name()));
        });
    }

    @Test
    void nextBuildReplacesAVersionWhoseCodebooksAreLost() {
        runWithVersion(() -> {
            destroyIndexesWithTheirCodebooks();

            buildNight();

            checkVersion();
        });
    }

    @Test
    void onlyTheCodebooksOfARemovedRowAreDropped() {
        runWithVersion(() -> {
            // A codebook is trained on a sample of its rows, which may lack any one of them.
            Map<Long, ImportedFile> filesByRowId = new TreeMap<>();
            for (long id = ROW_COUNT / 70 + ROW_COUNT; filesByRowId.size() < 16; id++) {
                scripted.importer.uploadCorrelatedRows(1);
                filesByRowId.put(id, scripted.dataset.getInput().getFiles().getLast());
            }
            scripted.importer.uploadCorrelatedRows(ROW_COUNT / 200);
            buildVersion(ExecutionPlan.Codebooks.TRAIN);
            long rowId = filesByRowId.keySet().stream()
                    .filter(candidate -> listStoredCodebooks(cluster).stream()
                            .anyMatch(codebook -> !codebook.isTrainedOnlyOn(id -> id != candidate)))
                    .findFirst()
                    .orElseThrow();
            ImportedFile file = filesByRowId.get(rowId);
            Map<Boolean, Set<Long>> hashesByExposure = listStoredCodebooks(cluster).stream()
                    .collect(partitioningBy(
                            codebook -> !codebook.isTrainedOnlyOn(id -> id != rowId),
                            mapping(Codebook::getHash, toSet())));
            assertThat(hashesByExposure.get(true)).hasSize(1);
            scripted.importer.removeFile(file);

            buildVersion(ExecutionPlan.Codebooks.KEEP);

            assertThat(listStoredCodebooks(cluster))
                    .map(Codebook::getHash)
                    .doesNotContainAnyElementsOf(hashesByExposure.get(true));
            assertThat(listCodebookHashes(listBlobs(BlobKind.INDEX)))
                    .containsAnyElementsOf(hashesByExposure.get(false));
            checkVersion();
        });
    }

    /** The deleted rows have trained codebooks that a later version has kept, so their ids must be inherited too. */
    @Test
    void noCodebookOfADeletedRowSurvives() {
        DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.deletePersons("p3");
            Predicate<Codebook> isClean =
                    codebook -> codebook.isTrainedOnlyOn(id -> !scenario.model.isDeleted(id, scenario.revision));
            assertThat(listStoredCodebooks(scenario.cluster)).anyMatch(isClean.negate());

            scenario.buildVersion();

            assertThat(listStoredCodebooks(scenario.cluster)).isNotEmpty().allMatch(isClean);
            scenario.awaitErasure();
        });
    }

    private void runWithVersion(Runnable checks) {
        scripted.runScenario(() -> {
            importInitialRows();
            new DatasetClient(cluster, scripted.dataset).setRetention(1);
            buildVersion(ExecutionPlan.Codebooks.KEEP);
            checks.run();
        });
    }

    private void importInitialRows() {
        scripted.importer.uploadCorrelatedRows(ROW_COUNT / 70);
        scripted.importer.uploadCorrelatedRows(ROW_COUNT);
    }

    /** Restores a catalog whose latest version has kept codebooks, with the default retention. */
    private void checkQueryAfterRestore(int laterBuildCount) {
        scripted.runUnchecked(() -> {
            importInitialRows();
            buildVersion(ExecutionPlan.Codebooks.KEEP);
            buildNight();
            scripted.client.callWithRetries("backup", ClusterApi::createBackup);
            Runnable restoreLog = cluster.backUpLog();
            IntStream.range(0, laterBuildCount).forEach(_ -> buildNight());
            scripted.client.sleep(Duration.ofMinutes(3));

            // A power loss of the workers would undo their deletions, which are not fsynced.
            List<SimulatedNode> coordinators = cluster.listNodes(node -> !node.isWorker());
            coordinators.forEach(node -> node.getMachine().cutPower());
            restoreLog.run();
            cluster.getLogGroup().forceRecovery();
            coordinators.forEach(cluster::startNode);
            scripted.adoptCluster();

            QueryRequest query = scripted.queries.createFullQueries().getFirst();
            scripted.convergence.runWithDeadline(
                    "query",
                    () -> assertThat(scripted.client
                                    .callWithRetries("query", api -> api.runQuery(scripted.dataset.getName(), query))
                                    .ids())
                            .hasSize(ROW_COUNT / 70 + ROW_COUNT + ROW_COUNT / 200));
        });
    }

    private void destroyIndexesWithTheirCodebooks() {
        buildNight();
        scripted.convergence.awaitStorage();
        listBlobs(BlobKind.INDEX).forEach(this::destroyFile);
        listBlobs(BlobKind.CODEBOOKS).forEach(this::destroyFile);
        restartNodes();
    }

    private void restartNodes() {
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        cluster.getNodes().forEach(cluster::startNode);
    }

    private void buildNight() {
        scripted.importer.uploadCorrelatedRows(ROW_COUNT / 200);
        buildVersion(ExecutionPlan.Codebooks.KEEP);
    }

    private long submitBuild(ExecutionPlan.Codebooks codebooks) {
        return scripted.builds.submitBuild(
                scripted.dataset, new BuildRequest(1L, null, 512, new ExecutionPlan(null, null, codebooks)));
    }

    private void buildVersion(ExecutionPlan.Codebooks codebooks) {
        assertThat(scripted.builds.awaitBuild(submitBuild(codebooks)).state()).isEqualTo(BuildState.COMMITTED);
    }

    /** Damages the first {@code replicaCount} replicas of each codebook file of the next build, before its shards start. */
    private void damageNextCodebookFiles(int replicaCount) {
        AtomicBoolean isPending = new AtomicBoolean(true);
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof ShardLayout.SaveShardLayout save && isPending.getAndSet(false)) {
                    assertThat(save.codebooks()).isNotEmpty();
                    save.codebooks()
                            .forEach(blob -> blob.replicas()
                                    .subList(0, replicaCount)
                                    .forEach(worker -> cluster.getNode(worker)
                                            .getMachine()
                                            .getDisk()
                                            .getFiles()
                                            .get(blob.name())
                                            .invertByte(9)));
                }
            }
        });
    }

    /** Storage converges once every listed file has three intact replicas, and all others are deleted. */
    private void checkVersion() {
        scripted.convergence.awaitStorage();
        assertThat(scripted.client
                        .callWithRetries("verify", api -> api.verifyVersion(scripted.dataset.getName(), null))
                        .valid())
                .isTrue();
    }

    private List<Blob> listBlobs(BlobKind kind) {
        return cluster.getCommittedCatalog().blobs().values().stream()
                .filter(blob -> kind.matchesName(blob.name()))
                .toList();
    }

    private long sumIndexBytes() {
        return listBlobs(BlobKind.INDEX).stream().mapToLong(Blob::size).sum();
    }

    private Set<Long> listCodebookHashes(List<Blob> indexes) {
        return indexes.stream()
                .flatMap(index -> readCodebooks(cluster, index).stream())
                .map(Codebook::getHash)
                .collect(toSet());
    }

    /** Returns the codebooks in all index files and codebook files that the catalog lists. */
    private static List<Codebook> listStoredCodebooks(SimulatedCluster cluster) {
        List<Codebook> codebooks = new ArrayList<>();
        for (Blob blob : cluster.getCommittedCatalog().blobs().values()) {
            if (BlobKind.INDEX.matchesName(blob.name())) {
                codebooks.addAll(readCodebooks(cluster, blob));
            } else if (BlobKind.CODEBOOKS.matchesName(blob.name())) {
                CodebookFile.fromBytes(readFile(cluster, blob))
                        .entries()
                        .forEach(entry ->
                                codebooks.addAll(KeptCodebooks.fromBytes(entry).candidates()));
            }
        }
        return codebooks;
    }

    private static List<Codebook> readCodebooks(SimulatedCluster cluster, Blob index) {
        try {
            return KeptCodebooks.readFrom(new ArrayByteSource(readFile(cluster, index)), index.name())
                    .candidates();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static byte[] readFile(SimulatedCluster cluster, Blob blob) {
        return cluster.getNode(blob.replicas().getLast())
                .getMachine()
                .getDisk()
                .getFiles()
                .get(blob.name())
                .getContents();
    }

    private void destroyFile(Blob blob) {
        cluster.getNodes().forEach(node -> node.getMachine().getDisk().destroyFile(blob.name()));
    }

    private void observeMessages(MessageObserver observer) {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                observer.observeMessage(target, method, reply);
            }
        });
    }

    private static ScriptedCluster createCluster(int workerCount) {
        ClusterSettings settings = ClusterSettings.createDefault(
                        List.of("coordinator-0", "coordinator-1", "coordinator-2"), workerCount, 1L << 30)
                .withMaintenance(Duration.ofSeconds(60), Duration.ofSeconds(60))
                .withTrainingVariant(TrainingVariant.STABLE_MINIATURE);
        ClusterShape shape =
                new ClusterShape(3, workerCount, 3, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
        return new ScriptedCluster(NodeFactory.PRODUCTION, shape, 32);
    }

    @FunctionalInterface
    private interface MessageObserver {
        void observeMessage(SimulatedNode target, String method, boolean isReply);
    }
}
