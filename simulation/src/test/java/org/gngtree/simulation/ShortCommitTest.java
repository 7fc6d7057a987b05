package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** What the commit of a version waits for, with a manifest of many pieces on 23 nodes. */
class ShortCommitTest {
    private static final int WORKER_COUNT = 20;

    /** The first of the nodes in descending name order. */
    private static final String ROOT_WORKER = "worker-9";

    /** The last worker in that order, which has no child in the broadcast tree. */
    private static final String LEAF_WORKER = "worker-0";

    private final RowFileScenario scenario = new RowFileScenario(8, WORKER_COUNT);
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    /** The bytes of manifest pieces that have been sent since the last shard was finished. */
    private final AtomicLong lateBytes = new AtomicLong();

    ShortCommitTest() {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (reply && method.equals("build.shard")) {
                    lateBytes.set(0);
                } else if (reply && method.equals("manifest.piece")) {
                    lateBytes.addAndGet(size);
                }
            }
        });
    }

    @Test
    void mostOfTheManifestSpreadsBeforeTheLastShardIsFinished() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            cluster.getNetwork().delayCalls(LEAF_WORKER::equals, "blob.fetch", Duration.ofSeconds(2));
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);

            assertThat(lateBytes.get()).isLessThan(getManifest().size() * WORKER_COUNT / 4);
            scenario.requireAnswers();
        });
    }

    @Test
    void commitDoesNotWaitForTheManifestOfOneNode() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            cluster.getNetwork().delayCalls(LEAF_WORKER::equals, "manifest.piece", Duration.ofSeconds(10));
            BuildStatus build = scripted.builds.awaitBuild(scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));

            assertThat(build.phaseSeconds().get("commit")).isLessThan(10);
            assertThat(hasManifest(LEAF_WORKER)).isFalse();
            assertThat(getManifest().replicas()).hasSize(3).allMatch(this::hasManifest);
            assertThat(cluster.getCommittedCatalog().blobs().values())
                    .as("the late node keeps its replicas")
                    .anyMatch(blob -> BlobKind.INDEX.matchesName(blob.name())
                            && blob.replicas().contains(LEAF_WORKER));
        });
    }

    @Test
    void nodesReadThePartsThatTheyHaveMissed() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
            while (scenario.getCallCount("version.prepare") == 0) {
                scripted.client.sleep(Duration.ofNanos(100_000));
            }
            cluster.getNode(ROOT_WORKER).getMachine().killProcess();
            scripted.builds.awaitBuild(buildId);

            assertThat(getManifest().replicas()).hasSize(3).allMatch(this::hasManifest);
            scenario.requireAnswers();
        });
    }

    @Test
    void standbyIndexesAreLoadedOnlyAfterTheActivation() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(RowFileScenario.ROW_COUNT);
            cluster.getNetwork().delayCalls(_ -> true, "version.activate", Duration.ofSeconds(5));
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            long servingBytes = scenario.sumResidentBytes();

            scripted.client.sleep(Duration.ofSeconds(5));

            assertThat(scenario.sumResidentBytes()).isEqualTo(3 * servingBytes);
        });
    }

    private Blob getManifest() {
        Catalog catalog = cluster.getCommittedCatalog();
        return catalog.requireBlob(
                catalog.getBuildKey(scenario.getVersion().buildId()).getManifestName());
    }

    private boolean hasManifest(String worker) {
        return cluster.getNode(worker)
                .getMachine()
                .getDisk()
                .getFiles()
                .containsKey(getManifest().name());
    }
}
