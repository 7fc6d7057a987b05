package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One builder stores 24 equal shards in each night. It has four copysets, and thus eight substitutes. */
class IndexCopysetSelectorTest {
    private static final int SHARD_COUNT = 24;
    private static final int SHARD_ROW_COUNT = 1000;
    private static final List<List<String>> ORDERS = Stream.of("ab", "cd", "ef", "gh", "ba", "dc", "fe", "hg")
            .map(names -> List.of(names.split("")))
            .toList();

    private final Random random = new Random(1);
    private List<List<String>> replicasByShard = Collections.nCopies(SHARD_COUNT, List.of());

    @Test
    void changingSlowWorkersConcentrateNoShardsOnOneSubstitute() {
        for (int night = 0; night < 100; night++) {
            runNight(random.ints(3, 0, ORDERS.size())
                    .mapToObj(index -> ORDERS.get(index).getFirst())
                    .toList());

            assertThat(replicasByShard.stream()
                            .collect(Collectors.groupingBy(replicas -> replicas.get(1), Collectors.counting()))
                            .values())
                    .allMatch(shardCount -> shardCount <= 5);
        }
    }

    @Test
    void oneSlowWorkerGetsNoReplica() {
        runNight(List.of());
        runNight(List.of("c"));

        assertThat(replicasByShard).noneMatch(replicas -> replicas.contains("c"));
    }

    @Test
    void nightWithoutSlowWorkersKeepsEveryReplicaAndItsRank() {
        runNight(List.of("a", "d", "e"));
        List<List<String>> previous = replicasByShard;

        runNight(List.of());

        assertThat(replicasByShard).containsExactlyInAnyOrderElementsOf(previous);
    }

    /** Stores the shards in a random order. */
    private void runNight(List<String> slowWorkers) {
        IndexCopysetSelector selector =
                new IndexCopysetSelector(random.nextInt(), SHARD_COUNT * SHARD_ROW_COUNT, SHARD_ROW_COUNT);
        List<List<String>> bases = new ArrayList<>(replicasByShard);
        Collections.shuffle(bases, random);
        replicasByShard = bases.stream()
                .map(base -> ORDERS.get(selector.selectOrder(ORDERS, SHARD_ROW_COUNT, base, slowWorkers)))
                .map(order -> List.of("builder", order.getFirst(), order.getLast()))
                .toList();
    }
}
