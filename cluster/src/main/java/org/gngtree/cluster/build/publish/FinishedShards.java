package org.gngtree.cluster.build.publish;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.CatalogClient;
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
    private final Map<String, CompletableFuture<Boolean>> restorations = new TreeMap<>();

    public FinishedShards(NodeContext node, BlobReplicator replicator) {
        this.node = node;
        this.replicator = replicator;
    }

    public void addShard(int shardIndex, ShardResult result) {
        results.put(shardIndex, result);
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

    List<Blob> listBlobs() {
        return results.values().stream().map(ShardResult::blob).toList();
    }

    /** Starts to replace the replicas on unresponsive workers, so that this overlaps with the remaining shards. */
    public void replaceTimedOutReplicas() {
        CatalogClient catalogClient = node.catalogClient();
        for (ShardResult result : results.values()) {
            List<String> replicas = result.blob().replicas();
            if (replicas.stream().anyMatch(catalogClient::hasHeartbeatTimedOut)) {
                startRestoration(
                        result.blob()
                                .withReplicas(replicas.stream()
                                        .filter(worker -> !catalogClient.hasHeartbeatTimedOut(worker))
                                        .toList()),
                        Set.of());
            }
        }
    }

    /** Starts to add replicas to {@code blob}, which lists the intact ones, unless that is already under way. */
    void startRestoration(Blob blob, Set<String> excludedWorkers) {
        int shardIndex = BlobNames.getIndex(blob.name());
        restorations.values().removeIf(CompletableFuture::isDone);
        restorations.computeIfAbsent(
                blob.name(),
                name -> node.tasks().forkTask(() -> {
                    boolean isRestored = !blob.replicas().isEmpty()
                            && Tasks.tryAction("Restoring " + name, () -> {
                                Blob restored = replicator.addReplicas(blob, excludedWorkers);
                                results.computeIfPresent(
                                        shardIndex, (index, result) -> new ShardResult(restored, result.summary()));
                            });
                    return isRestored || results.remove(shardIndex) == null;
                }));
    }

    public void awaitRestorations() {
        restorations.values().forEach(CompletableFuture::join);
    }
}
