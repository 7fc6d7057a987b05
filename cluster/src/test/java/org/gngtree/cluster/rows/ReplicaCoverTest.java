package org.gngtree.cluster.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ReplicaCoverTest {
    private static final List<List<String>> REPLICA_LISTS =
            List.of(List.of("a", "b", "shared"), List.of("c", "shared", "d"), List.of("b", "shared", "a"));

    @Test
    void callsOnlyTheWorkerThatHoldsAllChunks() {
        assertThat(assignChunks(REPLICA_LISTS, 1, _ -> true)).containsOnly("shared");
    }

    @Test
    void skipsUnhealthyWorkersUnlessNoOtherIsLeft() {
        assertThat(assignChunks(REPLICA_LISTS, 1, worker -> !worker.equals("shared")))
                .containsExactly("a", "c", "a");
        assertThat(assignChunks(REPLICA_LISTS, 1, _ -> false)).containsExactly("a", "c", "b");
    }

    @Test
    void dividesManyRowsEvenlyAmongAllReplicas() {
        List<List<String>> replicaLists = Collections.nCopies(6, List.of("a", "b", "c"));

        assertThat(assignChunks(replicaLists, ReplicaCover.PREFERRED_CALL_ROW_COUNT, _ -> true))
                .containsExactly("a", "b", "c", "a", "b", "c");
    }

    private static List<String> assignChunks(
            List<List<String>> replicaLists, int rowCount, Predicate<String> isHealthy) {
        ReplicaCover cover = new ReplicaCover(replicaLists, isHealthy);
        return replicaLists.stream()
                .map(replicas -> {
                    List<String> ordered = cover.assignChunk(replicas, rowCount);
                    assertThat(ordered).containsExactlyInAnyOrderElementsOf(replicas);
                    return ordered.getFirst();
                })
                .toList();
    }
}
