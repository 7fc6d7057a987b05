package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.api.BuildState;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A build replaces the row files of few live workers, however many are late. */
class ReplacementLimitTest {
    private static final int WORKER_COUNT = 12;

    /** Exceeds the hedging delay of a pull and the timeout of a listing. */
    private static final Duration CALL_DELAY = Duration.ofSeconds(15);

    private final RowFileScenario scenario = new RowFileScenario(2, WORKER_COUNT);
    private final SimulatedCluster cluster = scenario.scripted.cluster;

    @Test
    void latePullsOfManyWorkersReplaceAtMostOneHolder() {
        scenario.runChecks(
                ExecutionPlan.RowFiles.ON_BUILDER,
                () -> assertThat(listReplacedHolders(
                                ShardLayout.SaveShardLayout.class, () -> delayCalls("build.pull-shard")))
                        .hasSizeLessThanOrEqualTo(1));
    }

    @Test
    void lateListingsAfterALossReplaceNoLiveHolder() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            String holder = scenario.getIndexBlob(0).replicas().getFirst();

            assertThat(listReplacedHolders(BuildSources.ChooseSources.class, () -> {
                        delayCalls("build.list-row-files");
                        cluster.getNode(holder).getMachine().killProcess();
                    }))
                    .containsExactly(holder);
        });
    }

    @Test
    void temporaryConnectionTimeoutsReplaceAtMostTwoLiveHolders() {
        scenario.runChecks(
                ExecutionPlan.RowFiles.ON_BUILDER,
                () -> assertThat(listReplacedHolders(
                                ShardLayout.SaveShardLayout.class, this::interruptWorkerConnections))
                        .hasSizeLessThanOrEqualTo(2));
    }

    @Test
    void temporaryConnectionTimeoutsOfAFirstBuildSortNoChunkAgain() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            long usualCount = countScratchFiles(() -> {});

            assertThat(countScratchFiles(this::interruptWorkerConnections)).isLessThanOrEqualTo(usualCount * 3 / 2);
        });
    }

    /** The calls of the queries time out before the builders start to pull. */
    @Test
    void temporaryConnectionTimeoutsOfQueriesSortNoChunkAgain() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            long usualCount = countScratchFiles(() -> {});

            assertThat(countScratchFiles(() -> {
                        interruptWorkerConnections();
                        cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofSeconds(6));
                        cluster.listNodes(SimulatedNode::isWorker).forEach(this::startQuery);
                    }))
                    .isLessThanOrEqualTo(usualCount * 3 / 2);
        });
    }

    private void startQuery(SimulatedNode receiver) {
        ScriptedCluster scripted = scenario.scripted;
        scripted.client.startTask(
                () -> scripted.queries.sendQuery(receiver, scripted.queries.createFullRadiusQuery(), false, 1));
    }

    /** Runs a build from the chunks with {@code fault} after its pass, and returns the number of its sorted runs, which one core keeps in files. */
    private long countScratchFiles(Runnable fault) {
        AtomicBoolean hasPassEnded = new AtomicBoolean();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof ShardLayout.SaveShardLayout && !hasPassEnded.getAndSet(true)) {
                    fault.run();
                }
            }
        });
        scenario.scripted.client.sleep(Duration.ofMinutes(1));
        scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
        return cluster.getNodes().stream()
                .flatMap(node -> node.getMachine().getDisk().getFiles().keySet().stream())
                .filter(name -> name.startsWith("tmp-"))
                .count();
    }

    /** Blocks the packets between workers for 7 s. Their heartbeats continue. */
    private void interruptWorkerConnections() {
        Runnable removePartition = cluster.getNetwork()
                .addPartition((source, target) ->
                        source.startsWith("worker") && target.startsWith("worker") && !source.equals(target));
        scenario.scripted.client.startTask(() -> {
            scenario.scripted.client.sleep(Duration.ofSeconds(7));
            removePartition.run();
        });
    }

    private void delayCalls(String method) {
        cluster.getNetwork().delayCalls(_ -> true, method, CALL_DELAY);
    }

    /** Runs a rebuild with {@code fault} at the commit of {@code trigger}, and returns the workers whose row files the catalog has marked as lost. */
    private Set<String> listReplacedHolders(Class<? extends Command> trigger, Runnable fault) {
        Set<String> holders = new TreeSet<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && trigger.isInstance(command)) {
                    fault.run();
                }
                cluster.getCommittedCatalog()
                        .findActiveBuild()
                        .map(build -> build.sources())
                        .ifPresent(sources -> addLostHolders(sources, holders));
            }
        });
        scenario.scripted.importer.uploadDistinctRows(300);
        long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
        assertThat(scenario.scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        return holders;
    }

    private static void addLostHolders(BuildSources sources, Set<String> holders) {
        sources.findLostShards(sources.findGeneration()).stream()
                .mapToObj(sources.holders()::get)
                .forEach(holders::add);
    }
}
