package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.api.BuildState;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Counts the work of rebuilds whose tasks take as long as those of millions of rows. */
class RebuildWorkTest {
    private static final List<String> SLOW_WORKERS = List.of("worker-0", "worker-1");

    @Test
    void workersWithAThirdOfTheSpeedGetAtMostHalfTheirPassTasks() {
        requireFewerPassTasks(/* dimension= */ 128);
    }

    @Test
    @ExpectedToFail("K750: the pass measures no holder with fewer than four slices, so a slow one keeps its share")
    void slowWorkersWithFewSlicesGetAtMostHalfTheirPassTasks() {
        requireFewerPassTasks(/* dimension= */ 2);
    }

    private static void requireFewerPassTasks(int dimension) {
        Map<String, Integer> usualCounts = countPassTasks(dimension, 1);
        Map<String, Integer> slowCounts = countPassTasks(dimension, 3);

        assertThat(SLOW_WORKERS)
                .allSatisfy(worker -> assertThat(2 * slowCounts.getOrDefault(worker, 0))
                        .as("twice the pass tasks of %s", worker)
                        .isLessThanOrEqualTo(usualCounts.get(worker)));
    }

    /** The workers are equal, and differ only in their row files and in the random durations of their tasks. */
    @Test
    void rebuildsWithoutAFaultReplaceNoRowFile() {
        RowFileScenario scenario = new RowFileScenario(2, 12);
        SimulatedCluster cluster = scenario.scripted.cluster;
        List<Integer> replacedShards = new ArrayList<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof BuildSources.ReplaceRowFiles replacement) {
                    replacedShards.addAll(replacement.shardIndexes());
                }
            }
        });
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(2000));
            for (int buildIndex = 0; buildIndex < 20; buildIndex++) {
                runRebuild(scenario);

                assertThat(replacedShards)
                        .as("replaced row files of rebuild %d", buildIndex)
                        .isEmpty();
            }
        });
    }

    /** A sort slot holds about 120 of the 3,000 rows, and one call per slot takes 18 to 20 calls per pass. */
    @Test
    void scanTakesFewerCallsThanSorts() {
        RowFileScenario scenario = new RowFileScenario(128, 3);
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.destroyFile(
                    BlobNames.getSiblingName(scenario.getIndexBlob(0).name(), BlobKind.ROWS));
            scenario.takeCallCount("build.run.SortBySubtree");

            runRebuild(scenario);

            int passCount = scenario.getCallCount("build.sort-row-files") / 3;
            assertThat(scenario.getCallCount("build.run.SortBySubtree")).isBetween(passCount, 14 * passCount);
        });
    }

    /** Returns the pass tasks of one rebuild by worker, if the work of {@link #SLOW_WORKERS} takes {@code slowdown} times as long. */
    private static Map<String, Integer> countPassTasks(int dimension, int slowdown) {
        RowFileScenario scenario = new RowFileScenario(dimension, 8);
        SimulatedCluster cluster = scenario.scripted.cluster;
        Map<String, Integer> taskCounts = new TreeMap<>();
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            cluster.getNodes()
                    .forEach(node -> node.getMachine()
                            .setBackgroundSlowdown(200 * (SLOW_WORKERS.contains(node.getName()) ? slowdown : 1)));
            long buildId = runRebuild(scenario);
            scenario.scripted
                    .client
                    .callWithRetries("profile", api -> api.getBuildProfile(buildId))
                    .nodes()
                    .forEach(node -> node.spans().stream()
                            .filter(span -> span.name().equals("SortBySubtree"))
                            .forEach(_ -> taskCounts.merge(node.name(), 1, Integer::sum)));
        });
        return taskCounts;
    }

    private static long runRebuild(RowFileScenario scenario) {
        scenario.scripted.importer.uploadDistinctRows(30);
        long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
        assertThat(scenario.scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        return buildId;
    }
}
