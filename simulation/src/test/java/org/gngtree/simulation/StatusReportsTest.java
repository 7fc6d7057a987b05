package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** The cluster's status and a build's profile must not attribute to a healthy node what is merely unknown. */
class StatusReportsTest {
    private final ScriptedCluster scripted = new ScriptedCluster();
    private CompletableFuture<Void> submission;

    @Test
    void newLeaderReportsOnlyItsPredecessorAsDown() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(1000, false);
            scripted.convergence.awaitStorage();
            String oldLeader = callWorker(ClusterApi::getClusterStatus).leader();
            scripted.cluster.getNode(oldLeader).getMachine().killProcess();

            ClusterStatus status = callWorker(ClusterApi::getClusterStatus);
            assertThat(listNodesWithoutHeartbeat(status))
                    .extracting(ClusterStatus.Node::name)
                    .containsExactly(oldLeader);
            assertThat(status.underReplicatedBlobCount()).isZero();
            assertThat(listNodesWithoutHeartbeat(status).getFirst().heartbeatPending())
                    .isTrue();

            scripted.client.sleep(Duration.ofSeconds(10));
            assertThat(listNodesWithoutHeartbeat(callWorker(ClusterApi::getClusterStatus)))
                    .extracting(ClusterStatus.Node::heartbeatPending)
                    .containsExactly(false);
        });
    }

    @Test
    void drainReportsNoUnderReplicatedFile() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(1000, false);
            scripted.convergence.awaitStorage();
            String holder =
                    scripted.listHolders(scripted.findFirstChunk()).getFirst().getName();
            scripted.client.runWithRetries("drain", api -> api.setDraining(holder, true, "drain"));

            CompletableFuture<Void> drain = scripted.client.startTask(() -> scripted.convergence.awaitDrain(holder));
            while (!drain.isDone()) {
                assertThat(callWorker(ClusterApi::getClusterStatus).underReplicatedBlobCount())
                        .isZero();
                scripted.client.sleep(Duration.ofMillis(20));
            }
            drain.join();
        });
    }

    @Test
    void profileNamesTheWorkersThatRestartedOrAreUnreachable() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(1000, false);
            long buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.builds.awaitBuild(buildId);
            assertThat(getProfile(buildId).incompleteWorkers()).isEmpty();

            restartWorker("worker-1");
            scripted.cluster.getNode("worker-2").getMachine().killProcess();
            scripted.cluster.addWorker("zone-0");
            scripted.client.sleep(Duration.ofSeconds(10));
            assertThat(getProfile(buildId).incompleteWorkers()).containsExactly("worker-1", "worker-2");
        });
    }

    @Test
    void profileOmitsALaterRepair() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(1000, false);
            long buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.builds.awaitBuild(buildId);
            scripted.client.sleep(Duration.ofSeconds(30));
            double endSeconds = getLastSpanEndSeconds(buildId);

            String indexName =
                    scripted.cluster.getCommittedCatalog().getBuildKey(buildId).getIndexName(0);
            scripted.listHolders(scripted.cluster.getCommittedCatalog().requireBlob(indexName))
                    .forEach(worker -> worker.getMachine()
                            .getDisk()
                            .getFiles()
                            .get(indexName)
                            .truncateContents(0));
            scripted.convergence.awaitStorage();

            assertThat(getLastSpanEndSeconds(buildId)).isLessThan(endSeconds + 1);
        });
    }

    @Test
    void profileIncludesUnfinishedTasks() {
        scripted.runScenario(() -> {
            long buildId = startSlowBuild();
            scripted.client.sleep(Duration.ofMillis(100));
            double firstEndSeconds = getLastSpanEndSeconds(buildId);
            scripted.client.sleep(Duration.ofMillis(100));
            assertThat(getLastSpanEndSeconds(buildId) - firstEndSeconds).isBetween(0.09, 0.15);
            finishBuild(buildId);
        });
    }

    @Test
    void profileHasNoUsageFromBeforeARestart() {
        scripted.runScenario(() -> {
            long buildId = startSlowBuild();
            // On a slow disk the new process could still be starting when the build commits.
            SimulatedNode worker = scripted.cluster.getNode("worker-1");
            worker.getMachine().setDiskSlowdown(1);
            restartWorker("worker-1");
            scripted.client.sleep(Duration.ofSeconds(3));
            assertThat(scripted.client
                            .callNode(worker, ClusterApi::getNodeStatus)
                            .ready())
                    .isTrue();
            finishBuild(buildId);
            BuildProfile profile = getProfile(buildId);
            assertThat(profile.nodes())
                    .filteredOn(node -> node.name().equals("worker-1"))
                    .singleElement()
                    .satisfies(node ->
                            assertThat(node.phases()).containsKey("commit").doesNotContainKey("scan"));
            assertThat(profile.incompleteWorkers()).containsExactly("worker-1");
        });
    }

    /** Returns as soon as the first phase has begun, while the submitting client may still be retrying. */
    private long startSlowBuild() {
        scripted.importer.uploadFiles(5000, false);
        setDiskSlowdown(2000);
        submission = scripted.client.startTask(() -> scripted.builds.submitBuild(scripted.dataset));
        while (scripted.cluster.getCommittedCatalog().builds().isEmpty()) {
            scripted.client.sleep(Duration.ofMillis(1));
        }
        long buildId = callWorker(ClusterApi::listBuilds).getFirst().id();
        while (getProfile(buildId).phases().isEmpty()) {
            scripted.client.sleep(Duration.ofMillis(1));
        }
        return buildId;
    }

    private void finishBuild(long buildId) {
        setDiskSlowdown(1);
        submission.join();
        scripted.builds.awaitBuild(buildId);
    }

    private double getLastSpanEndSeconds(long buildId) {
        return getProfile(buildId).nodes().stream()
                .flatMap(node -> node.spans().stream())
                .mapToDouble(span -> span.startSeconds() + span.durationSeconds())
                .max()
                .orElse(0);
    }

    private void setDiskSlowdown(int factor) {
        scripted.cluster
                .listNodes(SimulatedNode::isWorker)
                .forEach(worker -> worker.getMachine().setDiskSlowdown(factor));
    }

    private void restartWorker(String name) {
        SimulatedNode worker = scripted.cluster.getNode(name);
        worker.getMachine().killProcess();
        scripted.cluster.startNode(worker);
    }

    private BuildProfile getProfile(long buildId) {
        return callWorker(api -> api.getBuildProfile(buildId));
    }

    private <T> T callWorker(Function<ClusterApi, T> call) {
        return scripted.client.callNode(scripted.cluster.getNode("worker-0"), call);
    }

    private static List<ClusterStatus.Node> listNodesWithoutHeartbeat(ClusterStatus status) {
        return status.nodes().stream().filter(node -> !node.alive()).toList();
    }
}
