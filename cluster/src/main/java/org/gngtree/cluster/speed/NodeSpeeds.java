package org.gngtree.cluster.speed;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.rpc.StragglerMonitor;
import org.jspecify.annotations.Nullable;

/** Collects this node's next {@link SpeedReport}, and holds the leader's conclusions from those of all nodes. Thread-safe. */
public final class NodeSpeeds implements StragglerMonitor {
    private final Set<String> overdueNodes = ConcurrentHashMap.newKeySet();
    private final Set<String> stragglers = ConcurrentHashMap.newKeySet();
    private final Set<String> lateSearchNodes = ConcurrentHashMap.newKeySet();
    private volatile BooleanSupplier isRefusingQueries = () -> false;
    private volatile LocalState localState = LocalState.STARTED;
    private volatile Set<String> slowNodes = Set.of();
    private volatile Map<String, Integer> shedQuarterCounts = Map.of();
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

    /** Returns whether {@code node} sheds the searches of all its shards. A slow node that answers them in time keeps them. */
    public boolean isSlowForSearches(String node) {
        return shedQuarterCounts.getOrDefault(node, 0) == SearchShedding.QUARTER_COUNT;
    }

    /** Returns whether {@code node} sheds the searches of any shard. */
    public boolean isShedding(String node) {
        return shedQuarterCounts.containsKey(node);
    }

    /** Returns whether {@code node} sheds the searches of index {@code indexName}. The names of consecutive shards are in different quarters. */
    public boolean isShed(String node, String indexName) {
        return Math.floorMod(indexName.hashCode(), SearchShedding.QUARTER_COUNT)
                < shedQuarterCounts.getOrDefault(node, 0);
    }

    /** Reports that a search of ordinary cost on {@code node} took far longer than usual, or was refused. */
    public void reportLateSearch(String node) {
        lateSearchNodes.add(node);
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

    /** Makes the reports tell whether {@code condition} holds, which means that this node refuses single queries. */
    public void detectRefusalsWith(BooleanSupplier condition) {
        isRefusingQueries = condition;
    }

    public void setLocalState(LocalState state) {
        localState = state;
    }

    public boolean hasLocalNodeStarted() {
        return localState == LocalState.STARTED;
    }

    public SpeedReport takeReport(String sender, int featureLevel) {
        return new SpeedReport(
                sender,
                localState == LocalState.STARTING,
                drainNames(overdueNodes),
                drainNames(stragglers),
                drainNames(lateSearchNodes),
                (featureLevel >= FeatureLevels.LEVEL_2 && isRefusingQueries.getAsBoolean()) ? true : null);
    }

    /** Takes the leader's conclusions. Without {@code newQuarterCounts}, only {@code slowSearchNodes} shed searches. */
    public void applyReply(
            Set<String> newSlowNodes,
            Set<String> slowSearchNodes,
            @Nullable Map<String, Integer> newQuarterCounts,
            Set<String> newStartingNodes) {
        slowNodes = newSlowNodes;
        shedQuarterCounts = newQuarterCounts != null
                ? newQuarterCounts
                : slowSearchNodes.stream().collect(Collectors.toMap(name -> name, _ -> SearchShedding.QUARTER_COUNT));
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
