package org.gngtree.cluster.speed;

import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.gngtree.cluster.rpc.StragglerMonitor;

/** Collects this node's next {@link SpeedReport}, and holds the leader's conclusions from those of all nodes. Thread-safe. */
public final class NodeSpeeds implements StragglerMonitor {
    private final Set<String> overdueNodes = ConcurrentHashMap.newKeySet();
    private final Set<String> stragglers = ConcurrentHashMap.newKeySet();
    private final Set<String> lateSearchNodes = ConcurrentHashMap.newKeySet();
    private volatile LocalState localState = LocalState.STARTED;
    private volatile Set<String> slowNodes = Set.of();
    private volatile Set<String> slowSearchNodes = Set.of();
    private volatile Set<String> startingNodes = Set.of();

    @Override
    public void reportOverdueCall(String node) {
        overdueNodes.add(node);
    }

    @Override
    public void reportLostRace(String node) {
        stragglers.add(node);
    }

    @Override
    public boolean isSlow(String node) {
        return slowNodes.contains(node);
    }

    /** Returns whether queries avoid {@code node}. Those of a slow node that answers them in time stay there. */
    public boolean isSlowForSearches(String node) {
        return slowSearchNodes.contains(node);
    }

    /** Returns the monitor of searches. They are hedged so early that a lost race does not make a node slow. */
    public StragglerMonitor createSearchMonitor(Predicate<String> isSuspected) {
        return new StragglerMonitor() {
            @Override
            public void reportOverdueCall(String node) {
                NodeSpeeds.this.reportOverdueCall(node);
                lateSearchNodes.add(node);
            }

            @Override
            public void reportLostRace(String node) {
                lateSearchNodes.add(node);
            }

            @Override
            public boolean isSlow(String node) {
                return isSlowForSearches(node) || isSuspected.test(node);
            }
        };
    }

    /** Returns whether queries should reach {@code node} only if no other replica can answer. */
    public boolean isStarting(String node) {
        return startingNodes.contains(node);
    }

    public boolean hasStartingNodes() {
        return !startingNodes.isEmpty();
    }

    public void setLocalState(LocalState state) {
        localState = state;
    }

    public boolean hasLocalNodeStarted() {
        return localState == LocalState.STARTED;
    }

    public SpeedReport takeReport(String sender) {
        return new SpeedReport(
                sender,
                localState == LocalState.STARTING,
                drainNames(overdueNodes),
                drainNames(stragglers),
                drainNames(lateSearchNodes));
    }

    public void applyReply(Set<String> newSlowNodes, Set<String> newSlowSearchNodes, Set<String> newStartingNodes) {
        slowNodes = newSlowNodes;
        slowSearchNodes = newSlowSearchNodes;
        startingNodes = newStartingNodes;
    }

    /** {@code names} must not be a sorted set, whose copy fails if another thread shrinks it meanwhile. */
    private static Set<String> drainNames(Set<String> names) {
        Set<String> drained = new TreeSet<>(names);
        names.removeAll(drained);
        return drained;
    }

    /** The progress of this node's start. */
    public enum LocalState {
        /** It loads its indexes or warms up. */
        STARTING,
        /** It can answer at full speed, but peers may not know that yet. */
        ANNOUNCING,
        STARTED
    }
}
