package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DamagedInputTest {
    /** The files keep their size, so only a checksum reveals the loss. */
    @ParameterizedTest
    @EnumSource
    void buildNeedsARowFileIfEveryReplicaHasTheSameCorruptRow(ExecutionPlan.RowFiles rowFiles) {
        ScriptedCluster scripted = new ScriptedCluster();
        scripted.runScenario(() -> {
            scripted.importer.appendRows(1000);
            scripted.builds.awaitBuild(
                    rowFiles == ExecutionPlan.RowFiles.NONE
                            ? scripted.builds.submitBuild(
                                    scripted.dataset, new BuildRequest(1L, null, 50, new ExecutionPlan(null, rowFiles)))
                            : scripted.builds.submitBuildWithRowFiles(scripted.dataset));
            scripted.convergence.awaitStorage();
            Blob chunk = scripted.cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(blob -> blob.name().contains("-chunk-"))
                    .max(Comparator.comparingLong(Blob::size))
                    .orElseThrow();
            for (String worker : chunk.replicas()) {
                scripted.cluster
                        .getNode(worker)
                        .getMachine()
                        .getDisk()
                        .getFiles()
                        .get(chunk.name())
                        .invertByte((int) chunk.size() / 2);
            }

            if (rowFiles == ExecutionPlan.RowFiles.NONE) {
                assertBuildFails(scripted, chunk);
            } else {
                assertVersionAnswersAndBuildCommits(scripted);
            }
        });
    }

    private static void assertBuildFails(ScriptedCluster scripted, Blob chunk) {
        scripted.buildHistory.expectFailure();
        scripted.convergence.runWithDeadline("lost-input-fails-build", () -> {
            BuildStatus status = scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            assertThat(status.state()).isEqualTo(BuildState.FAILED);
            assertThat(status.error()).contains(chunk.name());
        });
    }

    private static void assertVersionAnswersAndBuildCommits(ScriptedCluster scripted) {
        assertThat(scripted.queries.sendQuery(
                        scripted.client.drawNode(), scripted.queries.createFullRadiusQuery(), false, 1))
                .isEmpty();
        scripted.convergence.runWithDeadline("lost-input-is-restored", () -> {
            BuildStatus status = scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
            assertThat(status.state()).isEqualTo(BuildState.COMMITTED);
        });
    }
}
