package org.gngtree.cluster.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeSpeedsTest {
    /** A heartbeat and the reads of the latest catalog take reports at the same time. */
    @Test
    void concurrentReportsNameEveryOverdueNode() {
        int nodeCount = 200_000;
        NodeSpeeds speeds = new NodeSpeeds();
        Set<String> reportedNodes = ConcurrentHashMap.newKeySet();

        IntStream.range(0, nodeCount).parallel().forEach(index -> {
            speeds.reportOverdueCall("worker-" + index);
            reportedNodes.addAll(speeds.takeReport("sender", 1).overdueNodes());
        });

        assertThat(reportedNodes).hasSize(nodeCount);
    }
}
