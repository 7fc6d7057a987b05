package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.workload.Importer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader cannot resume the running build at first, because its own replica of the catalog does not synchronize. */
class ResumedBuildTest {
    private final ScriptedCluster scripted = new ScriptedCluster(this::startNode);
    private final SimulatedCluster cluster = scripted.cluster;
    private Predicate<String> refusesSyncs = _ -> false;

    @ParameterizedTest
    @ValueSource(ints = {10, 15, 20, 25, 30})
    void queuedBuildDoesNotOvertakeIt(int outageSeconds) {
        scripted.runScenario(() -> {
            DatasetHistory otherDataset = new DatasetHistory(cluster.getTrace(), "other", 2);
            scripted.importer.uploadFiles(1000, false);
            new Importer(cluster, otherDataset).uploadFiles(100, false);
            List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
            workers.forEach(worker -> worker.getMachine().setBackgroundSlowdown(1000));
            long firstId = scripted.builds.submitBuild(scripted.dataset);
            while (getState(firstId) == BuildState.QUEUED) {
                scripted.client.sleep(Duration.ofMillis(10));
            }
            long secondId = scripted.builds.submitBuild(otherDataset);
            SimulatedNode leader = cluster.getNode(
                    Objects.requireNonNull(cluster.getLogGroup().findLeader()).getName());
            refusesSyncs = name -> !name.equals(leader.getName());
            // A replica that has the latest revision needs no synchronization, so the followers must miss a command.
            // Each call waits for the followers, so in sequence they could outlast the build.
            IntStream.rangeClosed(2, 5)
                    .mapToObj(versionCount -> scripted.client.startTask(() -> setRetention(leader, versionCount)))
                    .toList()
                    .forEach(CompletableFuture::join);

            leader.getMachine().killProcess();
            workers.forEach(worker -> worker.getMachine().setBackgroundSlowdown(1));
            scripted.client.sleep(Duration.ofSeconds(outageSeconds));
            assertThat(getState(firstId))
                    .as("the state at the end of the outage")
                    .isEqualTo(BuildState.RUNNING);
            refusesSyncs = _ -> false;

            while (getState(firstId) == BuildState.RUNNING) {
                assertThat(getState(secondId)).isEqualTo(BuildState.QUEUED);
                scripted.client.sleep(Duration.ofMillis(1));
            }
            scripted.builds.awaitBuild(secondId);
            scripted.builds.awaitBuild(firstId);
        });
    }

    private void setRetention(SimulatedNode leader, int versionCount) {
        scripted.client.callNode(leader, api -> api.setRetention("other", versionCount, "retention-" + versionCount));
    }

    private BuildState getState(long buildId) {
        return cluster.getCommittedCatalog().requireBuild(buildId).state();
    }

    private ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        Transport transport = new Transport() {
            @Override
            public CompletableFuture<byte[]> sendRequest(
                    String address, TrafficClass trafficClass, String method, byte[] request) {
                return refusesSyncs.test(descriptor.name())
                                && log != null
                                && List.of("leader.sync", "catalog.fetch").contains(Rpc.removeDestination(method))
                        ? CompletableFuture.failedFuture(new IOException("connection refused"))
                        : runtime.transport().sendRequest(address, trafficClass, method, request);
            }

            @Override
            public void startListening(Handler handler) {
                runtime.transport().startListening(handler);
            }
        };
        return NodeFactory.PRODUCTION.startNode(
                descriptor, settings, new NodeRuntime(runtime.scheduler(), transport, runtime.disk()), log);
    }
}
