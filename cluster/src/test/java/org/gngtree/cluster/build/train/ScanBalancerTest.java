package org.gngtree.cluster.build.train;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.gngtree.cluster.build.workspace.PartitionShares;
import org.junit.jupiter.api.Test;

class ScanBalancerTest {
    private final ScanBalancer balancer = new ScanBalancer();

    @Test
    void slowWorkerKeepsItsReducedShareOnceThePassesAreBalanced() {
        balancer.recordPass(Map.of("a", 4.0, "b", 4.0, "c", 9.2));
        balancer.recordPass(Map.of("a", 4.0, "b", 4.0, "c", 4.6));

        assertThat(balancer.getShares().shareByWorker()).containsOnlyKeys("c");
        assertThat(balancer.getShares().findShare("c")).isBetween(0.499, 0.501);
    }

    @Test
    void shortPassMovesNoPartition() {
        balancer.recordPass(Map.of("a", 0.01, "b", 0.01, "c", 0.2));

        assertThat(balancer.getShares()).isEqualTo(PartitionShares.UNCHANGED);
    }
}
