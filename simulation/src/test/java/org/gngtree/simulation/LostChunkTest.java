package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Destroys every replica of an input chunk, and then runs each operation that deletes other copies of its rows. The rows
 * have survived if the chunk returns with its original bytes and a build commits with the oracle's digest.
 */
class LostChunkTest {
    /** Exceeds the deletion delay, and ends before the first scrub. */
    private static final Duration COLLECTION_DURATION = Duration.ofMinutes(3);

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void drainKeepsTheRowsIfTheDamagedHoldersRestart() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Blob chunk = scripted.findFirstChunk();
            SimulatedNode builder = getBuilder(findShardOfFirstChunk());
            Runnable removeDelay =
                    cluster.getNetwork().delayCalls(_ -> true, "repair.restore", COLLECTION_DURATION.plusMinutes(1));
            corruptReplicas(chunk);
            CompletableFuture<Void> verification = detectLoss();

            startDrain(builder);
            scripted.listHolders(chunk).forEach(this::restartNode);
            scripted.client.sleep(COLLECTION_DURATION);
            assertThat(cluster.listNodes(node -> node.getMachine().getDisk().hasIntactFile(chunk.name())))
                    .isEmpty();

            removeDelay.run();
            verification.join();

            scripted.convergence.awaitDrain(builder.getName());
            scripted.client.sleep(COLLECTION_DURATION);

            assertInputIsRestored();
        });
    }

    @Test
    void drainedWorkerCanBeErasedAlthoughTheDamageWasUnknown() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode builder = getBuilder(findShardOfFirstChunk());
            corruptReplicas(scripted.findFirstChunk());

            drainAndEraseWorker(builder);

            assertInputIsRestored();
        });
    }

    @Test
    void restoredChunkSurvivesADrainAndARestartDirectlyAfterVerification() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Blob chunk = scripted.findFirstChunk();
            SimulatedNode builder = getBuilder(findShardOfFirstChunk());
            corruptReplicas(chunk);
            assertThat(verifyVersion().valid()).isFalse();
            startDrain(builder);
            scripted.listHolders(chunk).forEach(this::restartNode);

            scripted.convergence.awaitDrain(builder.getName());
            scripted.client.sleep(COLLECTION_DURATION);

            assertInputIsRestored();
        });
    }

    @Test
    void drainingBuilderAnswersUntilTheChunkIsRestored() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode builder = getBuilder(findShardOfFirstChunk());
            Runnable removeDelay = cluster.getNetwork().delayCalls(_ -> true, "repair.restore", Duration.ofSeconds(30));
            corruptReplicas(scripted.findFirstChunk());
            CompletableFuture<Void> verification = detectLoss();

            startDrain(builder);
            for (int second = 0; second < 60; second++) {
                scripted.client.sleep(Duration.ofSeconds(1));
                scenario.requireAnswer(cluster.getNode("coordinator-0"), scripted.queries.createFullRadiusQuery());
            }

            removeDelay.run();
            verification.join();
            scripted.convergence.awaitDrain(builder.getName());
            assertInputIsRestored();
        });
    }

    /** The damage is unknown until the drain has the input checked. No query is sent before, because it might find it. */
    @ParameterizedTest(name = "the builder restarts: {0}")
    @ValueSource(booleans = {false, true})
    void drainingBuilderAnswersAlthoughTheDamageWasUnknown(boolean isRestarted) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            int shardIndex = findShardOfFirstChunk();
            SimulatedNode builder = getBuilder(shardIndex);
            Runnable removeDelay = cluster.getNetwork().delayCalls(_ -> true, "repair.restore", Duration.ofSeconds(30));
            corruptReplicas(scripted.findFirstChunk());
            startDrain(builder);
            if (isRestarted) {
                builder.getMachine().killProcess();
                scripted.client.sleep(Duration.ofSeconds(10));
                cluster.startNode(builder);
                // The loss may be known already, and only the builder has the rows. Its process takes up to 1 s to
                // start.
                while (builder.findApi() == null) {
                    scripted.client.sleep(Duration.ofMillis(1));
                }
            }
            scripted.convergence.waitUntilResolved(
                    "loss-is-detected", () -> getClusterStatus().unavailableBlobCount() == 0 ? "it is unknown" : null);

            scenario.requireAnswer(cluster.getNode("coordinator-0"), scripted.queries.createFullRadiusQuery());
            removeDelay.run();
            scripted.convergence.awaitDrain(builder.getName());
            assertInputIsRestored();
        });
    }

    @ParameterizedTest(name = "the loss is known: {0}")
    @ValueSource(booleans = {false, true})
    void removedBuilderReturnsItsRows(boolean isLossKnown) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode builder = getBuilder(findShardOfFirstChunk());
            scenario.destroyFile(scripted.findFirstChunk().name());
            removeWorker(builder);
            if (isLossKnown) {
                assertThat(verifyVersion().valid()).isFalse();
            }

            scripted.readmitNode(builder);
            scripted.client.sleep(COLLECTION_DURATION);

            assertInputIsRestored();
        });
    }

    @Test
    void retiredVersionReturnsItsRows() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            new DatasetClient(cluster, scripted.dataset).setRetention(1);
            scripted.client.sleep(Duration.ofSeconds(50));

            corruptReplicas(scripted.findFirstChunk());
            scripted.client.sleep(COLLECTION_DURATION);

            assertInputIsRestored();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"CHUNK", "LABELS"})
    void surplusCopyReplacesReplicasWithUnknownDamage(BlobKind kind) {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(RowFileScenario.ROW_COUNT, /* labelled= */ true);
            Blob blob = cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(candidate -> kind.matchesName(candidate.name()))
                    .findFirst()
                    .orElseThrow();
            SimulatedNode holder = scripted.listHolders(blob).getFirst();
            removeWorker(holder);
            scripted.client.sleep(Duration.ofSeconds(30));
            corruptReplicas(cluster.getCommittedCatalog().requireBlob(blob.name()));

            scripted.readmitNode(holder);
            scripted.client.sleep(COLLECTION_DURATION);

            assertInputIsRestored();
        });
    }

    @ParameterizedTest(name = "the worker returns: {0}")
    @ValueSource(booleans = {true, false})
    void buildWaitsForTheWorkerThatHasTheMissingRows(boolean returns) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode builder = getBuilder(findShardOfFirstChunk());
            builder.getMachine().killProcess();
            scenario.destroyFile(scripted.findFirstChunk().name());
            long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
            scripted.client.sleep(Duration.ofMinutes(8));
            assertThat(scripted.builds.listBuilds().getLast().waitingReason()).contains("while " + builder.getName());

            if (returns) {
                cluster.startNode(builder);
            } else {
                scripted.buildHistory.expectFailure();
                removeWorker(builder);
            }

            scripted.convergence.runWithDeadline(
                    "builds-finish",
                    () -> assertThat(scripted.builds.awaitBuild(buildId).state())
                            .isEqualTo(returns ? BuildState.COMMITTED : BuildState.FAILED));
        });
    }

    /** Two replicas have unknown damage when the row files become obsolete, and the third is destroyed afterwards. */
    @Test
    void rowFilesAreDeletedOnlyOnceAllReplicasAreIntact() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            List<Blob> chunks = cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(blob -> BlobKind.CHUNK.matchesName(blob.name()))
                    .toList();
            chunks.forEach(
                    chunk -> corruptReplicas(chunk.withReplicas(chunk.replicas().subList(1, 3))));
            new DatasetClient(cluster, scripted.dataset).setRetention(1);
            scripted.convergence.runWithDeadline("row-files-are-deleted", () -> {
                while (!scenario.listRowFiles().isEmpty()) {
                    scripted.client.sleep(Duration.ofMillis(100));
                }
            });
            chunks.forEach(chunk -> scripted.listHolders(chunk)
                    .getFirst()
                    .getMachine()
                    .getDisk()
                    .destroyFile(chunk.name()));

            assertThat(chunks)
                    .allMatch(chunk ->
                            chunk.replicas().stream().anyMatch(holder -> cluster.hasIntactFile(holder, chunk.name())));
            assertInputIsRestored();
        });
    }

    /** The header of each index file is damaged, and a restart has cleared the copies in memory. */
    @ParameterizedTest(name = "the row file has ids: {0}")
    @ValueSource(booleans = {false, true})
    void damagedIndexFileSuppliesTheIdsOfItsRowFile(boolean hasIds) {
        scenario.runChecks(hasIds ? ExecutionPlan.RowFiles.ON_BUILDER : ExecutionPlan.RowFiles.NONE, () -> {
            if (!hasIds) {
                scenario.buildVersionWithoutRowFileIds();
            }
            Blob index = scenario.getIndexBlob(findShardOfFirstChunk());
            scripted.listHolders(index)
                    .forEach(holder -> getFile(holder, index.name()).invertByte(0));
            scenario.destroyFile(scripted.findFirstChunk().name());
            cluster.listNodes(SimulatedNode::isWorker).forEach(this::restartNode);
            assertInputIsRestored();
        });
    }

    @Test
    void chunkIsRestoredFromARowFileWithoutAnIndexFile() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.destroyFile(scenario.getIndexBlob(findShardOfFirstChunk()).name());
            scenario.destroyFile(scripted.findFirstChunk().name());
            cluster.listNodes(SimulatedNode::isWorker).forEach(this::restartNode);
            scripted.convergence.awaitStorage();
        });
    }

    @Test
    @ExpectedToFail("K4: the rows that only three destroyed disks held are lost")
    void chunkSurvivesTheDestructionOfAllItsDisks() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            for (SimulatedNode holder : scripted.listHolders(scripted.findFirstChunk())) {
                holder.getMachine().getDisk().replaceFiles(Collections.emptySortedMap());
                restartNode(holder);
            }
            scripted.convergence.awaitStorage();
        });
    }

    /** Each replica lacks another part: its header, a byte in the middle, or its last quarter. */
    @Test
    void damagedReplicasOfALabelFileAreCombined() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(RowFileScenario.ROW_COUNT, /* labelled= */ true);
            Blob labels = findFirstLabelFile();
            List<SimulatedNode> holders = scripted.listHolders(labels);
            IntStream.range(0, 200).forEach(getFile(holders.get(0), labels.name())::invertByte);
            getFile(holders.get(1), labels.name()).invertByte((int) labels.size() / 2);
            getFile(holders.get(2), labels.name()).truncateContents((int) labels.size() * 3 / 4);
            holders.forEach(this::restartNode);
            scripted.convergence.awaitStorage();
        });
    }

    /** Full disks delay the merge until the catalog has dropped the draining holder. */
    @ParameterizedTest(name = "the drain is cancelled: {0}")
    @ValueSource(booleans = {false, true})
    void labelMergeReadsTheCopyOfADrainingHolder(boolean isCancelled) {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(RowFileScenario.ROW_COUNT, /* labelled= */ true);
            scripted.convergence.awaitStorage();
            Blob labels = findFirstLabelFile();
            List<SimulatedNode> holders = scripted.listHolders(labels);
            List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
            String drainedName = holders.getFirst().getName();
            workers.forEach(worker -> worker.getMachine().getDisk().fillSpace(0));
            IntStream.range(0, 3)
                    .forEach(index -> getFile(holders.get(index), labels.name()).invertByte(100 + index));
            startDrain(holders.getFirst());
            // The first scrub, which finds the damage, starts within 10 simulated minutes.
            scripted.client.sleep(Duration.ofMinutes(5));
            scripted.convergence.waitUntilResolved("draining-holder-is-dropped", () -> {
                Blob current = cluster.getCommittedCatalog().requireBlob(labels.name());
                return current.replicas().contains(drainedName) ? current.toString() : null;
            });
            if (isCancelled) {
                scripted.client.runWithRetries("cancel drain", api -> api.setDraining(drainedName, false, null));
            }

            workers.forEach(worker -> worker.getMachine().getDisk().freeSpace());

            scripted.convergence.awaitStorage();
        });
    }

    /** No version exists. Each replica lacks another part: its header, a block in the middle, or its last quarter. */
    @Test
    void damagedReplicasAreCombined() {
        ScriptedCluster large = new ScriptedCluster();
        large.runScenario(() -> {
            large.importer.uploadFiles(20_000, /* labelled= */ false);
            Blob chunk = large.findFirstChunk();
            List<SimulatedFile> files = large.listHolders(chunk).stream()
                    .map(holder -> getFile(holder, chunk.name()))
                    .toList();
            IntStream.range(0, 200).forEach(files.get(0)::invertByte);
            files.get(1).invertByte((int) chunk.size() / 2);
            files.get(2).truncateContents((int) chunk.size() * 3 / 4);

            large.convergence.awaitStorage();

            assertThat(large.listHolders(chunk))
                    .allMatch(holder -> holder.getMachine().getDisk().hasIntactFile(chunk.name()));
        });
    }

    /** The row file that was lost with the chunk returns after all others are gone, so the cluster must have kept their rows. */
    @Test
    void survivingRowsAreReplicatedAndMissingIdsAreReported() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Blob chunk = scripted.findFirstChunk();
            int shardIndex = findShardOfFirstChunk();
            List<Long> missingIds = listIdsOfFirstChunk(shardIndex);
            SimulatedNode builder = getBuilder(shardIndex);
            SortedMap<String, SimulatedFile> backup =
                    builder.getMachine().getDisk().copyFiles();
            scenario.destroyFile(getRowsName(shardIndex));
            scenario.destroyFile(chunk.name());

            assertThat(verifyVersion().problems())
                    .singleElement()
                    .satisfies(problem -> assertThat(parseIds(problem)).isEqualTo(missingIds));
            scripted.buildHistory.expectFailure();
            BuildStatus build = scripted.builds.awaitBuild(scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));
            assertThat(build.error()).contains(chunk.name());
            assertThat(parseIds(build.error())).isEqualTo(missingIds);

            scenario.listRowFiles().values().forEach(file -> file.truncateContents(0));
            SimulatedNode holder = scripted.listHolders(chunk).getFirst();
            drainAndEraseWorker(holder);
            QueryRequest allRows = scripted.queries.createFullRadiusQuery();
            assertThat(scripted.queries.sendQuery(builder, allRows, false, 1)).isPresent();
            scenario.requireAnswer(builder, allRows.withPage(missingIds.getLast(), RowFileScenario.ROW_COUNT));

            builder.getMachine().cutPower();
            builder.getMachine().getDisk().replaceFiles(backup);
            cluster.startNode(builder);
            assertInputIsRestored();
        });
    }

    @Test
    void drainedBuilderLeavesItsRowsInThePartialChunkUntilTheFileIsRemoved() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            int shardIndex = findShardOfFirstChunk();
            List<Long> survivingIds = listIdsOfFirstChunk(shardIndex);
            SimulatedNode builder = getBuilder(shardIndex);
            scenario.listRowFiles().keySet().stream()
                    .filter(name -> !name.equals(getRowsName(shardIndex)))
                    .forEach(scenario::destroyFile);
            corruptReplicas(scripted.findFirstChunk());

            drainAndEraseWorker(builder);

            assertThat(parseIds(verifyVersion().problems().getFirst()))
                    .hasSize(getFirstChunkRowCount() - survivingIds.size())
                    .doesNotContainAnyElementsOf(survivingIds);
            scripted.importer.uploadDistinctRows(100);
            scripted.importer.removeFile(scripted.dataset.getInput().getFiles().getFirst());
            new DatasetClient(cluster, scripted.dataset).setRetention(1);
            assertInputIsRestored();
        });
    }

    /** The catalog drops the replica of a lost chunk at once, and the operator polls faster than the worker reports. */
    @Test
    void drainWaitsUntilADamagedReplicaHasBeenRead() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            Blob chunk = scripted.findFirstChunk();
            List<SimulatedNode> holders = scripted.listHolders(chunk);
            SimulatedNode drained = holders.getFirst();
            getFile(drained, chunk.name()).invertByte(0);
            holders.subList(1, 3)
                    .forEach(holder -> getFile(holder, chunk.name()).truncateContents(0));
            holders.getLast().getMachine().killProcess();
            startDrain(drained);
            scripted.client.sleep(Duration.ofMinutes(8));
            removeWorker(holders.getLast());
            cluster.retireNode(holders.getLast());

            scripted.convergence.runWithDeadline("worker-drains", () -> {
                while (getClusterStatus().nodes().stream().anyMatch(node -> node.draining() && node.blobCount() > 0)) {
                    scripted.client.sleep(Duration.ofMillis(1));
                }
            });
            removeWorker(drained);
            cluster.retireNode(drained);

            assertInputIsRestored();
        });
    }

    @Test
    void damageIsRememberedAcrossRestarts() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            Blob chunk = scripted.findFirstChunk();
            corruptReplicas(chunk);
            assertThat(verifyVersion().damagedReplicas()).hasSize(3);

            scripted.listHolders(chunk).forEach(this::restartNode);

            scripted.client.sleep(Duration.ofSeconds(30));
            assertThat(getClusterStatus().unavailableBlobCount()).isEqualTo(1);
        });
    }

    @Test
    void scrubFindsADamagedRowFileThatNoQueryReads() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedFile file = getFile(getBuilder(0), getRowsName(0));
            file.invertByte(file.getSize() / 2);

            scripted.client.sleep(Duration.ofMinutes(12));

            assertThat(getBuilder(0).getMachine().getDisk().hasIntactFile(getRowsName(0)))
                    .isTrue();
        });
    }

    private Blob findFirstLabelFile() {
        return cluster.getCommittedCatalog().blobs().values().stream()
                .filter(blob -> BlobKind.LABELS.matchesName(blob.name()))
                .findFirst()
                .orElseThrow();
    }

    private void assertInputIsRestored() {
        scripted.convergence.runWithDeadline("build-commits", () -> scenario.buildVersion(ExecutionPlan.RowFiles.NONE));
        scripted.convergence.awaitStorage();
        scenario.requireAnswers();
    }

    /** Damages every row. The files keep their size, so only a checksum reveals it. */
    private void corruptReplicas(Blob blob) {
        for (SimulatedNode holder : scripted.listHolders(blob)) {
            IntStream.range(0, (int) blob.size()).forEach(getFile(holder, blob.name())::invertByte);
        }
    }

    /** Returns a shard with rows of the first chunk, but not its last row, whose builder is not a replica of that chunk. */
    private int findShardOfFirstChunk() {
        return IntStream.range(0, scenario.getVersion().shardCount())
                .filter(shard ->
                        !scripted.listHolders(scripted.findFirstChunk()).contains(getBuilder(shard))
                                && !listIdsOfFirstChunk(shard).isEmpty()
                                && listIdsOfFirstChunk(shard).getLast() < getFirstChunkRowCount() - 1)
                .findFirst()
                .orElseThrow();
    }

    private List<Long> listIdsOfFirstChunk(int shardIndex) {
        return Arrays.stream(scenario.readShardIds(shardIndex))
                .filter(id -> id < getFirstChunkRowCount())
                .sorted()
                .boxed()
                .toList();
    }

    private static List<Long> parseIds(String message) {
        assertThat(message).contains("ids ");
        return Stream.of(message.substring(message.indexOf("ids ") + "ids ".length())
                        .split(", ", -1))
                .map(range -> Stream.of(range.split("-", -1)).map(Long::valueOf).toList())
                .flatMap(bounds -> LongStream.rangeClosed(bounds.getFirst(), bounds.getLast())
                        .boxed())
                .toList();
    }

    private int getFirstChunkRowCount() {
        return cluster.getCommittedCatalog()
                .getInput(scenario.getVersion().buildId())
                .getFirst()
                .rowCount();
    }

    private SimulatedNode getBuilder(int shardIndex) {
        return scripted.listHolders(scenario.getIndexBlob(shardIndex)).getFirst();
    }

    private String getRowsName(int shardIndex) {
        return BlobNames.getSiblingName(scenario.getIndexBlob(shardIndex).name(), BlobKind.ROWS);
    }

    private static SimulatedFile getFile(SimulatedNode node, String name) {
        return node.getMachine().getDisk().getFiles().get(name);
    }

    /** Makes one attempt, because an abandoned one would start the repair, and its retry would find no damage. */
    private VerifyReport verifyVersion() {
        return scripted.client.callNode(
                cluster.getNode("coordinator-0"), api -> api.verifyVersion(scripted.dataset.getName(), null));
    }

    private ClusterStatus getClusterStatus() {
        return scripted.client.callWithRetries("get cluster status", ClusterApi::getClusterStatus);
    }

    private void restartNode(SimulatedNode node) {
        node.getMachine().cutPower();
        cluster.startNode(node);
    }

    private void startDrain(SimulatedNode worker) {
        scripted.client.runWithRetries("drain", api -> api.setDraining(worker.getName(), true, null));
    }

    private void drainAndEraseWorker(SimulatedNode worker) {
        startDrain(worker);
        scripted.convergence.awaitDrain(worker.getName());
        removeWorker(worker);
        cluster.retireNode(worker);
    }

    private void removeWorker(SimulatedNode worker) {
        worker.getMachine().killProcess();
        scripted.client.sleep(Duration.ofSeconds(10));
        scripted.client.runWithRetries("remove", api -> api.removeNode(worker.getName(), worker.getName()));
    }

    /** Starts a verification, and returns it once the leader knows of a lost file. */
    private CompletableFuture<Void> detectLoss() {
        CompletableFuture<Void> verification = scripted.client.startTask(() -> {
            // The callers delay the restoration, possibly beyond the timeout of one attempt.
            VerifyReport report = scripted.client.callWithRetries(
                    "verify", api -> api.verifyVersion(scripted.dataset.getName(), null));
            assertThat(report.valid()).isFalse();
        });
        scripted.convergence.runWithDeadline("loss-is-detected", () -> {
            while (getClusterStatus().unavailableBlobCount() == 0) {
                scripted.client.sleep(Duration.ofMillis(100));
            }
        });
        return verification;
    }
}
