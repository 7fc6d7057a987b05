package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ImportSession;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few rows have attributes of 1,000 bytes, and the others of one. A worker has one slot of {@link #TASK_BYTES} in each build pool. */
class UnevenAttributesTest {
    private static final int TASK_BYTES = 256 << 10;
    private static final String LONG_VALUE = "x".repeat(1000);

    private final List<MemoryBudget> budgets = new ArrayList<>();
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster(
            (descriptor, settings, runtime, log) -> {
                ClusterNode node = new ClusterNode(descriptor, settings, runtime, log, FeatureLevels.SUPPORTED);
                budgets.add(node.getMemoryBudget());
                node.start();
                return node.getApi();
            },
            ScriptedCluster.createShape(3, 3, ImportSession.MAX_CHUNK_BYTES, TASK_BYTES)));

    /** Only a sample of the rows shows long values that every chunk has a few of. */
    @ParameterizedTest
    @ValueSource(strings = {"last chunks", "every chunk", "correction"})
    void shardOfTheLargestRowsFitsATask(String source) {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 40, row -> switch (source) {
                case "last chunks" -> row >= 7600 ? LONG_VALUE : "p";
                case "every chunk" -> row % 20 == 0 ? LONG_VALUE : "p";
                default -> row % 20 == 0 ? "q" : "p";
            });
            if (source.equals("correction")) {
                scenario.buildVersion();
                scenario.updatePerson("q", LONG_VALUE, null);
            }

            long buildId = scenario.buildVersion().id();

            assertThat(scenario.cluster
                                    .getCommittedCatalog()
                                    .requireBuild(buildId)
                                    .subtreeRowLimit()
                            * LONG_VALUE.length())
                    .isBetween(TASK_BYTES / 2L, (long) TASK_BYTES);
            assertThat(scenario.buildVersion().rowFileRowCount()).isEqualTo(8000);
            scenario.checkPersons(LONG_VALUE);
            scenario.verifyVersions();
        });
    }

    /** Stands for a build or a repair with the shard size of release 0.5.0. The column files know nothing of the corrected values. */
    @Test
    void sortsAndShardsReserveTheRealSizeOfTheirPayloads() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 20, _ -> "p");
            scenario.buildVersion();
            scenario.updatePerson("p", LONG_VALUE, null);
            scenario.cluster.rewriteProposals(command -> command instanceof BuildCommands.StartBuild start
                    ? new BuildCommands.StartBuild(
                            start.buildId(),
                            2000,
                            start.contentHash(),
                            start.rowFileFormat(),
                            start.featureLevel(),
                            start.trainingVariant())
                    : command);
            Map<String, Long> peakBytes = new HashMap<>();

            // A retried submission can return after the build has ended.
            CompletableFuture<Void> build = scenario.client.startTask(scenario::buildVersion);
            while (!build.isDone()) {
                scenario.client.sleep(Duration.ofNanos(200_000));
                budgets.forEach(budget -> budget.listUsage()
                        .forEach(usage -> peakBytes.merge(usage.poolName(), usage.reservedBytes(), Math::max)));
            }

            assertThat(peakBytes.get("build_tasks")).isGreaterThan(3L * 1000 * LONG_VALUE.length());
            assertThat(peakBytes.get("sorts")).isGreaterThan(3L * 200 * LONG_VALUE.length());
            scenario.checkPersons(LONG_VALUE);
            scenario.verifyVersions();
        });
    }

    /** All 1 MB of attributes have ids of one block. A worker caches 512 KiB. */
    @Test
    void unindexedRowsWithLongAttributesStayCached() {
        scenario.runWithVersion(() -> {
            scenario.importFile("tail.csv", 5, _ -> LONG_VALUE);
            QueryRequest query = DeletionScenario.createPersonQuery(LONG_VALUE).withIncludeUnindexed(true);

            scenario.checkAnswer(query, scenario.client.callWithRetries("query", api -> api.runQuery(DATASET, query)));

            assertThat(budgets.stream()
                            .flatMap(budget -> budget.listUsage().stream())
                            .filter(usage -> usage.poolName().equals("tail_cache"))
                            .mapToLong(MemoryBudget.Usage::reservedBytes)
                            .sum())
                    .isGreaterThan(1000L * LONG_VALUE.length());
        });
    }
}
