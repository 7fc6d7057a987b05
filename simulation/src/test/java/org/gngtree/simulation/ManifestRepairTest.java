package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.BuildRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Every node stores a manifest, although the catalog lists three workers as its replicas. */
class ManifestRepairTest {
    private final ScriptedCluster scripted = new ScriptedCluster(4, 1);
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void damagedUnlistedCopiesAreReplaced() {
        scripted.runScenario(() -> {
            Blob manifest = buildVersion();

            corruptCopiesAndAwaitRepair(
                    manifest, cluster.listNodes(node -> !manifest.replicas().contains(node.getName())));
        });
    }

    @Test
    void residentManifestReplacesAllCopies() {
        scripted.runScenario(() -> {
            corruptCopiesAndAwaitRepair(buildVersion(), cluster.getNodes());

            restartNodes();
            assertThat(scripted.client
                            .callWithRetries("verify", api -> api.verifyVersion(scripted.dataset.getName(), null))
                            .valid())
                    .isTrue();
        });
    }

    @Test
    void manifestWithoutAnyCopyIsRecomputed() {
        scripted.runScenario(() -> {
            Blob manifest = buildVersion();
            corruptCopies(manifest, cluster.getNodes());
            restartNodes();
            scripted.client.sleep(Duration.ofMinutes(10));

            assertThat(manifest.replicas()).anyMatch(replica -> cluster.hasIntactFile(replica, manifest.name()));
        });
    }

    @Test
    void manifestAndAnIndexFileWithoutAnyCopyAreRecomputed() {
        scripted.runScenario(() -> {
            Blob manifest = buildVersion();
            String indexName = cluster.getCommittedCatalog()
                    .getBuildKey(BlobNames.getOwnerId(manifest.name()))
                    .getIndexName(0);
            corruptCopies(manifest, cluster.getNodes());
            cluster.getNodes().forEach(node -> node.getMachine().getDisk().destroyFile(indexName));
            restartNodes();

            scripted.convergence.awaitStorage();

            assertThat(scripted.queries.sendQuery(
                            cluster.getNode("worker-0"), scripted.queries.createFullRadiusQuery(), false, 1))
                    .isEmpty();
        });
    }

    private void restartNodes() {
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        cluster.getNodes().forEach(cluster::startNode);
        scripted.convergence.awaitNodes();
    }

    /** Returns the manifest of the new version. */
    private Blob buildVersion() {
        scripted.importer.uploadDistinctRows(500);
        long buildId = scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, null, 32, null));
        scripted.convergence.waitUntilResolved(
                "build-is-final",
                () -> cluster.getCommittedCatalog()
                                .requireBuild(buildId)
                                .state()
                                .isFinal()
                        ? null
                        : "it is running");
        scripted.convergence.awaitStorage();
        return cluster.getCommittedCatalog().blobs().values().stream()
                .filter(blob -> BlobKind.MANIFEST.matchesName(blob.name()))
                .findFirst()
                .orElseThrow();
    }

    private static void corruptCopies(Blob manifest, List<SimulatedNode> nodes) {
        assertThat(nodes).hasSizeGreaterThan(3);
        for (SimulatedNode node : nodes) {
            Objects.requireNonNull(node.getMachine().getDisk().getFiles().get(manifest.name()))
                    .invertByte(0);
        }
    }

    private void corruptCopiesAndAwaitRepair(Blob manifest, List<SimulatedNode> nodes) {
        corruptCopies(manifest, nodes);
        scripted.convergence.waitUntilResolved(
                "copies-are-intact",
                () -> nodes.stream()
                        .filter(node -> !node.getMachine().getDisk().hasIntactFile(manifest.name()))
                        .map(node -> node.getName() + " has a damaged copy")
                        .findFirst()
                        .orElse(null));
    }
}
