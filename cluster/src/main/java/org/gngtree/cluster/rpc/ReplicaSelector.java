package org.gngtree.cluster.rpc;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the replicas for one run of a {@link Scatter}, and bounds the nodes whose items move to others. Not thread-safe. */
final class ReplicaSelector {
    /** Three replicas tolerate this many faulty nodes. More nodes that stall or refuse calls indicate an overload of the cluster. */
    private static final int MAX_FAULTY_NODE_COUNT = 2;

    private final BooleanSupplier budget;
    private final Predicate<String> isStalled;
    private final Predicate<String> isSlow;
    private final Set<String> faultyNodes = new HashSet<>();
    private final Map<String, Boolean> diversionsByStalledNode = new HashMap<>();

    ReplicaSelector(BooleanSupplier budget, Predicate<String> isStalled, Predicate<String> isSlow) {
        this.budget = budget;
        this.isStalled = isStalled;
        this.isSlow = isSlow;
    }

    /** Returns the first of {@code replicas} outside {@code excludedNodes}, or a healthy later one if it is stalled and the budget allows it. */
    @Nullable
    String findReplica(List<String> replicas, Set<String> excludedNodes) {
        String stalledReplica = null;
        for (String replica : replicas) {
            if (excludedNodes.contains(replica)) {
                continue;
            }
            if (isStalled.test(replica)) {
                stalledReplica = Objects.requireNonNullElse(stalledReplica, replica);
            } else if (stalledReplica == null) {
                return replica;
            } else if (!isSlow.test(replica)) {
                return diversionsByStalledNode.computeIfAbsent(stalledReplica, this::tryAdmitFailover)
                        ? replica
                        : stalledReplica;
            }
        }
        return stalledReplica;
    }

    /** Returns whether items may move away from {@code node}, which is stalled, overdue or has refused them. */
    boolean tryAdmitFailover(String node) {
        if (faultyNodes.size() < MAX_FAULTY_NODE_COUNT) {
            faultyNodes.add(node);
        }
        return faultyNodes.contains(node) || budget.getAsBoolean();
    }
}
