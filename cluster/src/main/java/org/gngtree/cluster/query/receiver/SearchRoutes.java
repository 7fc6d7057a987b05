package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.gngtree.api.QueryPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.RecentCatalogs;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.jspecify.annotations.Nullable;

/** What this node knows about the ways to the workers, shared by all its queries. Thread-safe. */
final class SearchRoutes {
    /** The first calls open connections and run uncompiled code on every worker, so hedging them would only add load. */
    private static final Duration INITIAL_LATENCY = Duration.ofMillis(500);

    /**
     * A replica without row and cell files needs many times the work, so these delays exceed what a saturated worker takes to answer a
     * progress check. Shorter ones sustain an overload; see journal/rebuild-under-load.md.
     */
    private static final HedgePolicy WORKER_HEDGE = new HedgePolicy(Duration.ofMillis(300), 4, Duration.ofMillis(300));

    /** A relay hedges its own calls first, and a duplicate repeats the work of a whole group. */
    private static final HedgePolicy RELAY_HEDGE = new HedgePolicy(Duration.ofMillis(350), 4, Duration.ofMillis(450));

    private static final int MAX_REMEMBERED_BUILD_COUNT = 16;

    private final NodeContext node;
    private final InputRows inputRows;
    private final WorkerLatencies workerLatencies;
    private final WorkerLatencies relayLatencies;
    private final RecentCatalogs recentCatalogs;
    private final Map<BuildKey, FirstReplicas> firstReplicasByBuild = new ConcurrentHashMap<>();
    private volatile @Nullable CachedGroups cachedGroups;

    SearchRoutes(NodeContext node, InputRows inputRows, BooleanSupplier isOverloaded) {
        this.inputRows = inputRows;
        this.node = node;
        workerLatencies = new WorkerLatencies(node.scheduler(), WORKER_HEDGE)
                .assumeLatency(INITIAL_LATENCY)
                .detectOverloadWith(isOverloaded);
        relayLatencies = new WorkerLatencies(node.scheduler(), RELAY_HEDGE)
                .assumeLatency(INITIAL_LATENCY)
                .detectOverloadWith(isOverloaded);
        inputRows.detectOverloadWith(isOverloaded);
        recentCatalogs = new RecentCatalogs(node);
    }

    InputRows getInputRows() {
        return inputRows;
    }

    RecentCatalogs getRecentCatalogs() {
        return recentCatalogs;
    }

    FirstReplicas getFirstReplicas(BuildKey build) {
        if (firstReplicasByBuild.size() > MAX_REMEMBERED_BUILD_COUNT) {
            firstReplicasByBuild.clear();
        }
        return firstReplicasByBuild.computeIfAbsent(build, _ -> new FirstReplicas());
    }

    WorkerLatencies getWorkerLatencies() {
        return workerLatencies;
    }

    WorkerLatencies getRelayLatencies() {
        return relayLatencies;
    }

    /** Returns the workers to which the default plan sends a query's calls. */
    List<String> listFirstHops() {
        Catalog catalog = node.getCatalog();
        RelayGroups groups = getRelayGroups(catalog);
        return usesRelays(catalog, QueryPlan.DEFAULT)
                ? groups.listRelays().stream().filter(groups::isWorker).toList()
                : groups.getWorkers();
    }

    RelayGroups getRelayGroups(Catalog catalog) {
        CachedGroups cached = cachedGroups;
        if (cached == null || !cached.members.equals(catalog.members())) {
            cached = new CachedGroups(catalog.members(), RelayGroups.create(catalog, node.getName()));
            cachedGroups = cached;
        }
        return cached.groups;
    }

    /** By default, queries use relays once the workers exceed two levels of a reduce tree. */
    boolean usesRelays(Catalog catalog, QueryPlan plan) {
        int workerCount = getRelayGroups(catalog).getWorkers().size();
        int fanOut = node.settings().reduceFanOut();
        return switch (Objects.requireNonNullElse(plan.fanOut(), QueryPlan.FanOut.AUTOMATIC)) {
            case AUTOMATIC -> workerCount > fanOut * fanOut;
            case DIRECT -> false;
            case RELAY -> workerCount > 0;
        };
    }

    /** Returns the replicas of {@code index}, starting at {@code replicaIndex}, with those last that are unhealthy or shed it. */
    List<String> orderReplicas(Blob index, int replicaIndex) {
        List<String> replicas = index.replicas();
        List<String> rotated = replicas;
        if (replicaIndex > 0) {
            rotated = new ArrayList<>(replicas);
            Collections.rotate(rotated, -replicaIndex);
        }
        return node.peers()
                .orderForQueries(
                        rotated, name -> node.catalogClient().getSpeeds().isShed(name, index.name()));
    }

    List<String> orderRelays(List<String> relays) {
        return node.peers().orderForQueries(relays, node.catalogClient().getSpeeds()::isShedding);
    }

    private record CachedGroups(Map<String, Member> members, RelayGroups groups) {}
}
