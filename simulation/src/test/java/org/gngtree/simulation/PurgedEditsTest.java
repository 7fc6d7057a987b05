package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores one backup twice, with a purge of the orphaned files in between. */
class PurgedEditsTest {
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private final DeletionScenario scenario = new DeletionScenario(
            new ScriptedCluster(NodeFactory.createWithLevels(() -> featureLevels), ScriptedCluster.createShape(3, 1)));

    @ParameterizedTest(name = "level {0}, erased before the first restore: {1}")
    @CsvSource({"1, true", "2, true", "2, false"})
    void secondRestoreRepeatsTheEdits(int level, boolean isErased) {
        featureLevels = new FeatureLevels(1, level);
        scenario.scripted.runUnchecked(() -> {
            // The deletion and the correction are in different chunks.
            scenario.importFile("base.csv", 2, row -> "p" + row / 50);
            if (!isErased) {
                scenario.buildVersion();
            }
            Runnable restoreLog = scenario.cluster.backUpLog();
            var disk = scenario.cluster.getNode("worker-0").getMachine().getDisk();
            var copiedFiles = disk.copyFiles();
            scenario.deletePersons("p0");
            scenario.updatePerson("p5", "corrected", null);
            if (isErased) {
                scenario.awaitErasure();
            }
            restoreAndCheck(restoreLog, "first");
            scenario.purgeOrphans();
            assertThat(scenario.client
                            .callWithRetries("list", ClusterApi::listOrphanedFiles)
                            .files())
                    .isEmpty();
            assertThat(scenario.findFiles(List.of("corrected"))).noneMatch(name -> name.contains("archived-"));

            scenario.stopNodesCleanly();
            disk.replaceFiles(copiedFiles);
            restoreAndCheck(restoreLog, "second");
        });
    }

    private void restoreAndCheck(Runnable restoreLog, String key) {
        scenario.stopNodesCleanly();
        scenario.forceRecovery(restoreLog, List.of());
        scenario.client.sleep(Duration.ofSeconds(20));
        scenario.client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, true, key));
        scenario.awaitBuild(scenario.submitBuild());

        assertThat(listPersonIds("p0", "p5")).isEmpty();
        assertThat(listPersonIds("corrected")).hasSize(50);
    }

    private long[] listPersonIds(String... persons) {
        return scenario.client
                .callWithRetries("query", api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery(persons)))
                .ids();
    }
}
