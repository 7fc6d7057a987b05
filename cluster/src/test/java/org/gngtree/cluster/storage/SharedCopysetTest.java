package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every worker stores equal shards, with the real placement. */
class SharedCopysetTest {
    private static final int SHARD_ROW_COUNT = 1000;

    @ParameterizedTest
    @CsvSource({"30, 3", "30, 5", "66, 3"})
    void lossOfAnyTwoWorkersAddsAtMostHalfTheShardsOfAWorkerToAnother(int workerCount, int zoneCount) {
        int shardCount = 24;
        List<List<String>> shards = placeShards(workerCount, zoneCount, shardCount, /* slowWorkerCount= */ 4);

        for (int first = 0; first < workerCount; first++) {
            for (int second = 0; second < first; second++) {
                Set<String> lostWorkers = Set.of("worker-" + first, "worker-" + second);
                Map<String, Integer> addedCounts = new HashMap<>();
                for (List<String> replicas : shards) {
                    if (lostWorkers.contains(replicas.getFirst())) {
                        addedCounts.merge(replicas.get(lostWorkers.contains(replicas.get(1)) ? 2 : 1), 1, Integer::sum);
                    }
                }
                assertThat(addedCounts.values())
                        .as("without %s", lostWorkers)
                        .allMatch(count -> count <= shardCount / 2);
            }
        }
    }

    @Test
    void workerWithTwelveShardsUsesFourCopysets() {
        List<List<String>> shards = placeShards(60, 3, 12, /* slowWorkerCount= */ 0);

        assertThat(shards.stream().map(Set::copyOf).collect(Collectors.toSet())).hasSize(4 * 60 / 3);
    }

    /** Returns the replicas of each shard in the order of failover. */
    private static List<List<String>> placeShards(int workerCount, int zoneCount, int shardCount, int slowWorkerCount) {
        Placement placement =
                Placement.createForIndexFiles(PlacementTest.createWorkers(workerCount, zoneCount), workerCount);
        Random random = new Random(1);
        List<String> slowWorkers = random.ints(slowWorkerCount, 0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList();
        List<List<String>> shards = new ArrayList<>();
        IntStream.range(0, workerCount).mapToObj(index -> "worker-" + index).forEach(builder -> {
            var selector =
                    new IndexCopysetSelector(random.nextInt(), (long) shardCount * SHARD_ROW_COUNT, SHARD_ROW_COUNT);
            List<List<String>> orders = placement.listFailoverOrders(builder);
            for (int shard = 0; shard < shardCount; shard++) {
                List<String> order = orders.get(selector.selectOrder(orders, SHARD_ROW_COUNT, List.of(), slowWorkers));
                shards.add(List.of(builder, order.getFirst(), order.getLast()));
            }
        });
        return shards;
    }
}
