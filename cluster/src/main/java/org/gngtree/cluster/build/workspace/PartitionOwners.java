package org.gngtree.cluster.build.workspace;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.source.RowSources;
import org.gngtree.cluster.build.source.SourceCall;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.jspecify.annotations.Nullable;

/**
 * Tells which worker holds the state of each partition, and will send its rows: the preferred replica, unless another one has taken the
 * partition over in a {@link PassDispatcher}. The leader names the current set of these moves in each {@link BuildJob}. Any
 * replica can recompute the state, so a lost or outdated set costs time only. Thread-safe.
 */
public final class PartitionOwners {
    /**
     * A live owner keeps its partitions until calls to it have failed for this long, because a substitute sorts them again. It exceeds
     * a connection timeout and the start of the retry. See journal/K860-suspected-owner.md.
     */
    private static final Duration MIN_FAILURE_DURATION = Duration.ofSeconds(8);

    private final NodeContext node;
    private final BuildInput input;
    private final SharedValues values;
    private final RowSources sources;

    /** The moves that this node has recorded as the leader. */
    private final SortedMap<Integer, String> ownersByPartition = new TreeMap<>();

    private BuildJob.@Nullable MovesId movesId;
    private volatile ChunkReplicas cachedReplicas = new ChunkReplicas(Map.of(), new AtomicReferenceArray<>(0));

    PartitionOwners(NodeContext node, BuildInput input, SharedValues values, RowSources sources) {
        this.sources = sources;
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
        SourcePlan plan = sources.getPlan(job.sourceGeneration());
        return index -> {
            if (plan.isClustered(index)) {
                return List.of(plan.getHolder(index));
            }
            int sliceIndex = plan.getChunkSliceIndex(index);
            List<String> replicas = node.peers()
                    .orderByHealth(demoteReplacedHolders(plan, getChunkReplicas(sliceIndex)), MIN_FAILURE_DURATION);
            return requireLiveReplica(sliceIndex, preferOwner(replicas, owners.get(index)));
        };
    }

    /**
     * Returns a scatter of {@code call} over the partitions of {@code job}, with the retries of a {@link SourceCall}. The reply is empty for a call
     * that was abandoned for the replacement of a row file.
     *
     * @param lastDeliveryNanoTimes see {@link Scatter#trackDeliveriesWith}
     */
    public <R> Scatter<Integer, Optional<R>> createScatter(
            BuildJob job,
            HedgePolicy hedgePolicy,
            Function<String, @Nullable Long> lastDeliveryNanoTimes,
            BiFunction<String, List<Integer>, R> call) {
        return new Scatter<Integer, Optional<R>>(
                        node.scheduler(),
                        hedgePolicy,
                        loadReplicaOrder(job),
                        (worker, indexes) -> new SourceCall(
                                        sources,
                                        job.sourceGeneration(),
                                        worker,
                                        indexes,
                                        () -> lastDeliveryNanoTimes.apply(worker))
                                .runAttempts(() -> call.apply(worker, indexes)))
                .trackDeliveriesWith(lastDeliveryNanoTimes)
                .monitorStragglersWith(node.catalogClient().getSpeeds());
    }

    /** A straggler would otherwise delay the scan that replaces its row files. */
    private static List<String> demoteReplacedHolders(SourcePlan plan, List<String> replicas) {
        return replicas.isEmpty() || !plan.isReplacedHolder(replicas.getFirst())
                ? replicas
                : replicas.stream()
                        .sorted(Comparator.comparing(plan::isReplacedHolder))
                        .toList();
    }

    /** Each aggregator or relay would otherwise repeat the timeouts of its calls, for each of its own substitutes and halves. */
    private List<String> requireLiveReplica(int partitionIndex, List<String> replicas) {
        if (!replicas.isEmpty()
                && node.catalogClient().hasHeartbeatTimedOut(replicas.getFirst())
                && replicas.stream().allMatch(node.catalogClient()::hasHeartbeatTimedOut)) {
            String chunkName = input.partitions().get(partitionIndex).chunk().blobName();
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "every replica of input file " + chunkName + " is unreachable: " + String.join(", ", replicas));
        }
        return replicas;
    }

    private List<String> getChunkReplicas(int sliceIndex) {
        Catalog catalog = node.getCatalog();
        ChunkReplicas cache = cachedReplicas;
        if (!cache.isCurrentIn(catalog)) {
            cache = new ChunkReplicas(
                    catalog.blobs(),
                    new AtomicReferenceArray<>(input.partitions().size()));
            cachedReplicas = cache;
        }
        List<String> replicas = cache.bySlice().get(sliceIndex);
        if (replicas == null) {
            replicas = input.orderReplicas(catalog, sliceIndex);
            cache.bySlice().set(sliceIndex, replicas);
        }
        return replicas;
    }

    private List<String> preferOwner(List<String> replicas, @Nullable String owner) {
        if (owner == null
                || !replicas.contains(owner)
                || node.catalogClient().isSlow(owner)
                || node.peers().isSuspected(owner, MIN_FAILURE_DURATION)) {
            return replicas;
        }
        List<String> ordered = new ArrayList<>(replicas);
        ordered.remove(owner);
        ordered.addFirst(owner);
        return ordered;
    }

    /** Saves each pull a search of the catalog for each partition. An element is null until its first use. */
    private record ChunkReplicas(Map<String, Blob> blobs, AtomicReferenceArray<@Nullable List<String>> bySlice) {
        @SuppressWarnings(
                "ReferenceEquality") // An unchanged map keeps its identity, and equals would visit every blob.
        boolean isCurrentIn(Catalog catalog) {
            return blobs == catalog.blobs();
        }
    }

    /** The worker that has last taken over each partition, by partition index. */
    record Moves(Map<Integer, String> ownersByPartition) {}
}
