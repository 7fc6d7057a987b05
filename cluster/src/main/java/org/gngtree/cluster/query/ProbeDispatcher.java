package org.gngtree.cluster.query;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.core.search.SearchResult;

/** Sends the probes of one request to the workers, with one call per worker, failover and hedging. */
final class ProbeDispatcher {
    /** Large searches queue behind each other, and a duplicate would repeat seconds of work. */
    private static final HedgePolicy LARGE_HEDGE = new HedgePolicy(Duration.ofSeconds(5), 4, Duration.ofSeconds(10));

    private final NodeContext node;
    private final WorkerLatencies latencies;
    private final PinnedVersion pinned;
    private final Deadline deadline;

    ProbeDispatcher(NodeContext node, WorkerLatencies latencies, PinnedVersion pinned, Deadline deadline) {
        this.node = node;
        this.latencies = latencies;
        this.pinned = pinned;
        this.deadline = deadline;
    }

    /** Passes parts that cover each shard of each probe once to {@code sink}. A worker cancels a part that is large. */
    void runProbes(List<Probe> probes, Consumer<Part> sink) {
        scatterProbes(
                probes,
                latencies.createHedgePolicy(probes.size()),
                (worker, request) -> latencies.timeCall(
                        worker,
                        request.probes().size(),
                        () -> node.peers().callNode(worker, SearchService.SEARCH, request)),
                sink);
    }

    /** Like {@link #runProbes}, at the lowest priority and without a limit on the work. */
    void runLargeProbes(List<Probe> probes, Consumer<Part> sink) {
        scatterProbes(
                probes,
                LARGE_HEDGE,
                (worker, request) -> node.peers().callNode(worker, SearchService.SEARCH_LARGE, request),
                sink);
    }

    /** Returns the number of workers that {@code shards} would be searched on. */
    int countWorkers(BitSet shards) {
        return (int) shards.stream()
                .mapToObj(shard -> orderReplicas(shard).stream().findFirst())
                .distinct()
                .count();
    }

    private void scatterProbes(List<Probe> probes, HedgePolicy hedgePolicy, SearchCall call, Consumer<Part> sink) {
        BitSet allShards = new BitSet();
        for (Probe probe : probes) {
            allShards.or(probe.shards());
        }
        Scatter<Integer, List<Part>> scatter = new Scatter<>(
                node.scheduler(),
                hedgePolicy,
                this::orderReplicas,
                (worker, shards) -> callWorker(worker, shards, probes, call));
        scatter.streamReplies(allShards.stream().boxed().toList(), parts -> {
            deadline.checkNotExpired();
            parts.forEach(sink);
        });
    }

    private List<String> orderReplicas(int shard) {
        Blob blob = pinned.catalog()
                .requireBlob(BlobNames.getShardName(pinned.version().buildId(), shard));
        return node.peers().orderByHealth(latencies.orderReplicas(blob.replicas()));
    }

    private List<Part> callWorker(String worker, List<Integer> shards, List<Probe> probes, SearchCall call) {
        deadline.checkNotExpired();
        BitSet workerShards = new BitSet();
        shards.forEach(workerShards::set);
        List<Integer> probeIndexes = new ArrayList<>();
        List<Probe> workerProbes = new ArrayList<>();
        for (int index = 0; index < probes.size(); index++) {
            Probe probe = probes.get(index);
            if (probe.shards().intersects(workerShards)) {
                BitSet commonShards = (BitSet) workerShards.clone();
                commonShards.and(probe.shards());
                probeIndexes.add(index);
                workerProbes.add(new Probe(probe.query(), probe.bound(), commonShards));
            }
        }
        List<SearchResult> results = call.callWorker(
                worker, new SearchRequest(pinned.version().buildId(), deadline.getRemainingNanos(), workerProbes));
        List<Part> parts = new ArrayList<>();
        for (int index = 0; index < workerProbes.size(); index++) {
            parts.add(new Part(probeIndexes.get(index), workerProbes.get(index), worker, results.get(index)));
        }
        return parts;
    }

    /** The result of the probe at {@code probeIndex} on one worker, whose shards {@code probe} names. */
    record Part(int probeIndex, Probe probe, String worker, SearchResult result) {}

    @FunctionalInterface
    private interface SearchCall {
        List<SearchResult> callWorker(String worker, SearchRequest request);
    }
}
