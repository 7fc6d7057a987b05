package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * Lets the first call of a pull to a source also fetch the small replies for this builder's other announced shards. In a rebuild, most sources
 * have only a few rows of each shard. For a pull, a stored reply equals a reply that the network has delayed. See journal/pull-calls.md. Thread-safe.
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

    /**
     * Returns the whole reply of {@code worker} to {@code request}, which has no cursor, or empty if that needs a call of its own. May call
     * the worker, and then throws the error of that call.
     */
    Optional<ByteBuffer> fetchWholeReply(String worker, SubtreeRequest request) {
        Source source =
                new Source(worker, request.job().sourceGeneration(), request.levelCount(), request.partitions());
        Optional<byte[]> covering =
                node.peers().isAvoided(worker) ? findCoveringMessage(source, request.treeNodeIds()) : Optional.empty();
        return covering.or(() -> fetchMessage(source, request)).map(Codec.BULK.decoder());
    }

    private Optional<byte[]> fetchMessage(Source source, SubtreeRequest request) {
        while (true) {
            CompletableFuture<byte[]> stored;
            List<Shard> claimed;
            synchronized (this) {
                Shard shard = findShard(request.treeNodeIds()).orElse(null);
                stored = shard == null ? null : shard.messages.get(source);
                claimed = shard == null || stored != null ? List.of() : claimShards(source, shard);
            }
            if (stored == null) {
                return claimed.isEmpty() ? Optional.empty() : callSource(source, request, claimed);
            }
            if (stored.join().length > 0) {
                return Optional.of(stored.join());
            }
        }
    }

    /** Returns the other shards for which the pull of {@code pulled} must ask {@code source}. */
    private List<Shard> claimShards(Source source, Shard pulled) {
        pulled.excludedSources.add(source);
        if (reservedBytes >= node.memory().getFractionBytes(MemoryPool.PREFETCHED_REPLY_FRACTION)) {
            return List.of();
        }
        List<Shard> claimed = shards.values().stream()
                .filter(shard -> !shard.excludedSources.contains(source) && !shard.messages.containsKey(source))
                .toList();
        claimed.forEach(shard -> shard.messages.put(source, new CompletableFuture<>()));
        return claimed;
    }

    private Optional<byte[]> callSource(Source source, SubtreeRequest request, List<Shard> claimed) {
        List<int[]> nodeIds = Stream.concat(
                        Stream.of(request.treeNodeIds()), claimed.stream().map(shard -> shard.treeNodeIds))
                .toList();
        byte[][] messages = new byte[0][];
        try {
            messages = node.peers()
                    .callNode(
                            source.worker,
                            SmallReplyRequest.METHOD,
                            new SmallReplyRequest(request.job(), request.levelCount(), request.partitions(), nodeIds));
        } finally {
            for (int index = 0; index < claimed.size(); index++) {
                storeMessage(source, claimed.get(index), messages.length == 0 ? NO_REPLY : messages[index + 1]);
            }
        }
        return Arrays.stream(messages).findFirst().filter(message -> message.length > 0);
    }

    /** Without a {@code message}, a later call asks again. */
    private synchronized void storeMessage(Source source, Shard shard, byte[] message) {
        CompletableFuture<byte[]> stored = Objects.requireNonNull(shard.messages.get(source));
        long byteCount = ENTRY_OVERHEAD_BYTES + (long) message.length;
        if (message.length > 0
                && shards.containsKey(shard.treeNodeIds[0])
                && reservation.tryResize(reservedBytes + byteCount)) {
            reservedBytes += byteCount;
            shard.reservedBytes += byteCount;
            stored.complete(message);
        } else {
            shard.messages.remove(source);
            if (message.length > 0) {
                shard.excludedSources.add(source);
            }
            stored.complete(NO_REPLY);
        }
    }

    /**
     * Returns a stored reply for at least the partitions of {@code source}. Those of an avoided worker's chunks are requested from other
     * replicas, and the pull drops the rows that arrive twice.
     */
    private synchronized Optional<byte[]> findCoveringMessage(Source source, int[] treeNodeIds) {
        return findShard(treeNodeIds).stream()
                .flatMap(shard -> shard.messages.entrySet().stream())
                .filter(entry ->
                        entry.getKey().covers(source) && entry.getValue().isDone())
                .map(entry -> entry.getValue().join())
                .findFirst();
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

    private static final class Shard {
        private final int[] treeNodeIds;

        /** The replies that are stored or being fetched. */
        private final Map<Source, CompletableFuture<byte[]>> messages = new LinkedHashMap<>();

        /** The sources that no other pull asks for this shard: its own pull has called them, or their reply found no memory. */
        private final Set<Source> excludedSources = new HashSet<>();

        private long reservedBytes;

        Shard(int[] treeNodeIds) {
            this.treeNodeIds = treeNodeIds;
        }
    }
}
