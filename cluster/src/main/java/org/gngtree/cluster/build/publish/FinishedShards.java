package org.gngtree.cluster.build.publish;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;

/** The shards that a build has stored so far, as the leader knows them. It restores the replicas that they lose. */
public final class FinishedShards {
    private final NodeContext node;
    private final BlobReplicator replicator;
    private final SortedMap<Integer, ShardResult> results = new ConcurrentSkipListMap<>();
    private final Map<Integer, CompletableFuture<Boolean>> restorations = new TreeMap<>();

    /** The shards whose replicas have not been compared with {@link #timedOutWorkers}. */
    private final Set<Integer> uncheckedIndexes = new TreeSet<>();

    private Set<String> timedOutWorkers = Set.of();
    private BiConsumer<Integer, ShardResult> listener = (_, _) -> {};

    public FinishedShards(NodeContext node, BlobReplicator replicator) {
        this.node = node;
        this.replicator = replicator;
    }

    public void addShard(int shardIndex, ShardResult result) {
        results.put(shardIndex, result);
        uncheckedIndexes.add(shardIndex);
        listener.accept(shardIndex, result);
    }

    /** Has {@link #addShard} call {@code newListener}. */
    void setListener(BiConsumer<Integer, ShardResult> newListener) {
        listener = newListener;
    }

    public int getCount() {
        return results.size();
    }

    /** Returns the shards of {@code plan} that are yet to be built, or whose restoration has failed. */
    public List<Integer> listMissingIndexes(ShardPlan plan) {
        return IntStream.range(0, plan.getShardCount())
                .filter(index -> !results.containsKey(index))
                .boxed()
                .toList();
    }

    List<ShardSummary> listSummaries() {
        return results.values().stream()
                .map(result -> ShardSummary.fromBytes(result.summary()))
                .toList();
    }

    /** Returns the first replica of each shard, which has built it unless it was lost since. */
    public List<String> listBuilders() {
        return listBlobs().stream().map(blob -> blob.replicas().getFirst()).toList();
    }

    public List<Blob> listBlobs() {
        return results.values().stream().map(ShardResult::blob).toList();
    }

    /** Starts to replace the replicas on unresponsive workers, so that this overlaps with the remaining shards. */
    public void replaceTimedOutReplicas() {
        Set<String> workers = node.getCatalog().listWorkers().stream()
                .filter(node.catalogClient()::hasHeartbeatTimedOut)
                .collect(Collectors.toSet());
        if (!timedOutWorkers.containsAll(workers)) {
            uncheckedIndexes.addAll(results.keySet());
        }
        timedOutWorkers = workers;
        restorations.values().removeIf(CompletableFuture::isDone);
        for (int index : List.copyOf(uncheckedIndexes)) {
            // A running restoration replaces the result, which is checked afterwards.
            if (!restorations.containsKey(index)) {
                uncheckedIndexes.remove(index);
                Optional.ofNullable(results.get(index)).ifPresent(result -> replaceTimedOutReplicas(result.blob()));
            }
        }
    }

    private void replaceTimedOutReplicas(Blob blob) {
        List<String> liveReplicas = blob.replicas().stream()
                .filter(worker -> !timedOutWorkers.contains(worker))
                .toList();
        if (liveReplicas.size() < blob.replicas().size()) {
            startRestoration(blob.withReplicas(liveReplicas), Set.of());
        }
    }

    /** Starts to add replicas to {@code blob}, which lists the intact ones, unless that is already under way. */
    void startRestoration(Blob blob, Set<String> excludedWorkers) {
        int shardIndex = BlobNames.getIndex(blob.name());
        uncheckedIndexes.add(shardIndex);
        restorations.compute(
                shardIndex,
                (_, previous) -> previous != null && !previous.isDone()
                        ? previous
                        : node.tasks().forkTask(() -> restoreShard(shardIndex, blob, excludedWorkers)));
    }

    private boolean restoreShard(int shardIndex, Blob blob, Set<String> excludedWorkers) {
        boolean isRestored = !blob.replicas().isEmpty()
                && Tasks.tryAction("Restoring " + blob.name(), () -> {
                    Blob restored = replicator.addReplicas(blob, excludedWorkers);
                    results.computeIfPresent(shardIndex, (_, result) -> new ShardResult(restored, result.summary()));
                });
        return isRestored || results.remove(shardIndex) == null;
    }

    public void awaitRestorations() {
        restorations.values().forEach(CompletableFuture::join);
    }
}
