package org.gngtree.cluster.rows;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Assigns the chunks of one round to few workers, because a call costs as much as reading dozens of rows. It is a greedy set cover in one
 * pass: a chunk joins a call that has room, or else starts one on the replica that holds the most chunks of the round. Not thread-safe.
 */
final class ReplicaCover {
    /** A worker reads so many rows one after another, so a larger call would lengthen the round. */
    static final int PREFERRED_CALL_ROW_COUNT = 64;

    private final Predicate<String> isHealthy;
    private final Map<String, Integer> chunkCounts = new HashMap<>();
    private final Map<String, Integer> assignedRowCounts = new HashMap<>();
    private final Comparator<String> preference = Comparator.comparing(this::hasCallWithRoom)
            .thenComparingInt(worker -> -assignedRowCounts.getOrDefault(worker, 0))
            .thenComparingInt(worker -> chunkCounts.getOrDefault(worker, 0));

    /** {@code replicaLists} has the replicas of each chunk of the round. Only workers that match {@code isHealthy} are assigned a chunk. */
    ReplicaCover(Collection<List<String>> replicaLists, Predicate<String> isHealthy) {
        this.isHealthy = isHealthy;
        replicaLists.forEach(replicas -> replicas.forEach(worker -> chunkCounts.merge(worker, 1, Integer::sum)));
    }

    /** Assigns {@code rowCount} rows of a chunk to one of its {@code replicas}, and returns them with that one first. */
    List<String> assignChunk(List<String> replicas, int rowCount) {
        List<String> ordered = new ArrayList<>(replicas);
        replicas.stream().filter(isHealthy).max(preference).ifPresent(worker -> {
            assignedRowCounts.merge(worker, rowCount, Integer::sum);
            Collections.rotate(ordered.subList(0, ordered.indexOf(worker) + 1), 1);
        });
        return ordered;
    }

    private boolean hasCallWithRoom(String worker) {
        return assignedRowCounts.getOrDefault(worker, PREFERRED_CALL_ROW_COUNT) < PREFERRED_CALL_ROW_COUNT;
    }
}
