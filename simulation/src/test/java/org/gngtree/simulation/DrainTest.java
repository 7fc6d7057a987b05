package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Drains a worker that holds files of an open import or a running build. */
class DrainTest {
    private static final int CHUNK_COUNT = 8;

    private final RowFileScenario scenario = new RowFileScenario(2, 4);
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void drainDoesNotWaitForAnOpenImport() {
        scripted.runUnchecked(() -> {
            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("open", new ImportRequest(1, 0), "key"))
                    .id();
            IntStream.range(0, CHUNK_COUNT)
                    .forEach(index -> scripted.client.runWithRetries(
                            "upload", api -> api.uploadChunk(importId, index, null, new byte[Float.BYTES])));
            drainWorker("worker-0");

            assertAllFilesHaveThreeReplicasWithout("worker-0");
            assertThat(scripted.client
                            .callWithRetries("commit", api -> api.commitImport(importId, CHUNK_COUNT))
                            .rowCount())
                    .isEqualTo(CHUNK_COUNT);
        });
    }

    /** The build has stored all its shards, and its publication is delayed until the drain has finished. */
    @ParameterizedTest
    @EnumSource
    void buildNeitherDelaysADrainNorCommitsFilesToTheWorker(ExecutionPlan.RowFiles rowFiles) {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            Runnable removeDelay = cluster.getNetwork().delayCalls(_ -> true, "version.load", Duration.ofMinutes(2));
            long buildId = scenario.submitBuild(rowFiles);
            scripted.convergence.waitUntilResolved(
                    "shards-are-built",
                    () -> scripted.builds.getStatus(buildId).phase().equals("commit") ? null : "it builds");
            drainWorker("worker-0");
            assertThat(cluster.getCommittedCatalog().requireBuild(buildId).version())
                    .isNull();

            removeDelay.run();
            while (cluster.getCommittedCatalog().requireBuild(buildId).version() == null) {
                scripted.client.sleep(Duration.ofMillis(1));
            }
            assertAllFilesHaveThreeReplicasWithout("worker-0");
            scripted.builds.awaitBuild(buildId);
        });
    }

    /** The index file cannot be rebuilt, because a chunk of its input is lost too. */
    @Test
    void drainDoesNotWaitForAnIndexFileThatIsLostForGood() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            Blob index = scenario.getIndexBlob(0);
            scenario.destroyFile(index.name());
            scenario.destroyFile(scripted.findFirstChunk().name());
            cluster.getNodes().forEach(node -> node.getMachine().killProcess());
            cluster.getNodes().forEach(cluster::startNode);
            scripted.convergence.awaitNodes();
            drainWorker(index.replicas().getFirst());
        });
    }

    /** An attempt waits in a paused node while its repetition drains the worker, and the operator ends that drain. The API allows the late effect only without a key. */
    @ParameterizedTest
    @CsvSource({"drain-key, false", ", true"})
    void lateAttemptDoesNotDrainAgainIfItHasAKey(String key, boolean isDrainingAfterwards) {
        scripted.runUnchecked(() -> {
            SimulatedNode relay = cluster.getNode("worker-1");
            relay.getMachine().getProcess().pauseProcess();
            CompletableFuture<Void> lateAttempt =
                    scripted.client.startTask(() -> scripted.client.callNode(relay, api -> {
                        api.setDraining("worker-0", true, key);
                        return true;
                    }));
            scripted.client.sleep(Duration.ofMillis(1));
            for (boolean draining : List.of(true, false)) {
                scripted.client.callNode(cluster.getNode("worker-2"), api -> {
                    api.setDraining("worker-0", draining, draining ? key : "undrain-key");
                    return true;
                });
            }
            assertThat(lateAttempt).isNotDone();

            relay.getMachine().getProcess().resumeProcess();
            lateAttempt.join();

            assertThat(cluster.getCommittedCatalog().requireMember("worker-0").draining())
                    .isEqualTo(isDrainingAfterwards);
        });
    }

    private void drainWorker(String name) {
        scripted.client.runWithRetries("drain", api -> api.setDraining(name, true, null));
        scripted.convergence.awaitDrain(name);
    }

    private void assertAllFilesHaveThreeReplicasWithout(String worker) {
        assertThat(cluster.getCommittedCatalog().blobs().values())
                .allSatisfy(blob -> assertThat(blob.replicas())
                        .doesNotContain(worker)
                        .filteredOn(replica -> cluster.hasIntactFile(replica, blob.name()))
                        .hasSizeGreaterThanOrEqualTo(3));
    }
}
