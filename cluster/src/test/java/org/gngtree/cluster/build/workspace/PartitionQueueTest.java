package org.gngtree.cluster.build.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionQueueTest {
    private static final List<Integer> PARTITIONS =
            IntStream.range(0, 12).boxed().toList();

    @Test
    void batchesShrinkTowardsTheEnd() {
        PartitionQueue queue = new PartitionQueue(PARTITIONS, _ -> 100, 10, 400);

        assertThat(Stream.generate(() -> queue.pollFirstBatch(2).size()).limit(6))
                .containsExactly(4, 4, 2, 1, 1, 0);
    }

    @Test
    void helperTakesEligiblePartitionsFromTheTail() {
        PartitionQueue queue = new PartitionQueue(PARTITIONS, _ -> 100, 10, 1200);

        assertThat(queue.pollLastBatch(4, index -> index % 2 == 0)).containsExactly(6, 8, 10);
        assertThat(queue.pollLastBatch(4, index -> index == 10)).isEmpty();
        assertThat(queue.getRemainingRowCount()).isEqualTo(900);
        assertThat(queue.pollFirstBatch(1)).containsExactly(0, 1, 2, 3, 4, 5, 7, 9, 11);
    }

    @Test
    void smallPartitionsShareABatch() {
        assertThat(new PartitionQueue(PARTITIONS, _ -> 1, 50, 400).pollFirstBatch(9))
                .isEqualTo(PARTITIONS);
    }
}
