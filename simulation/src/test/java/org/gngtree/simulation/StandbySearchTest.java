package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;

/** A worker's searches for another replica yield to its own. */
class StandbySearchTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final SimulatedCluster cluster = scenario.scripted.cluster;

    @Test
    void substituteSearchesAtALowPriorityOnlyUntilTheFirstReplicaCountsAsDown() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            List<String> replicas = scenario.getIndexBlob(0).replicas();
            Machine substitute = cluster.getNode(replicas.get(1)).getMachine();
            QueryRequest request =
                    QueryRequest.createRadius(scenario.scripted.dataset.getRow((int) scenario.readShardIds(0)[0]), 0);
            assertThat(countLowPrioritySlices(substitute, request)).isZero();

            cluster.getNode(replicas.getFirst()).getMachine().killProcess();
            assertThat(countLowPrioritySlices(substitute, request)).isPositive();

            scenario.scripted.client.sleep(Duration.ofMinutes(1));
            assertThat(countLowPrioritySlices(substitute, request)).isZero();
        });
    }

    private int countLowPrioritySlices(Machine machine, QueryRequest request) {
        int earlierCount = machine.getWorkCount(Scheduler.WorkClass.BATCH_QUERY);
        scenario.requireAnswer(cluster.getNode("coordinator-0"), request);
        return machine.getWorkCount(Scheduler.WorkClass.BATCH_QUERY) - earlierCount;
    }
}
