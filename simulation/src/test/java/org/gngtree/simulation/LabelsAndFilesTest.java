package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.api.Test;

/** Scripted scenarios for label files and for removed files. The history check compares every answer and label. */
class LabelsAndFilesTest {
    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedCluster cluster = scripted.cluster;
    private final Faults faults = new Faults(cluster);
    private final DatasetClient datasetClient = new DatasetClient(cluster, scripted.dataset);

    @Test
    void answersWithLabelsWithoutCoordinatorsAndTwoHolders() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(20_000, /* labelled= */ true);
            scripted.importer.uploadFiles(100, /* labelled= */ false);
            runBuild();
            List<String> holders = getLabelBlob().replicas();
            Runnable recovery = faults.disableNodes(
                    cluster.listNodes(node -> !node.isWorker() || holders.indexOf(node.getName()) > 0));

            cluster.listNodes(node -> node.isWorker() && !holders.contains(node.getName()))
                    .forEach(node -> assertAnswers(node, 1));

            recovery.run();
        });
    }

    @Test
    void repairsDamagedLabelFilesAndReportsLostOnes() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(500, /* labelled= */ true);
            runBuild();
            Blob blob = getLabelBlob();
            blob.replicas()
                    .subList(1, 3)
                    .forEach(worker -> cluster.getNode(worker)
                            .getMachine()
                            .getDisk()
                            .getFiles()
                            .get(blob.name())
                            .truncateContents(100));

            assertAnswers(cluster.getNode(blob.replicas().getLast()), 1);
            scripted.convergence.awaitStorage();

            faults.destroyFile(blob.name());
            assertThat(scripted.queries.sendQuery(
                            scripted.client.drawNode(), scripted.queries.createFullQuery(), false, 1))
                    .hasValueSatisfying(error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
            assertThat(verifyOldestVersion().problems())
                    .containsExactly("file " + blob.name() + " has no intact replica");
        });
    }

    @Test
    void refusesToVerifyALabelFileWithoutAReachableReplica() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(500, /* labelled= */ true);
            runBuild();
            Blob blob = getLabelBlob();
            Runnable recovery = faults.disableNodes(scripted.listHolders(blob));
            SimulatedNode coordinator =
                    cluster.listNodes(node -> !node.isWorker()).getFirst();

            assertThatThrownBy(() -> scripted.client.callNode(coordinator, api -> api.verifyVersion("dataset", null)))
                    .hasMessageContaining(blob.name() + " cannot be verified");

            recovery.run();
        });
    }

    @Test
    void keepsARemovedFileForItsVersionAndThenCollectsIt() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(500, /* labelled= */ true);
            scripted.importer.uploadFiles(300, /* labelled= */ false);
            String labelBlobName = getLabelBlob().name();
            long buildId = scripted.builds.submitBuild(scripted.dataset);
            scripted.importer.removeFile(scripted.dataset.getInput().getFiles().getFirst());
            runBuild();
            faults.destroyFile(
                    scripted.cluster.getCommittedCatalog().getBuildKey(buildId).getIndexName(0));
            scripted.convergence.awaitStorage();

            assertAnswers(scripted.client.drawNode(), 1);
            assertAnswers(scripted.client.drawNode(), 2);
            assertThat(verifyOldestVersion().valid()).isTrue();

            datasetClient.setRetention(1);
            scripted.convergence.awaitStorage();
            assertThat(cluster.getCommittedCatalog().blobs()).doesNotContainKey(labelBlobName);
        });
    }

    private void runBuild() {
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
    }

    private VerifyReport verifyOldestVersion() {
        return datasetClient
                .verifyVersion(datasetClient.getStatus().versions().getFirst())
                .orElseThrow();
    }

    private Blob getLabelBlob() {
        Catalog catalog = cluster.getCommittedCatalog();
        return catalog.requireBlob(Objects.requireNonNull(
                catalog.requireDataset("dataset").input().findChunk(0).labelBlobName()));
    }

    /** Requests every row of {@code version} from the index and by a scan. */
    private void assertAnswers(SimulatedNode node, long version) {
        for (QueryRequest request : scripted.queries.createFullQueries()) {
            assertThat(scripted.queries.sendQuery(node, request.withVersion(version), /* scan= */ false, 0))
                    .isEmpty();
            assertThat(scripted.queries.sendQuery(node, request.withVersion(version), /* scan= */ true, 0))
                    .isEmpty();
        }
    }
}
