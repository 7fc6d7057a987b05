package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Counts the shards and replicas of twelve workers, whose shards take seconds. */
class SpeedPlacementTest {
    private static final int WORKER_COUNT = 12;
    private static final int USUAL_SLOWDOWN = 400;
    private static final String SLOW_WORKER = "worker-3";

    private RowFileScenario scenario;
    private SimulatedCluster cluster;

    @Test
    void equalWorkersBuildTheirOwnShards() {
        createScenario(ScriptedCluster.SEED);
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            setSlowdowns(1);

            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);

            List<String> builders = listPlannedBuilders();
            assertThat(IntStream.range(0, builders.size()))
                    .filteredOn(index -> !listReplicas(index).getFirst().equals(builders.get(index)))
                    .hasSizeLessThan(builders.size() / 25);
        });
    }

    @Test
    void slowWorkerShedsReplicasAtOnceAndShardsInTheNextNight() {
        checkShedding(4, ScriptedCluster.SEED);
    }

    /** About one seed in three fails, and the first failure ends the test. */
    @Test
    @ExpectedToFail("K750: a worker that is three times as slow keeps too many of its replicas or shards")
    void workerWithAThirdOfTheSpeedShedsReplicasAndShards() {
        LongStream.range(0, 20).forEach(offset -> checkShedding(3, ScriptedCluster.SEED + offset));
    }

    /** The worker becomes slow after the placement of the first night, so only its dispatcher can tell. */
    private void checkShedding(int slowdownFactor, long seed) {
        createScenario(seed);
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                    if (committed && command instanceof ShardLayout.SaveShardLayout) {
                        setSlowdowns(slowdownFactor);
                    }
                }
            });
            int meanShardCount = scenario.getVersion().shardCount() / WORKER_COUNT;

            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            assertThat(countStandbyReplicas()).isLessThan(2L * meanShardCount * 3 / 4);

            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            assertThat(countStandbyReplicas()).isLessThan(meanShardCount / 2);
            assertThat(listPlannedBuilders()).filteredOn(SLOW_WORKER::equals).hasSizeLessThan(meanShardCount * 3 / 4);
        });
    }

    private void createScenario(long seed) {
        scenario = new RowFileScenario(128, WORKER_COUNT, seed);
        cluster = scenario.scripted.cluster;
    }

    /** The work of {@link #SLOW_WORKER} takes {@code factor} times as long as that of the others. */
    private void setSlowdowns(int factor) {
        cluster.getNodes()
                .forEach(node -> node.getMachine()
                        .setBackgroundSlowdown(USUAL_SLOWDOWN * (node.getName().equals(SLOW_WORKER) ? factor : 1)));
    }

    private List<String> listPlannedBuilders() {
        return cluster.getCommittedCatalog()
                .shardLayouts()
                .get(scenario.getVersion().buildId())
                .builders();
    }

    private List<String> listReplicas(int shardIndex) {
        return scenario.getIndexBlob(shardIndex).replicas();
    }

    private long countStandbyReplicas() {
        return IntStream.range(0, scenario.getVersion().shardCount())
                .filter(index -> listReplicas(index).indexOf(SLOW_WORKER) > 0)
                .count();
    }
}
