package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.TestDirectories;
import org.junit.jupiter.api.Test;

/** A vote needs three fsyncs in sequence, which here take longer than the default election timeout. */
@FaultTest
class SlowCoordinatorDiskIT {
    @Test
    @FullSuiteOnly
    void electsLeaderWhileEveryFsyncTakesOneSecond() throws Exception {
        try (ProcessCluster cluster =
                new ProcessCluster(TestDirectories.createRunDirectory("slow_coordinator_disks"), 0)) {
            for (NodeProcess coordinator : cluster.getCoordinators()) {
                coordinator.getFaults().setSyncDelay(Duration.ofSeconds(1));
            }

            cluster.startNodes(cluster.getCoordinators());

            assertThat(cluster.getCoordinators()).contains(cluster.getLeader());
        }
    }
}
