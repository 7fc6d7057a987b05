package org.gngtree.system.fault;

import java.util.List;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/** Five coordinators, of which two fail at once, while a worker with a slow disk is drained. */
@FaultTest
class FiveCoordinatorIT {
    @Test
    @FullSuiteOnly
    void toleratesTwoFailuresAndRestartsFromFour() throws Exception {
        Scenario.runScenario("five_coordinators", 5, 0, scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            NodeProcess leader = cluster.getLeader();
            NodeProcess follower = cluster.getCoordinators().stream()
                    .filter(coordinator -> !coordinator.equals(leader))
                    .findFirst()
                    .orElseThrow();
            NodeProcess drained = cluster.getWorkers().getFirst();
            scenario.requireQueries(List.of(leader, follower, drained), () -> {
                Fault.SLOW_DISK.injectFault(cluster, drained, Moment.IMPORT);
                cluster.sendAdminRequest("PUT", "/v1/nodes/" + drained + "/draining?enabled=true");
                scenario.awaitMoment(Moment.SHARDS);
                Fault.POWER_LOSS.injectFault(cluster, follower, Moment.SHARDS);
                Fault.INBOUND_PARTITION.injectFault(cluster, leader, Moment.SHARDS);
                scenario.logEvent(
                        "draining " + drained + "; " + follower + " lost power; " + leader + " receives nothing");
                scenario.awaitWrites();
            });
            Fault.SLOW_DISK.endFault(scenario, drained);

            // The follower, which has missed commits, replaces a coordinator that has them.
            List<NodeProcess> absent = List.of(cluster.getLeader());
            List<NodeProcess> running = cluster.getNodesExcept(List.of(follower));
            NodeProcess.killProcesses(running);
            for (NodeProcess node : running) {
                node.getDisk().discardUnsyncedWrites();
            }
            scenario.logEvent("all nodes lost power; " + absent + " stays down");
            cluster.startNodes(cluster.getNodesExcept(absent));
            scenario.requireQueries(absent, scenario::awaitWrites);
            cluster.startNodes(absent);
            Waiting.waitUntil(drained + " to be empty", () -> cluster.getBlobCount(drained) == 0);
        });
    }
}
