package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** One builder stores 24 equal shards in each night. It has four or eight copysets, and twice as many substitutes. */
@ParameterizedClass(name = "{0} copysets")
@CsvSource({"4, 5", "8, 2"})
class IndexCopysetSelectorTest {
    private static final int SHARD_COUNT = 24;
    private static final int SHARD_ROW_COUNT = 1000;

    private final List<List<String>> orders;
    private final int maxSubstituteShardCount;
    private final Random random = new Random(1);
    private List<List<String>> replicasByShard = Collections.nCopies(SHARD_COUNT, List.of());

    IndexCopysetSelectorTest(int copysetCount, int maxSubstituteShardCount) {
        List<List<String>> copysets = Stream.of("ab", "cd", "ef", "gh", "ij", "kl", "mn", "op")
                .limit(copysetCount)
                .map(names -> List.of(names.split("")))
                .toList();
        this.orders = Stream.concat(copysets.stream(), copysets.stream().map(List::reversed))
                .toList();
        this.maxSubstituteShardCount = maxSubstituteShardCount;
    }

    @Test
    void changingSlowWorkersConcentrateNoShardsOnOneSubstitute() {
        for (int night = 0; night < 100; night++) {
            runNight(random.ints(3, 0, orders.size())
                    .mapToObj(index -> orders.get(index).getFirst())
                    .toList());

            assertThat(replicasByShard.stream()
                            .collect(Collectors.groupingBy(replicas -> replicas.get(1), Collectors.counting()))
                            .values())
                    .allMatch(shardCount -> shardCount <= maxSubstituteShardCount);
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
                .map(base -> orders.get(selector.selectOrder(orders, SHARD_ROW_COUNT, base, slowWorkers)))
                .map(order -> List.of("builder", order.getFirst(), order.getLast()))
                .toList();
    }
}
