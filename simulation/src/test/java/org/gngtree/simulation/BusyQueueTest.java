package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Maintenance must not starve while builds follow each other without a pause. */
class BusyQueueTest {
    private static final int MIN_QUEUED_BUILD_COUNT = 10;

    private final ScriptedCluster scripted = new ScriptedCluster();

    @Test
    void replicasOfARemovedWorkerAreRecreated() {
        runScenario(() -> {
            Blob chunk = importAndFillQueue();
            SimulatedNode worker = scripted.listHolders(chunk).getLast();
            scripted.cluster.retireNode(worker);
            buildWhile(() -> true, Duration.ofSeconds(10));
            scripted.client.runWithRetries("remove", api -> api.removeNode(worker.getName(), "key"));

            buildWhile(() -> countIntactCopies(chunk) < 3, Duration.ofSeconds(30));

            assertThat(countIntactCopies(chunk)).isEqualTo(3);
        });
    }

    @Test
    void drainingFinishes() {
        runScenario(() -> {
            String worker = importAndFillQueue().replicas().getLast();
            scripted.client.runWithRetries("drain", api -> api.setDraining(worker, true, "key"));

            buildWhile(() -> scripted.findFirstChunk().replicas().contains(worker), Duration.ofSeconds(30));

            assertThat(scripted.findFirstChunk().replicas()).hasSize(3).doesNotContain(worker);
        });
    }

    /** A rebuild takes the rows and labels from the previous version, so the scrubber, whose interval is one minute, must find the damage. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scrubberFindsDamage(boolean damagesLabels) {
        runScenario(() -> {
            importAndFillQueue();
            Catalog catalog = scripted.cluster.getCommittedCatalog();
            Chunk chunk =
                    catalog.requireDataset(scripted.dataset.getName()).input().findChunk(0);
            Blob blob = catalog.requireBlob(damagesLabels ? chunk.labelBlobName() : chunk.blobName());
            SimulatedDisk disk =
                    scripted.listHolders(blob).getLast().getMachine().getDisk();
            disk.getFiles().get(blob.name()).invertByte((int) blob.size() / 2);
            assertThat(countIntactReplicas(blob)).isEqualTo(2);

            buildWhile(() -> countIntactReplicas(blob) < 3, Duration.ofMinutes(3));

            assertThat(countIntactReplicas(blob)).isEqualTo(3);
        });
    }

    private void runScenario(Runnable scenario) {
        scripted.runScenario(() -> {
            scenario.run();
            scripted.builds.awaitBuild(scripted.buildHistory.listBuildIds().getLast());
        });
    }

    private Blob importAndFillQueue() {
        scripted.importer.uploadFiles(300, true);
        // Slow disks lengthen the builds, so that a few of them keep the queue busy.
        scripted.cluster
                .listNodes(SimulatedNode::isWorker)
                .forEach(worker -> worker.getMachine().setDiskSlowdown(20));
        buildWhile(() -> true, Duration.ofSeconds(3));
        return scripted.findFirstChunk();
    }

    private void buildWhile(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = scripted.cluster.getLoop().getNowNanos() + timeout.toNanos();
        while (condition.getAsBoolean() && scripted.cluster.getLoop().getNowNanos() < deadlineNanos) {
            while (countQueuedBuilds() < MIN_QUEUED_BUILD_COUNT) {
                scripted.builds.submitBuild(scripted.dataset);
            }
            scripted.client.sleep(Duration.ofMillis(200));
        }
    }

    private long countQueuedBuilds() {
        return scripted.cluster.getCommittedCatalog().builds().values().stream()
                .filter(build -> build.state() == BuildState.QUEUED)
                .count();
    }

    /** Unlike {@link #countIntactCopies}, ignores the surplus copy that a retried upload can leave on another worker. */
    private long countIntactReplicas(Blob blob) {
        return scripted.listHolders(blob).stream()
                .filter(node -> node.getMachine().getDisk().hasIntactFile(blob.name()))
                .count();
    }

    private int countIntactCopies(Blob blob) {
        return scripted.cluster
                .listNodes(node -> node.getMachine().getDisk().hasIntactFile(blob.name()))
                .size();
    }
}
