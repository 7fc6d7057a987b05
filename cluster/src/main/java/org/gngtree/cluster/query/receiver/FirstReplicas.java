package org.gngtree.cluster.query.receiver;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the first replica of each shard of one build, because a batch reaches nearly all shards, and the catalog takes microseconds for each.
 * The result only selects a relay. Any relay can call any worker, so an entry may be stale or lost, and threads need no lock.
 */
final class FirstReplicas {
    private volatile @Nullable String[] workers = {};

    /**
     * Returns the preferred worker by shard, for one step of one request; an empty name if the shard has no replica. It looks up one shard of
     * each worker, and the others only while that worker is not preferred.
     *
     * @param sorter returns replicas in the order of preference
     */
    IntFunction<String> createLookup(IntFunction<List<String>> replicaFunction, UnaryOperator<List<String>> sorter) {
        Set<String> preferredWorkers = new HashSet<>();
        return shard -> {
            @Nullable String[] known = workers;
            if (shard >= known.length) {
                known = Arrays.copyOf(known, 2 * shard + 1);
                workers = known;
            }
            String worker = known[shard];
            if (worker != null && preferredWorkers.contains(worker)) {
                return worker;
            }
            List<String> replicas = replicaFunction.apply(shard);
            if (replicas.isEmpty()) {
                return "";
            }
            known[shard] = replicas.getFirst();
            worker = sorter.apply(replicas).getFirst();
            preferredWorkers.add(worker);
            return worker;
        };
    }
}
