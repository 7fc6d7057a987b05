package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.api.Test;

/** A restored catalog lists small files that the lost history has merged. The leader cannot recover them until the test lets it. */
class SlowChunkRecoveryTest {
    private static final int MERGED_FILE_COUNT = 16;
    private static final int FILE_CHUNK_COUNT = 4;
    private static final int FILE_ROW_COUNT = 100;
    private static final int RESTORED_ROW_COUNT = (MERGED_FILE_COUNT - 1) * FILE_ROW_COUNT;

    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster(NodeFactory.PRODUCTION, ScriptedCluster.createShape(3, 1)));

    @Test
    void purgeIsRefusedUntilTheChunksAreRecovered() {
        runWithBlockedRecovery((mergeId, unblock) -> {
            assertThatThrownBy(() -> scenario.client.callNode(
                            scenario.cluster.getNode("worker-0"), api -> api.purgeOrphanedFiles(mergeId)))
                    .hasMessageContaining("may have the only copy of input file");

            unblock.run();
            scenario.client.callWithRetries("purge", api -> api.purgeOrphanedFiles(mergeId));
            requireRestoredRows(scenario.submitBuild());
        });
    }

    @Test
    void buildWaitsForTheRecovery() {
        runWithBlockedRecovery((_, unblock) -> {
            long buildId = scenario.submitBuild();
            // This is six times the delay after which a build believes a loss.
            scenario.client.sleep(Duration.ofMinutes(3));

            unblock.run();
            requireRestoredRows(buildId);
        });
    }

    private void requireRestoredRows(long buildId) {
        assertThat(scenario.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        assertThat(scenario.client
                        .callWithRetries("query", api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery("p")))
                        .ids())
                .hasSize(RESTORED_ROW_COUNT);
    }

    /** Passes the owner of the merged chunk, and the action that lets the recovery proceed, to {@code checks}. */
    private void runWithBlockedRecovery(BiConsumer<Long, Runnable> checks) {
        scenario.setChunkRowCount(FILE_ROW_COUNT / FILE_CHUNK_COUNT).scripted.runUnchecked(() -> {
            IntStream.range(1, MERGED_FILE_COUNT)
                    .forEach(index -> scenario.importFile(index + ".csv", FILE_CHUNK_COUNT, _ -> "p"));
            List<String> listedNames = scenario.listChunks().stream()
                    .flatMap(chunk -> chunk.listBlobNames().stream())
                    .toList();
            Runnable restoreLog = scenario.cluster.backUpLog();
            scenario.importFile("last.csv", FILE_CHUNK_COUNT, _ -> "p");
            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listChunks().size() == 1 ? null : "pending");
            long mergeId = BlobNames.getOwnerId(scenario.listChunks().getFirst().blobName());
            listedNames.forEach(scenario::destroyFile);
            Runnable unblock =
                    scenario.cluster.getNetwork().delayCalls(_ -> true, "erasure.rewrite", Duration.ofHours(1));
            scenario.forceRecovery(restoreLog, List.of());
            scenario.scripted.convergence.waitUntilResolved(
                    "orphans",
                    () -> scenario.client.callWithRetries("list", api -> api.listOrphanedFiles()).files().stream()
                                    .anyMatch(file -> file.ownerId() == mergeId)
                            ? null
                            : "pending");
            checks.accept(mergeId, unblock);
        });
    }
}
