package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Explanation;
import org.gngtree.api.QueryPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.IndexBlobs;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.DeferredRows;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.SearchCalls;
import org.gngtree.cluster.query.SearchMethods;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.rows.ChunkLocator;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.speed.NodeSpeeds;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchResult;

/**
 * Sends the shard queries of one request to the workers, with one call per worker or relay, failover and hedging. Each method
 * that runs shard queries passes parts that cover each shard of each shard query once to its sink. Used by one thread at a time.
 */
final class ShardQueryDispatcher {

    private static final BitSet NO_SHARDS = new BitSet();

    private final NodeContext node;
    private final SearchRoutes routes;
    private final NodeSpeeds speeds;
    private final Catalog catalog;
    private final SnapshotKey snapshot;
    private final RowFilter filter;
    private final BuildKey build;
    private final Deadline deadline;
    private final RequestMemory memory;
    private final List<Explanation.Step> steps = new ArrayList<>();

    private int minBatchQueryCount;
    private int callCount;
    private long maxWorkerNanos;

    /** Whether a worker has refused a search or a measurement. Replies set it on other threads. */
    private volatile boolean hasRefusalOfWorker;

    /** Whether the current step has had no reply from another node in the time that the first one may take. */
    private volatile BooleanSupplier isCutOff = () -> false;

    ShardQueryDispatcher(
            NodeContext node,
            SearchRoutes routes,
            Catalog catalog,
            SnapshotKey snapshot,
            RowFilter filter,
            Deadline deadline,
            RequestMemory memory) {
        this.node = node;
        this.routes = routes;
        this.speeds = node.catalogClient().getSpeeds();
        this.catalog = catalog;
        this.snapshot = snapshot;
        this.filter = filter;
        this.build = snapshot.build();
        this.deadline = deadline;
        this.memory = memory;
    }

    /** Declares that the shard queries of this relay are a part of a batch of {@code queryCount}. */
    void setBatchQueryCount(int queryCount) {
        minBatchQueryCount = queryCount;
    }

    /** Runs {@code shardQueries} on the interactive connections. A worker or a relay cancels a part that has too many hits for those.
     *
     * @param hitsFunction returns the merged hits that {@code sink} has received for a kNN query
     */
    void runQueries(
            String stepName,
            List<ShardQuery> shardQueries,
            QueryPlan plan,
            IntFunction<Hits> hitsFunction,
            Consumer<Part> sink) {
        List<Target> targets = listTargets(shardQueries);
        if (!routes.usesRelays(catalog, plan)) {
            DeferredRowResolver resolver = new DeferredRowResolver(shardQueries, sink);
            runStep(
                    stepName,
                    createWorkerScatter(SearchMethods.SEARCH, shardQueries),
                    targets,
                    reply -> resolver.addReply(reply.parts, reply.deferredRows));
            if (!resolver.tryResolveRows(hitsFunction, this::measureRows)) {
                // A replica that was avoided or has lost a race may have the rows of a lost chunk in its row file.
                List<ShardQuery> pending = resolver.listPendingShardQueries();
                runStep(
                        stepName,
                        createWorkerScatter(SearchMethods.SEARCH_WITHOUT_DEFERRAL, pending),
                        listTargets(pending),
                        reply -> reply.parts.forEach(sink));
            }
            return;
        }
        // This node is the last relay of every group, and must find the shards even if the version is retired
        // meanwhile.
        routes.getRecentCatalogs().recordCatalog(build, catalog);
        RelayGroups groups = routes.getRelayGroups(catalog);
        Map<Integer, List<Target>> targetsByGroup = new TreeMap<>();
        IntFunction<String> workerLookup = createWorkerLookup();
        for (Target target : targets) {
            String worker = workerLookup.apply(target.shard);
            if (target.replicaIndex != 0 || speeds.isShedding(worker)) {
                worker = getPreferredWorker(target);
            }
            targetsByGroup
                    .computeIfAbsent(groups.getGroupIndex(worker), _ -> new ArrayList<>())
                    .add(target);
        }
        Scatter<Integer, Reply> scatter = createInteractiveScatter(
                SearchMethods.RELAY,
                new SearchCalls(
                        node, routes.getRelayLatencies(), SearchMethods.CHECK_RELAY, SearchMethods.CANCEL_RELAY),
                shardQueries,
                groupIndex -> routes.orderRelays(groups.getRelays(groupIndex)),
                groupIndexes -> {
                    List<Target> relayTargets = new ArrayList<>();
                    groupIndexes.forEach(
                            index -> relayTargets.addAll(Objects.requireNonNull(targetsByGroup.get(index))));
                    return relayTargets;
                });
        // Another relay would repeat the calls of a whole group, and be refused by the same workers.
        scatter.endFailoverOnRefusal();
        runStep(stepName, scatter, List.copyOf(targetsByGroup.keySet()), reply -> reply.parts.forEach(sink));
    }

    /** Runs {@code shardQueries} with one of the {@link SearchMethods} for large answers. */
    void runLargeQueries(
            RpcMethod<SearchRequest, SearchReply> method, List<ShardQuery> shardQueries, Consumer<Part> sink) {
        SearchCalls calls = createWorkerCalls();
        Scatter<Target, Reply> scatter = new Scatter<>(
                (worker, targets) -> calls.startCall(
                        worker,
                        requestId -> startCall(
                                worker,
                                requestId,
                                targets,
                                shardQueries,
                                request -> node.peers().startCall(worker, method, request))),
                node.scheduler(),
                HedgePolicy.LARGE_QUERY,
                this::orderReplicas);
        calls.controlCalls(routes.getWorkerLatencies().limitExtraCalls(scatter));
        scatter.limitConcurrency(memory.computeCallLimit(estimateRequestBytes(shardQueries)));
        runStep("large", scatter, listTargets(shardQueries), reply -> reply.parts.forEach(sink));
    }

    /** Returns the worker that {@code shard} would be searched on. */
    String getPreferredWorker(int shard) {
        return getPreferredWorker(new Target(shard, 0));
    }

    /** Returns those of {@code candidates} that would be searched on the worker of one of {@code shards}. */
    BitSet selectShardsOfSameWorkers(BitSet shards, BitSet candidates) {
        IntFunction<String> workerLookup = createWorkerLookup();
        Set<String> workers = shards.stream().mapToObj(workerLookup).collect(Collectors.toSet());
        BitSet selected = new BitSet();
        candidates.stream()
                .filter(shard -> workers.contains(workerLookup.apply(shard)))
                .forEach(selected::set);
        return selected;
    }

    /** Returns whether a build competes with the searches for the workers' processors. */
    boolean isBuildRunning() {
        return catalog.findProgressingBuild().isPresent();
    }

    /** Returns the number of workers that {@code shards} would be searched on. */
    int countWorkers(BitSet shards) {
        Set<String> workers = new HashSet<>();
        shards.stream().forEach(shard -> workers.add(getPreferredWorker(shard)));
        return workers.size();
    }

    /**
     * Returns false only if no worker replies to this node. Otherwise it hedges the slow calls itself, and another relay would repeat the
     * finished ones. Any thread may call this.
     */
    boolean isProgressing() {
        return !isCutOff.getAsBoolean();
    }

    boolean hasRefusalOfWorker() {
        return hasRefusalOfWorker;
    }

    /** Returns the rounds of calls so far. */
    List<Explanation.Step> getSteps() {
        return List.copyOf(steps);
    }

    /** Returns the longest time that a worker reported in the last round. */
    long getMaxWorkerNanos() {
        return maxWorkerNanos;
    }

    private List<double[]> measureRows(List<InputRows.Request> requests) {
        try {
            return routes.getInputRows()
                    .measureRows(
                            new ChunkLocator(node, catalog, build.id()), requests, RpcMethod.Purpose.QUERY, deadline);
        } catch (ApiException error) {
            recordError(error);
            throw error;
        }
    }

    private void recordError(ApiException error) {
        if (error.getCode() == ErrorCode.OVERLOADED) {
            hasRefusalOfWorker = true;
        }
    }

    private SearchCalls createWorkerCalls() {
        return new SearchCalls(
                node, routes.getWorkerLatencies(), SearchMethods.CHECK_PROGRESS, SearchMethods.CANCEL_SEARCH);
    }

    private Scatter<Target, Reply> createWorkerScatter(
            RpcMethod<SearchRequest, SearchReply> method, List<ShardQuery> shardQueries) {
        SearchCalls calls = createWorkerCalls();
        // The cost of a range query depends on its hits in the worker's shards.
        if (shardQueries.stream().allMatch(shardQuery -> shardQuery.query() instanceof Query.Knn)) {
            calls.reportLateNodesTo(speeds::reportLateSearch);
        }
        return createInteractiveScatter(method, calls, shardQueries, this::orderReplicas, items -> items)
                .monitorStragglersWith(speeds.createSearchMonitor(node.peers()::isSuspected));
    }

    private <I> Scatter<I, Reply> createInteractiveScatter(
            RpcMethod<SearchRequest, SearchReply> method,
            SearchCalls calls,
            List<ShardQuery> shardQueries,
            Function<I, List<String>> nodeFunction,
            Function<List<I>, List<Target>> targetFunction) {
        WorkerLatencies latencies = calls.getLatencies();
        Scatter.CallStarter<I, Reply> callStarter = (name, items) -> calls.startCall(
                name,
                requestId -> startCall(
                        name,
                        requestId,
                        targetFunction.apply(items),
                        shardQueries,
                        request -> latencies.sampleCall(
                                request.shardQueries().size(),
                                () -> node.peers().startCall(name, method, request))));
        HedgePolicy hedgePolicy = latencies.createHedgePolicy(shardQueries.size());
        long startNanoTime = node.scheduler().getNanoTime();
        Duration replyTimeout = hedgePolicy.maxDelay().plus(hedgePolicy.minDelay());
        isCutOff = () -> calls.areAllPeersSilent() && node.tasks().hasElapsed(startNanoTime, replyTimeout);
        Scatter<I, Reply> scatter = new Scatter<>(callStarter, node.scheduler(), hedgePolicy, nodeFunction)
                .delayRepeatedHedging()
                .limitConcurrency(memory.computeCallLimit(estimateRequestBytes(shardQueries)
                        + SearchMethods.computeMaxHitCount(shardQueries) * HitAccumulator.BYTES_PER_HIT));
        return calls.controlCalls(latencies.limitExtraCalls(scatter));
    }

    private long estimateRequestBytes(List<ShardQuery> shardQueries) {
        return ShardQuery.estimateBytes(shardQueries) + filter.countEncodedBytes();
    }

    private <I> void runStep(String name, Scatter<I, Reply> scatter, List<I> items, Consumer<Reply> sink) {
        if (items.isEmpty()) {
            return;
        }
        long startNanos = deadline.getElapsedNanos();
        callCount = 0;
        maxWorkerNanos = 0;
        deadline.checkNotExpired();
        try {
            scatter.abortOn(deadline.getExpiry()).streamReplies(items, reply -> {
                deadline.checkNotExpired();
                maxWorkerNanos = Math.max(maxWorkerNanos, reply.workerNanos);
                sink.accept(reply);
            });
        } catch (ApiException error) {
            // A worker that waits for rows fails at the deadline too, and its error can overtake this node's timer.
            deadline.checkNotExpired();
            throw error;
        }
        steps.add(new Explanation.Step(
                name, (deadline.getElapsedNanos() - startNanos) / 1e9, callCount, maxWorkerNanos / 1e9));
    }

    private static List<Target> listTargets(List<ShardQuery> shardQueries) {
        Map<Integer, BitSet> shardsByReplica = new TreeMap<>();
        for (ShardQuery shardQuery : shardQueries) {
            shardsByReplica
                    .computeIfAbsent(shardQuery.replicaIndex(), _ -> new BitSet())
                    .or(shardQuery.shards());
        }
        List<Target> targets = new ArrayList<>();
        shardsByReplica.forEach((replicaIndex, shards) -> {
            for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
                targets.add(new Target(shard, replicaIndex));
            }
        });
        return targets;
    }

    private IntFunction<String> createWorkerLookup() {
        return routes.getFirstReplicas(build)
                .createLookup(shard -> getIndex(shard).replicas(), node.peers()::orderForQueries);
    }

    private Blob getIndex(int shard) {
        return IndexBlobs.requireIndexBlob(catalog, build, shard);
    }

    private List<String> orderReplicas(Target target) {
        return routes.orderReplicas(getIndex(target.shard), target.replicaIndex);
    }

    /** Returns an empty name for a shard without replicas, whose search then fails with its own message. */
    private String getPreferredWorker(Target target) {
        List<String> replicas = orderReplicas(target);
        return replicas.isEmpty() ? "" : replicas.getFirst();
    }

    /** Sends the parts of {@code shardQueries} that concern {@code targets}, and counts the hits of the reply when it arrives. */
    private CompletableFuture<Reply> startCall(
            String name,
            long requestId,
            List<Target> targets,
            List<ShardQuery> shardQueries,
            Function<SearchRequest, CompletableFuture<SearchReply>> sender) {
        Map<Integer, BitSet> shardsByReplica = new TreeMap<>();
        targets.forEach(target -> shardsByReplica
                .computeIfAbsent(target.replicaIndex, _ -> new BitSet())
                .set(target.shard));
        List<Integer> queryIndexes = new ArrayList<>();
        List<ShardQuery> sentQueries = new ArrayList<>();
        for (int index = 0; index < shardQueries.size(); index++) {
            ShardQuery shardQuery = shardQueries.get(index);
            BitSet shards = intersectShards(
                    shardQuery.shards(), shardsByReplica.getOrDefault(shardQuery.replicaIndex(), NO_SHARDS));
            if (!shards.isEmpty()) {
                queryIndexes.add(index);
                sentQueries.add(shardQuery.withShards(shards));
            }
        }
        callCount++;
        long timeoutNanos = deadline.limitWait(Deadline.MAX_TIMEOUT).toNanos();
        return memory.holdMessage(
                        estimateRequestBytes(sentQueries),
                        () -> sender.apply(new SearchRequest(
                                snapshot,
                                requestId,
                                timeoutNanos,
                                filter,
                                Math.max(minBatchQueryCount, shardQueries.size()),
                                sentQueries)))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        recordError(Tasks.toApiException(error));
                    }
                })
                .thenApply(reply -> {
                    memory.addReplyBytes(reply.countHits() * HitAccumulator.BYTES_PER_HIT, deadline);
                    List<Part> parts = new ArrayList<>();
                    for (int index = 0; index < sentQueries.size(); index++) {
                        parts.add(new Part(
                                queryIndexes.get(index),
                                sentQueries.get(index),
                                name,
                                reply.results().get(index)));
                    }
                    List<DeferredRows> deferredRows = new ArrayList<>();
                    for (DeferredRows rows : reply.deferredRows()) {
                        deferredRows.add(rows.withQueryIndex(queryIndexes.get(rows.queryIndex())));
                    }
                    return new Reply(parts, deferredRows, reply.workerNanos());
                });
    }

    private static BitSet intersectShards(BitSet queryShards, BitSet callShards) {
        if (!queryShards.intersects(callShards)) {
            return NO_SHARDS;
        }
        BitSet shards = (BitSet) callShards.clone();
        shards.and(queryShards);
        return shards;
    }

    /** The result of the shard query at {@code queryIndex} from one worker or relay, for the shards that {@code shardQuery} names. */
    record Part(int queryIndex, ShardQuery shardQuery, String worker, SearchResult result) {}

    /** A shard, for the shard queries with {@code replicaIndex}. */
    private record Target(int shard, int replicaIndex) {}

    private record Reply(List<Part> parts, List<DeferredRows> deferredRows, long workerNanos) {}
}
