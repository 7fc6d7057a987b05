package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fault of a night happens when the row files of the previous one are replaced. The scenario checks the digest. */
class SuccessiveLossesTest {
    /** A unit of background work takes 100 s, while the disk and the link pass the probe. */
    private static final int STRAGGLER_SLOWDOWN = 100_000;

    private final RowFileScenario scenario = new RowFileScenario(128, 12);
    private final SimulatedCluster cluster = scenario.scripted.cluster;

    /** The workers are in one zone, so each chunk keeps two replicas. */
    @ParameterizedTest
    @ValueSource(classes = {BuildSources.ChooseSources.class, ShardLayout.SaveShardLayout.class})
    void threeLostWorkersEachCostSeconds(Class<? extends Command> trigger) {
        // Each worker still has unbuilt shards when it is lost.
        cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofSeconds(3));
        requireNight(
                trigger,
                List.of(getMachine(0)::cutPower, getMachine(3)::killProcess, getMachine(6)::cutPower),
                /* maxSeconds= */ 60);
    }

    @ParameterizedTest
    @ValueSource(classes = {BuildSources.ChooseSources.class, ShardLayout.SaveShardLayout.class})
    void threeStragglersAfterALossCostUnderTwoMinutes(Class<? extends Command> trigger) {
        Runnable slowDown =
                () -> List.of(3, 6, 9).forEach(index -> getMachine(index).setBackgroundSlowdown(STRAGGLER_SLOWDOWN));
        requireNight(trigger, List.of(getMachine(0)::killProcess, slowDown), /* maxSeconds= */ 120);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneWayPartitionOfAHolderAfterALossCostsUnderAMinute(boolean blocksRequests) {
        Runnable cutOff = () -> cluster.getNetwork()
                .addPartition((source, target) -> source.startsWith("worker")
                        && target.startsWith("worker")
                        && !source.equals(target)
                        && (blocksRequests ? target : source).equals("worker-3"));
        requireNight(
                ShardLayout.SaveShardLayout.class, List.of(getMachine(0)::killProcess, cutOff), /* maxSeconds= */ 60);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "10, true"})
    void holderThatDeliversRowsIsReplacedOnlyForALongBacklog(int slowdown, boolean isReplaced) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Set<String> holders = new TreeSet<>();
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                    if (committed && command instanceof ShardLayout.SaveShardLayout) {
                        cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(60));
                        getMachine(3).setBackgroundSlowdown(60 * slowdown);
                    } else if (committed && command instanceof BuildSources.ReplaceRowFiles replacement) {
                        replacement
                                .shardIndexes()
                                .forEach(index -> holders.add(
                                        scenario.getIndexBlob(index).replicas().getFirst()));
                    }
                }
            });

            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);

            assertThat(holders).isEqualTo(isReplaced ? Set.of("worker-3") : Set.of());
        });
    }

    private Machine getMachine(int workerIndex) {
        return cluster.getNode("worker-" + workerIndex).getMachine();
    }

    /** Injects the first of {@code faults} at the commit of {@code trigger}. */
    private void requireNight(Class<? extends Command> trigger, List<Runnable> faults, int maxSeconds) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.scripted.importer.uploadDistinctRows(300);
            Queue<Runnable> remaining = new ArrayDeque<>(faults);
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                    if (committed
                            && !remaining.isEmpty()
                            && (trigger.isInstance(command) || command instanceof BuildSources.ReplaceRowFiles)) {
                        remaining.remove().run();
                    }
                }
            });

            BuildStatus status =
                    scenario.scripted.builds.awaitBuild(scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));

            assertThat(status.state()).isEqualTo(BuildState.COMMITTED);
            assertThat(remaining).isEmpty();
            assertThat(Stream.of("partition", "shards")
                            .mapToDouble(phase -> status.phaseSeconds().getOrDefault(phase, 0.0))
                            .sum())
                    .as("simulated seconds of the phases that read row files")
                    .isLessThan(maxSeconds);
            assertThat(status.rowFileRowCount()).isGreaterThanOrEqualTo(RowFileScenario.ROW_COUNT / 2);
        });
    }
}
