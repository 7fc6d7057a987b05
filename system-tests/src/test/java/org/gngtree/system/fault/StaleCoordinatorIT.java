package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/**
 * A coordinator returns with a disk that lacks acknowledged writes, while the only other coordinator that has them is
 * down and the third lags. If it voted, the two would elect a leader without those writes.
 */
@FaultTest
class StaleCoordinatorIT {
    /** Many election timeouts, during which the two stale coordinators are alone. */
    private static final Duration ELECTION_OPPORTUNITY = Duration.ofSeconds(20);

    @Test
    void doesNotVoteWithOldDiskBeforeCatchingUp() throws Exception {
        runScenario(Fault.OLD_DISK);
    }

    @Test
    @FullSuiteOnly
    void doesNotVoteWithEmptyDiskBeforeCatchingUp() throws Exception {
        runScenario(Fault.EMPTY_DISK);
    }

    private static void runScenario(Fault fault) throws Exception {
        Scenario.runScenario("early_vote_" + fault.name().toLowerCase(Locale.ROOT), scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            NodeProcess leader = cluster.getLeader();
            List<NodeProcess> followers = new ArrayList<>(cluster.getCoordinators());
            followers.remove(leader);
            NodeProcess lagging = followers.get(0);
            NodeProcess restored = followers.get(1);
            fault.prepareFault(scenario, restored);
            cluster.isolateNodes(List.of(lagging));
            scenario.awaitWrites();
            scenario.awaitWrites();

            leader.killProcess();
            fault.injectFault(cluster, restored, Moment.COMMIT);
            cluster.getNetwork().resetConnections();
            cluster.getNetwork().healNetwork();
            scenario.logEvent("killed " + leader + "; " + fault + " on " + restored + "; reconnected " + lagging);
            Waiting.waitUntil(
                    restored + " to listen",
                    () -> cluster.findNodeStatus(restored).isPresent());
            scenario.requireQueries(cluster.getCoordinators(), () -> Thread.sleep(ELECTION_OPPORTUNITY));
            assertThat(cluster.findNodeStatus(restored).orElseThrow().voting())
                    .as("%s votes without having caught up", restored)
                    .isFalse();
            cluster.startNodes(cluster.getCoordinators());
        });
    }
}
