package org.gngtree.cluster.query.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirstReplicasTest {
    private final FirstReplicas firstReplicas = new FirstReplicas();
    private final List<List<String>> replicasByShard =
            new ArrayList<>(List.of(List.of("a", "b"), List.of("a", "c"), List.of("b", "a"), List.of()));
    private final List<Integer> lookedUpShards = new ArrayList<>();

    @Test
    void looksUpOneShardOfEachPreferredWorker() {
        assertThat(listWorkers("none")).containsExactly("a", "a", "b", "");
        lookedUpShards.clear();

        assertThat(listWorkers("none")).containsExactly("a", "a", "b", "");
        assertThat(lookedUpShards).containsExactly(0, 2, 3);
    }

    @Test
    void followsTheHealthAndTheReplacementOfAWorker() {
        listWorkers("none");
        assertThat(listWorkers("a")).containsExactly("b", "c", "b", "");
        assertThat(listWorkers("none")).containsExactly("a", "a", "b", "");

        replicasByShard.set(0, List.of("d"));
        replicasByShard.set(1, List.of("e"));
        assertThat(listWorkers("none")).containsExactly("d", "e", "b", "");
    }

    private List<String> listWorkers(String unhealthyWorker) {
        IntFunction<String> lookup = firstReplicas.createLookup(
                shard -> {
                    lookedUpShards.add(shard);
                    return replicasByShard.get(shard);
                },
                replicas -> replicas.stream()
                        .sorted(Comparator.comparing(unhealthyWorker::equals))
                        .toList());
        return IntStream.range(0, replicasByShard.size()).mapToObj(lookup).toList();
    }
}
