package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Tells which worker holds the state of each partition, and will send its rows: the preferred replica, unless another one has taken the
 * partition over in a {@link BalancedPass}. The leader collects these moves and names the current set in each {@link BuildJob}. Any
 * replica can recompute the state, so a lost or outdated set costs time only. Thread-safe.
 */
public final class PartitionOwners {
    private final NodeContext node;
    private final BuildInput input;
    private final SharedValues values;

    /** The moves that this node has recorded as the leader. */
    private final SortedMap<Integer, String> ownersByPartition = new TreeMap<>();

    private BuildJob.@Nullable MovesId movesId;
    private volatile ChunkReplicas cachedReplicas = new ChunkReplicas(Map.of(), List.of());

    PartitionOwners(NodeContext node, BuildInput input, SharedValues values) {
        this.node = node;
        this.input = input;
        this.values = values;
    }

    /** Returns the leader's {@code job} with all moves so far. */
    public synchronized BuildJob attachMoves(BuildJob job) {
        return job.withMovesId(movesId);
    }

    synchronized void recordMoves(Map<Integer, String> newOwners) {
        if (!newOwners.isEmpty()) {
            ownersByPartition.putAll(newOwners);
            movesId = values.publishMoves(new Moves(ownersByPartition));
        }
    }

    /** Fetches the moves of {@code job}, and returns the function from a partition index to its replicas in order of preference. It throws if all are down. */
    public Function<Integer, List<String>> loadReplicaOrder(BuildJob job) {
        Map<Integer, String> owners = values.getMoves(job).ownersByPartition();
        ChunkReplicas replicas = getChunkReplicas();
        return index -> requireLiveReplica(
                index,
                preferOwner(
                        replicas.isCurrentIn(node.getCatalog())
                                ? input.orderReplicas(
                                        node, index, replicas.byPartition().get(index))
                                : input.orderReplicas(node, index),
                        owners.get(index)));
    }

    /** Each aggregator or relay would otherwise repeat the timeouts of its calls, for each of its own substitutes and halves. */
    private List<String> requireLiveReplica(int partitionIndex, List<String> replicas) {
        if (!replicas.isEmpty() && replicas.stream().allMatch(node.catalogClient()::hasHeartbeatTimedOut)) {
            String chunkName = input.partitions().get(partitionIndex).chunk().blobName();
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "every replica of input file " + chunkName + " is unreachable: " + String.join(", ", replicas));
        }
        return replicas;
    }

    private ChunkReplicas getChunkReplicas() {
        Catalog catalog = node.getCatalog();
        ChunkReplicas replicas = cachedReplicas;
        if (!replicas.isCurrentIn(catalog)) {
            replicas = new ChunkReplicas(
                    catalog.blobs(),
                    input.partitions().stream()
                            .map(partition -> partition.getReplicas(catalog))
                            .toList());
            cachedReplicas = replicas;
        }
        return replicas;
    }

    private List<String> preferOwner(List<String> replicas, @Nullable String owner) {
        if (owner == null || !replicas.contains(owner) || node.peers().isAvoided(owner)) {
            return replicas;
        }
        List<String> ordered = new ArrayList<>(replicas);
        ordered.remove(owner);
        ordered.addFirst(owner);
        return ordered;
    }

    /** Saves each pull a search of the catalog for each partition. */
    private record ChunkReplicas(Map<String, Blob> blobs, List<List<String>> byPartition) {
        @SuppressWarnings(
                "ReferenceEquality") // An unchanged map keeps its identity, and equals would visit every blob.
        boolean isCurrentIn(Catalog catalog) {
            return blobs == catalog.blobs();
        }
    }

    /** The worker that has last taken over each partition, by partition index. */
    record Moves(Map<Integer, String> ownersByPartition) {}
}
