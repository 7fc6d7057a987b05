package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;

/**
 * Fetches the small replies of a source for all announced shards of this builder in one call. In a rebuild, most sources have only a few rows
 * of each shard. For a pull, a stored reply equals a reply that the network has delayed. See
 * journal/build-barriers.md. Thread-safe.
 */
final class ReplyPrefetcher implements Workspace.StageState {
    private static final byte[] NO_REPLY = new byte[0];
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final NodeContext node;
    private final MemoryBudget.Reservation reservation;

    /** The shards whose pull has not ended, by their first tree node id. This and the following fields are guarded by this object. */
    private final Map<Integer, Shard> shards = new LinkedHashMap<>();

    private final Set<Integer> finishedKeys = new HashSet<>();
    private long reservedBytes;

    private ReplyPrefetcher(NodeContext node) {
        this.node = node;
        reservation = node.memory().openReservation(MemoryPool.BUILD_CACHE);
    }

    static ReplyPrefetcher getInstance(NodeContext node, Workspace workspace) {
        return workspace.getStageState(ReplyPrefetcher.class, () -> new ReplyPrefetcher(node));
    }

    /** Announces shards that this worker is likely to pull, each by its tree node ids. */
    synchronized void addShards(List<int[]> announced) {
        for (int[] treeNodeIds : announced) {
            if (!finishedKeys.contains(treeNodeIds[0])) {
                shards.computeIfAbsent(treeNodeIds[0], _ -> new Shard(treeNodeIds));
            }
        }
    }

    /** Frees the replies of a shard whose pull has ended. */
    synchronized void removeShard(int[] treeNodeIds) {
        finishedKeys.add(treeNodeIds[0]);
        Shard shard = shards.remove(treeNodeIds[0]);
        if (shard != null) {
            reservedBytes -= shard.reservedBytes;
            reservation.forceResize(reservedBytes);
        }
    }

    /** Returns the reply of {@code worker} to {@code request} if it is small. May call the worker, and then throws the error of that call. */
    Optional<ByteBuffer> fetchSmallReply(String worker, SubtreeRequest request) {
        if (request.cursor() != null) {
            return Optional.empty();
        }
        Source source =
                new Source(worker, request.job().sourceGeneration(), request.levelCount(), request.partitions());
        Optional<byte[]> covering =
                node.peers().isAvoided(worker) ? findCoveringMessage(source, request.treeNodeIds()) : Optional.empty();
        if (covering.isPresent()) {
            return covering.map(Codec.BULK.decoder());
        }
        CompletableFuture<Boolean> callEnd = new CompletableFuture<>();
        List<Shard> claimed = claimShards(source, request.treeNodeIds(), callEnd);
        if (!claimed.isEmpty()) {
            byte[][] messages = new byte[0][];
            try {
                List<int[]> nodeIds =
                        claimed.stream().map(shard -> shard.treeNodeIds).toList();
                messages = node.peers()
                        .callNode(
                                worker,
                                SmallReplyRequest.METHOD,
                                new SmallReplyRequest(
                                        request.job(), request.levelCount(), request.partitions(), nodeIds));
            } finally {
                storeMessages(source, claimed, messages);
                callEnd.complete(true);
            }
        }
        findEntry(source, request.treeNodeIds()).ifPresent(entry -> entry.callEnd.join());
        return findEntry(source, request.treeNodeIds())
                .filter(entry -> entry.message.length > 0)
                .map(entry -> Codec.BULK.decoder().apply(entry.message));
    }

    /** Returns the shards for which the caller must ask {@code source}, or none if that is done or would save no call. */
    private synchronized List<Shard> claimShards(Source source, int[] treeNodeIds, CompletableFuture<Boolean> callEnd) {
        Shard first = findShard(treeNodeIds).orElse(null);
        if (first == null
                || first.entries.containsKey(source)
                || reservedBytes >= node.memory().getFractionBytes(MemoryPool.PREFETCHED_REPLY_FRACTION)) {
            return List.of();
        }
        List<Shard> claimed = Stream.concat(Stream.of(first), shards.values().stream())
                .distinct()
                .filter(shard -> !shard.entries.containsKey(source))
                .toList();
        if (claimed.size() == 1) {
            return List.of();
        }
        claimed.forEach(shard -> shard.entries.put(source, new Entry(callEnd, NO_REPLY)));
        return claimed;
    }

    /** Without {@code messages}, a later request asks again. */
    private synchronized void storeMessages(Source source, List<Shard> claimed, byte[][] messages) {
        for (int index = 0; index < claimed.size(); index++) {
            Shard shard = claimed.get(index);
            if (messages.length == 0) {
                shard.entries.remove(source);
            } else if (shards.containsKey(shard.treeNodeIds[0])) {
                byte[] message = messages[index];
                long byteCount = ENTRY_OVERHEAD_BYTES + (long) message.length;
                if (reservation.tryResize(reservedBytes + byteCount)) {
                    reservedBytes += byteCount;
                    shard.reservedBytes += byteCount;
                    shard.entries.computeIfPresent(source, (_, entry) -> new Entry(entry.callEnd, message));
                }
            }
        }
    }

    /**
     * Returns a stored reply for at least the partitions of {@code source}. Those of an avoided worker's chunks are requested from other
     * replicas, and the pull drops the rows that arrive twice.
     */
    private synchronized Optional<byte[]> findCoveringMessage(Source source, int[] treeNodeIds) {
        return findShard(treeNodeIds).stream()
                .flatMap(shard -> shard.entries.entrySet().stream())
                .filter(entry -> entry.getKey().covers(source) && entry.getValue().message.length > 0)
                .map(entry -> entry.getValue().message)
                .findFirst();
    }

    private synchronized Optional<Entry> findEntry(Source source, int[] treeNodeIds) {
        return findShard(treeNodeIds).map(shard -> shard.entries.get(source));
    }

    private Optional<Shard> findShard(int[] treeNodeIds) {
        return Optional.ofNullable(shards.get(treeNodeIds[0]))
                .filter(shard -> Arrays.equals(shard.treeNodeIds, treeNodeIds));
    }

    @Override
    public synchronized void discardState() {
        shards.clear();
        reservation.close();
    }

    /** All that determines a reply, apart from the subtrees. */
    private record Source(String worker, int generation, int levelCount, List<Integer> partitions) {
        boolean covers(Source other) {
            return worker.equals(other.worker)
                    && generation == other.generation
                    && levelCount == other.levelCount
                    && Set.copyOf(partitions).containsAll(other.partitions);
        }
    }

    /** {@code message} is empty until {@code callEnd} completes, and stays so if the reply is large. */
    private record Entry(CompletableFuture<Boolean> callEnd, byte[] message) {}

    private static final class Shard {
        private final int[] treeNodeIds;
        private final Map<Source, Entry> entries = new LinkedHashMap<>();
        private long reservedBytes;

        Shard(int[] treeNodeIds) {
            this.treeNodeIds = treeNodeIds;
        }
    }
}
