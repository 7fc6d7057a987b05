package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Replaces and stops workers of a cluster with three zones, and counts the zones of each file's replicas. */
class ZoneSpreadTest {
    private static final int ZONE_COUNT = 3;

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void drainKeepsTheSpreadAndFillsTheNewWorker() {
        scripted.runScenario(() -> {
            storeFiles();
            for (String oldWorker : List.of("worker-0", "worker-1")) {
                long oldBytes = sumBytes(oldWorker);
                String newWorker = addWorker(getZone(oldWorker));

                scripted.client.runWithRetries("drain", api -> api.setDraining(oldWorker, true, null));

                scripted.convergence.runWithDeadline("drained", () -> {
                    while (sumBytes(oldWorker) > 0) {
                        scripted.client.sleep(Duration.ofMillis(100));
                        assertThat(listViolations()).isEmpty();
                    }
                });
                assertThat(sumBytes(newWorker)).isGreaterThan(oldBytes * 3 / 4);
                scenario.requireAnswers();
            }
        });
    }

    @Test
    void repairKeepsTheSpreadAndFillsTheNewWorker() {
        scripted.runScenario(() -> {
            storeFiles();
            long oldBytes = sumBytes("worker-0");
            String newWorker = addWorker(getZone("worker-0"));

            cluster.getNode("worker-0").getMachine().killProcess();
            awaitNoReplicas("worker-0");

            assertThat(listViolations()).isEmpty();
            assertThat(sumBytes(newWorker)).isGreaterThan(oldBytes * 3 / 4);
        });
    }

    @Test
    void filesWrittenDuringAZoneOutageAreCountedAndSpreadAfterIt() {
        scripted.runScenario(() -> {
            List<SimulatedNode> stoppedWorkers = stopZone("zone-2");
            storeFiles();
            scripted.client.sleep(Duration.ofSeconds(10));
            List<String> rowFileNames = List.copyOf(scenario.listRowFiles().keySet());
            List<String> firstReplicas = listFirstReplicas();
            assertThat(listViolations())
                    .hasSameSizeAs(listBlobs())
                    .extracting(blob -> BlobKind.fromName(blob.name()))
                    .contains(BlobKind.CHUNK, BlobKind.LABELS, BlobKind.INDEX, BlobKind.MANIFEST);
            assertThat(getStatus().zoneViolationCount()).isEqualTo(listBlobs().size());
            assertThat(getStatus().underReplicatedBlobCount()).isZero();

            restartAndRequireSpread(stoppedWorkers);

            assertThat(listFirstReplicas()).isEqualTo(firstReplicas);
            assertThat(scenario.listRowFiles()).containsOnlyKeys(rowFileNames);
        });
    }

    @Test
    void workersOfAZoneThatReturnOneByOneShareItsReplicas() {
        scripted.runScenario(() -> {
            storeFiles();
            scripted.convergence.awaitStorage();
            List<String> firstBlobNames = listBlobNames("worker-2");
            List<String> secondBlobNames = listBlobNames("worker-5");
            stopZone("zone-2").forEach(worker -> awaitNoReplicas(worker.getName()));
            assertThat(getStatus().zoneViolationCount()).isEqualTo(listBlobs().size());

            cluster.startNode(cluster.getNode("worker-2"));
            scripted.client.sleep(Duration.ofSeconds(4));
            restartAndRequireSpread(List.of(cluster.getNode("worker-5")));

            assertThat(listBlobNames("worker-2")).containsAll(firstBlobNames);
            assertThat(listBlobNames("worker-5")).hasSizeGreaterThan(secondBlobNames.size() / 2);
        });
    }

    @Test
    void lastLiveWorkerOfAZoneDoesNotReceiveAllFiles() {
        scripted.runScenario(() -> {
            for (int index = 0; index < 12; index++) {
                addWorker("zone-" + index % ZONE_COUNT);
            }
            storeFiles();
            List<SimulatedNode> stoppedWorkers = stopZone("zone-2");
            SimulatedNode survivor = stoppedWorkers.getFirst();
            cluster.startNode(survivor);

            stoppedWorkers.stream().skip(1).forEach(worker -> awaitNoReplicas(worker.getName()));
            scripted.client.sleep(Duration.ofMinutes(2));

            // Three times the average of 13 live workers is 9/13 of all files.
            long blobBytes = listBlobs().stream().mapToLong(Blob::size).sum();
            assertThat(sumBytes(survivor.getName())).isBetween(blobBytes * 9 / 13, blobBytes * 11 / 13);
            assertThat(getStatus().underReplicatedBlobCount()).isZero();
            assertThat(getStatus().zoneViolationCount())
                    .isEqualTo(listViolations().size());
        });
    }

    private void storeFiles() {
        scripted.importer.uploadFiles(RowFileScenario.ROW_COUNT, /* labelled= */ true);
        scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
    }

    private String addWorker(String zone) {
        cluster.addWorker(zone);
        scripted.convergence.awaitNodes();
        return cluster.getNodes().getLast().getName();
    }

    /** Returns after the heartbeats of the stopped workers have timed out. */
    private List<SimulatedNode> stopZone(String zone) {
        List<SimulatedNode> workers = cluster.listNodes(
                node -> node.isWorker() && getZone(node.getName()).equals(zone));
        workers.forEach(worker -> worker.getMachine().killProcess());
        scripted.client.sleep(Duration.ofSeconds(20));
        return workers;
    }

    private void restartAndRequireSpread(List<SimulatedNode> workers) {
        workers.forEach(cluster::startNode);
        scripted.convergence.waitUntilResolved(
                "zone-spread",
                () -> listViolations().isEmpty() ? null : listViolations().size() + " violations");
        scripted.convergence.awaitStorage();
        assertThat(listViolations()).isEmpty();
        assertThat(getStatus().zoneViolationCount()).isZero();
        scenario.requireAnswers();
    }

    private void awaitNoReplicas(String worker) {
        scripted.convergence.waitUntilResolved(
                "repaired", () -> sumBytes(worker) == 0 ? null : worker + " has replicas");
    }

    private ClusterStatus getStatus() {
        return scripted.client.callWithRetries("get cluster status", ClusterApi::getClusterStatus);
    }

    private List<Blob> listViolations() {
        return listBlobs().stream()
                .filter(blob ->
                        blob.replicas().stream().map(this::getZone).distinct().count() < ZONE_COUNT)
                .toList();
    }

    private List<String> listFirstReplicas() {
        return listBlobs().stream().map(blob -> blob.replicas().getFirst()).toList();
    }

    private List<String> listBlobNames(String worker) {
        return listBlobs().stream()
                .filter(blob -> blob.replicas().contains(worker))
                .map(Blob::name)
                .toList();
    }

    private long sumBytes(String worker) {
        return listBlobNames(worker).stream()
                .mapToLong(
                        name -> cluster.getCommittedCatalog().requireBlob(name).size())
                .sum();
    }

    private Collection<Blob> listBlobs() {
        return cluster.getCommittedCatalog().blobs().values();
    }

    private String getZone(String worker) {
        return cluster.getNode(worker).getDescriptor().zone();
    }
}
