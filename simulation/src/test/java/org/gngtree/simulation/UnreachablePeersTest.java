package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker reaches the coordinators, and so stays alive, but reaches no other worker. */
class UnreachablePeersTest {
    private static final Duration REPAIR_DURATION = Duration.ofMinutes(4);

    /** The isolated worker is empty, so repair prefers it. */
    @ParameterizedTest(name = "the holder is drained, not lost: {0}")
    @ValueSource(booleans = {true, false})
    void repairReplacesATargetThatCannotFetch(boolean isDrained) {
        ScriptedCluster scripted = new ScriptedCluster(4, 1);
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(5000);
            scripted.importer.uploadDistinctRows(5000);
            scripted.importer.uploadDistinctRows(5000);
            String isolated = addIsolatedWorker(scripted, "zone-0");
            String holder = scripted.findFirstChunk().replicas().getFirst();

            if (isDrained) {
                scripted.client.runWithRetries("drain", api -> api.setDraining(holder, true, null));
            } else {
                scripted.cluster.getNode(holder).getMachine().killProcess();
            }

            scripted.convergence.waitUntilResolved(
                    "replicas-are-replaced",
                    () -> scripted.cluster.getCommittedCatalog().blobs().values().stream()
                            .filter(blob -> blob.replicas().contains(holder)
                                    || blob.replicas().contains(isolated))
                            .map(Blob::toString)
                            .findFirst()
                            .orElse(null));
        });
    }

    @Test
    void retiredRowFilesAreDeletedWhileTheOnlyWorkerOfAZoneCannotFetch() {
        RowFileScenario scenario = new RowFileScenario(2, 5);
        ScriptedCluster scripted = scenario.scripted;
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            Set<String> retiredNames = scenario.listRowFiles().keySet();
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            SimulatedNode drained = scripted.cluster.getNode("worker-2");
            String isolated =
                    addIsolatedWorker(scripted, drained.getDescriptor().zone());

            scripted.client.runWithRetries("drain", api -> api.setDraining(drained.getName(), true, null));
            scripted.client.runWithRetries("retention", api -> api.setRetention(scripted.dataset.getName(), 1, "key"));
            scripted.client.sleep(REPAIR_DURATION);

            assertThat(scenario.listRowFiles().keySet()).doesNotContainAnyElementsOf(retiredNames);
            Blob chunk = scripted.findFirstChunk();
            assertThat(chunk.replicas()).hasSize(4).contains(isolated).doesNotContain(drained.getName());
            scripted.client.sleep(REPAIR_DURATION);
            assertThat(scripted.findFirstChunk()).isEqualTo(chunk);
        });
    }

    @Test
    void anotherWorkerRestoresALostChunk() {
        RowFileScenario scenario = new RowFileScenario();
        ScriptedCluster scripted = scenario.scripted;
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Blob chunk = scripted.findFirstChunk();
            List<SimulatedNode> holders = scripted.listHolders(chunk);
            // The second version has no row file on the first replica, which is the preferred restorer.
            holders.getFirst().getMachine().killProcess();
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            isolateFromWorkers(scripted, holders.getFirst());
            scripted.cluster.startNode(holders.getFirst());
            scripted.convergence.awaitNodes();

            for (SimulatedNode holder : holders) {
                holder.getMachine().killProcess();
                holder.getMachine().getDisk().destroyFile(chunk.name());
                scripted.cluster.startNode(holder);
            }

            scripted.convergence.waitUntilResolved(
                    "chunk-is-restored",
                    () -> scripted.cluster.hasIntactFile(holders.getLast().getName(), chunk.name())
                            ? null
                            : chunk.name() + " is lost");
        });
    }

    /** The attempts during the partition move the restoration to a worker that is no replica of the partial chunk. */
    @ParameterizedTest(name = "{0} attempts start during the partition")
    @ValueSource(ints = {4, 5, 6})
    void drainEndsWithAPartialChunkAfterAPartitionHasHealed(int attemptCount) {
        RowFileScenario scenario = new RowFileScenario();
        ScriptedCluster scripted = scenario.scripted;
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            Blob chunk = scripted.findFirstChunk();
            SimulatedNode drained = scripted.cluster
                    .listNodes(node -> node.isWorker() && !chunk.replicas().contains(node.getName()))
                    .getFirst();
            scenario.listRowFiles().keySet().stream()
                    .filter(name -> !scripted.cluster.hasIntactFile(drained.getName(), name))
                    .forEach(scenario::destroyFile);
            scenario.destroyFile(chunk.name());
            assertThat(scripted.client
                            .callWithRetries("verify", api -> api.verifyVersion(scripted.dataset.getName(), null))
                            .valid())
                    .isFalse();
            Runnable healPartition = scripted.cluster
                    .getNetwork()
                    .addPartition((source, target) -> !source.equals(target)
                            && scripted.cluster.getNode(source).isWorker()
                            && scripted.cluster.getNode(target).isWorker());
            scenario.takeCallCount("repair.restore");
            scripted.convergence.waitUntilResolved(
                    "restoration-is-repeated",
                    () -> scenario.getCallCount("repair.restore") < attemptCount ? "too few attempts" : null);
            healPartition.run();

            scripted.client.runWithRetries("drain", api -> api.setDraining(drained.getName(), true, null));

            scripted.convergence.awaitDrain(drained.getName());
        });
    }

    @Test
    void lastReplicaIsCopiedAlthoughBothTargetsAreIsolated() {
        ScriptedCluster scripted = new ScriptedCluster(4, 1);
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(5000);
            Blob chunk = scripted.findFirstChunk();
            for (SimulatedNode holder : scripted.listHolders(chunk).subList(1, 3)) {
                holder.getMachine().killProcess();
                holder.getMachine().getDisk().destroyFile(chunk.name());
                isolateFromWorkers(scripted, holder);
                scripted.cluster.startNode(holder);
            }

            scripted.convergence.waitUntilResolved(
                    "replica-is-copied",
                    () -> scripted.cluster
                                            .listNodes(node ->
                                                    node.getMachine().getDisk().hasIntactFile(chunk.name()))
                                            .size()
                                    > 1
                            ? null
                            : chunk.name() + " has one copy");
        });
    }

    /** The connected worker joins last, when more targets have failed than the replica list of a file may have. */
    @Test
    void replicaIsCopiedAfterAnyNumberOfFailedTargets() {
        ScriptedCluster scripted = new ScriptedCluster(3, 1);
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(5000);
            scripted.convergence.awaitStorage();
            for (int workerIndex = 0; workerIndex < 7; workerIndex++) {
                addIsolatedWorker(scripted, "zone-0");
            }
            scripted.listHolders(scripted.findFirstChunk())
                    .getLast()
                    .getMachine()
                    .killProcess();
            scripted.convergence.waitUntilResolved(
                    "targets-fail", () -> scripted.findFirstChunk().replicas().size() < 3 + 6 ? "pending" : null);

            scripted.cluster.addWorker("zone-0");
            String connected = scripted.cluster.getNodes().getLast().getName();

            scripted.convergence.waitUntilResolved("replica-is-copied", () -> {
                Blob chunk = scripted.findFirstChunk();
                assertThat(chunk.replicas()).hasSizeLessThanOrEqualTo(3 + 6);
                return chunk.replicas().size() == 3 && scripted.cluster.hasIntactFile(connected, chunk.name())
                        ? null
                        : chunk.toString();
            });
        });
    }

    /** Both connected zones have a worker without the chunk. */
    @Test
    void thirdReplicaIsCopiedOutsideAPartitionedZone() {
        ScriptedCluster scripted = new ScriptedCluster(6, 3);
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(5000);
            scripted.convergence.awaitStorage();
            Blob chunk = scripted.findFirstChunk();
            SimulatedNode lostHolder = scripted.listHolders(chunk).getFirst();
            String zone = lostHolder.getDescriptor().zone();
            for (int workerIndex = 0; workerIndex < 4; workerIndex++) {
                scripted.cluster.addWorker(zone);
            }
            scripted.convergence.awaitNodes();
            scripted.cluster
                    .listNodes(node ->
                            node.isWorker() && node.getDescriptor().zone().equals(zone))
                    .forEach(worker -> isolateFromWorkers(scripted, worker));

            lostHolder.getMachine().killProcess();
            lostHolder.getMachine().getDisk().destroyFile(chunk.name());
            scripted.client.sleep(REPAIR_DURATION);

            assertThat(scripted.cluster.listNodes(
                            node -> node.getMachine().getDisk().hasIntactFile(chunk.name())))
                    .hasSize(3);
        });
    }

    private static String addIsolatedWorker(ScriptedCluster scripted, String zone) {
        scripted.cluster.addWorker(zone);
        SimulatedNode worker = scripted.cluster.getNodes().getLast();
        isolateFromWorkers(scripted, worker);
        scripted.convergence.awaitNodes();
        return worker.getName();
    }

    private static void isolateFromWorkers(ScriptedCluster scripted, SimulatedNode worker) {
        scripted.cluster.getNetwork().addPartition((source, target) -> {
            List<SimulatedNode> ends = List.of(scripted.cluster.getNode(source), scripted.cluster.getNode(target));
            return !source.equals(target)
                    && ends.contains(worker)
                    && ends.stream().allMatch(SimulatedNode::isWorker);
        });
    }
}
