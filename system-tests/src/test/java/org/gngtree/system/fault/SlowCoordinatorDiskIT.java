package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/** The fault delays the fsyncs of files but not of directories, so a vote waits for one, which exceeds the default timeout. */
@FaultTest
class SlowCoordinatorDiskIT {
    @Test
    @FullSuiteOnly
    void electsLeaderWhileFsyncsExceedTwoSeconds() throws Exception {
        try (ProcessCluster cluster =
                new ProcessCluster(TestDirectories.createRunDirectory("slow_coordinator_disks"), 0)) {
            for (NodeProcess coordinator : cluster.getCoordinators()) {
                coordinator.getFaults().setSyncDelay(Duration.ofMillis(2100));
            }

            cluster.startNodes(cluster.getCoordinators());

            assertThat(cluster.getCoordinators()).contains(cluster.getLeader());
        }
    }

    /** A flush takes 3 s, which is too short to count as a stall. */
    @Test
    @FullSuiteOnly
    void leaderWithTheOnlySlowDiskStepsDown() throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(TestDirectories.createRunDirectory("slow_leader_disk"), 0)) {
            cluster.startNodes(cluster.getCoordinators());
            NodeProcess leader = cluster.getLeader();

            leader.getFaults().setSyncDelay(Duration.ofMillis(1500));

            Waiting.waitUntil("another leader", () -> {
                cluster.sendAdminRequest("GET", "/v1/builds");
                return !cluster.getLeader().equals(leader);
            });
        }
    }

    /** A restart of the two survivors would not help, because each would wait for the third. */
    @Test
    @FullSuiteOnly
    void electsLeaderAfterFsyncsHaveSlowedDown() throws Exception {
        try (ProcessCluster cluster =
                new ProcessCluster(TestDirectories.createRunDirectory("slowed_coordinator_disks"), 0)) {
            cluster.startNodes(cluster.getCoordinators());
            NodeProcess leader = cluster.getLeader();
            for (NodeProcess coordinator : cluster.getCoordinators()) {
                coordinator.getFaults().setSyncDelay(Duration.ofMillis(2100));
            }

            leader.killProcess();

            assertThat(cluster.getLeader()).isNotEqualTo(leader);
        }
    }
}
