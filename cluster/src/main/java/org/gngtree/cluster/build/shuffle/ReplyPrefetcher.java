package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Fetches the replies for this builder's announced shards before their pulls. In a rebuild, most sources have only a few rows of each shard, and
 * send those of several shards with one call. The larger replies of the next shard follow while this one is built. For a pull, a stored reply equals
 * a reply that the network has delayed. See journal/pull-calls.md. Thread-safe.
 */
final class ReplyPrefetcher implements Workspace.StageState {
    private static final int ENTRY_OVERHEAD_BYTES = 128;
    private static final int BACKGROUND_CALL_COUNT = 4;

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
            shard.discardPages();
            reservedBytes -= shard.reservedBytes;
            reservation.forceResize(reservedBytes);
        }
    }

    /**
     * Returns the first pages of the reply of {@code worker} to {@code request}, which has no cursor. It returns none if they need calls
     * of their own. May call the worker, and then throws the error of that call.
     */
    List<ByteBuffer> fetchFirstPages(String worker, SubtreeRequest request) {
        Source source =
                new Source(worker, request.job().sourceGeneration(), request.levelCount(), request.partitions());
        return fetchPages(source, request).stream().map(Codec.BULK.decoder()).toList();
    }

    /** Starts the pull {@code request}, and returns the pages of the whole replies that are stored for it, even from a worker that is lost by now. */
    synchronized List<ByteBuffer> takeWholeReplies(SubtreeRequest request) {
        return findShard(request.treeNodeIds())
                .map(shard -> {
                    shard.isPulled = true;
                    List<Source> sources = shard.wholeSources.stream()
                            .filter(source -> source.generation == request.job().sourceGeneration()
                                    && source.levelCount == request.levelCount())
                            .toList();
                    sources.forEach(shard.wholeSources::remove);
                    return sources.stream()
                            .flatMap(source -> Objects.requireNonNull(shard.pages.remove(source)).join().stream())
                            .map(Codec.BULK.decoder())
                            .toList();
                })
                .orElse(List.of());
    }

    /** Starts to fetch the omitted replies of the next shard for which neither that nor the pull has started. */
    synchronized void prefetchNextShard(BuildJob job) {
        shards.values().stream()
                .filter(shard -> !shard.isPulled && !shard.isPrefetched)
                .findFirst()
                .ifPresent(shard -> {
                    shard.isPrefetched = true;
                    List<Source> sources = shard.omittingSources.stream()
                            .filter(source -> source.generation == job.sourceGeneration())
                            .toList();
                    node.scheduler()
                            .startThread(() -> node.tasks()
                                    .mapParallel(
                                            sources,
                                            BACKGROUND_CALL_COUNT,
                                            source -> Tasks.tryAction(
                                                    "Prefetching rows", () -> prefetchPages(job, source, shard))));
                });
    }

    private List<byte[]> fetchPages(Source source, SubtreeRequest request) {
        while (true) {
            CompletableFuture<List<byte[]>> stored = null;
            List<Shard> claimed = List.of();
            synchronized (this) {
                Shard shard = findShard(request.treeNodeIds()).orElse(null);
                if (shard != null) {
                    stored = shard.pages.get(source);
                    claimed = stored == null ? claimOtherShards(source, shard) : claimed;
                }
            }
            if (stored == null) {
                return callForShards(source, request, claimed).stream().toList();
            }
            if (!stored.join().isEmpty()) {
                return stored.join();
            }
        }
    }

    /** Ends after the current page once the pull starts, which can then hedge the source or report it. */
    private void prefetchPages(BuildJob job, Source source, Shard shard) {
        List<Shard> claimed;
        synchronized (this) {
            if (!canPrefetch(shard) || !shard.lacksReply(source) || node.peers().isSuspected(source.worker)) {
                return;
            }
            shard.pages.put(source, new CompletableFuture<>());
            claimed = claimOtherShards(source, shard);
        }
        List<byte[]> pages = new ArrayList<>();
        SubtreeRequest request = new SubtreeRequest(job, source.levelCount, source.partitions, shard.treeNodeIds, null);
        try {
            Optional<byte[]> wholeReply = callForShards(source, request, claimed);
            while (wholeReply.isPresent() || (!request.partitions().isEmpty() && canPrefetch(shard))) {
                byte[] page = wholeReply.isPresent()
                        ? wholeReply.get()
                        : Codec.BULK
                                .encoder()
                                .apply(node.peers().callNode(source.worker, SubtreeRequest.METHOD, request));
                SubtreeReply reply = SubtreeReply.readFrom(Codec.BULK.decoder().apply(page));
                if (reply.equals(SubtreeReply.SORTING) || !tryReserve(shard, page)) {
                    return;
                }
                pages.add(page);
                request = request.continueAfter(reply);
                wholeReply = Optional.empty();
            }
        } finally {
            storePages(source, shard, pages, request.partitions().isEmpty());
        }
    }

    private synchronized boolean canPrefetch(Shard shard) {
        return !shard.isPulled && shards.containsKey(shard.treeNodeIds[0]) && hasRoom();
    }

    private boolean hasRoom() {
        return reservedBytes < node.memory().getFractionBytes(MemoryPool.PREFETCHED_REPLY_FRACTION);
    }

    /** Returns the shards whose small replies the call for {@code first} must request from {@code source}. */
    private List<Shard> claimOtherShards(Source source, Shard first) {
        first.excludedSources.add(source);
        List<Shard> claimed = shards.values().stream()
                .filter(shard -> hasRoom() && shard.lacksReply(source))
                .toList();
        claimed.forEach(shard -> shard.pages.put(source, new CompletableFuture<>()));
        return claimed;
    }

    /** Stores the small replies of {@code claimed}, and returns the whole reply to {@code request} if there are such shards and it is one page. */
    private Optional<byte[]> callForShards(Source source, SubtreeRequest request, List<Shard> claimed) {
        if (claimed.isEmpty()) {
            return Optional.empty();
        }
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
                storeSmallReply(source, claimed.get(index), messages.length == 0 ? new byte[0] : messages[index + 1]);
            }
        }
        return Arrays.stream(messages).findFirst().filter(message -> message.length > 0);
    }

    private synchronized void storeSmallReply(Source source, Shard shard, byte[] message) {
        (message.length == 0 ? shard.omittingSources : shard.excludedSources).add(source);
        storePages(
                source, shard, message.length > 0 && tryReserve(shard, message) ? List.of(message) : List.of(), true);
    }

    private synchronized boolean tryReserve(Shard shard, byte[] page) {
        long byteCount = ENTRY_OVERHEAD_BYTES + (long) page.length;
        boolean isReserved =
                shards.containsKey(shard.treeNodeIds[0]) && reservation.tryResize(reservedBytes + byteCount);
        if (isReserved) {
            reservedBytes += byteCount;
            shard.reservedBytes += byteCount;
        }
        return isReserved;
    }

    private synchronized void storePages(Source source, Shard shard, List<byte[]> pages, boolean isWhole) {
        Objects.requireNonNull(pages.isEmpty() ? shard.pages.remove(source) : shard.pages.get(source))
                .complete(pages);
        if (isWhole && !pages.isEmpty()) {
            shard.wholeSources.add(source);
        }
    }

    private Optional<Shard> findShard(int[] treeNodeIds) {
        return Optional.ofNullable(shards.get(treeNodeIds[0]))
                .filter(shard -> Arrays.equals(shard.treeNodeIds, treeNodeIds));
    }

    @Override
    public synchronized void discardState() {
        shards.values().forEach(Shard::discardPages);
        shards.clear();
        reservation.close();
    }

    /** All that determines a reply, apart from the subtrees. */
    private record Source(String worker, int generation, int levelCount, List<Integer> partitions) {}

    private static final class Shard {
        private final int[] treeNodeIds;

        /** The first pages of the replies that are stored or being fetched. */
        private final Map<Source, CompletableFuture<List<byte[]>>> pages = new LinkedHashMap<>();

        /** The sources whose stored {@link #pages} are their whole reply. */
        private final Set<Source> wholeSources = new LinkedHashSet<>();

        /** The sources that have omitted this shard from their small replies. */
        private final Set<Source> omittingSources = new LinkedHashSet<>();

        /** The sources that no call for another shard asks again, even if their reply found no memory. */
        private final Set<Source> excludedSources = new HashSet<>();

        private long reservedBytes;
        private boolean isPulled;
        private boolean isPrefetched;

        Shard(int[] treeNodeIds) {
            this.treeNodeIds = treeNodeIds;
        }

        /** A call that still runs keeps this shard reachable after its reservation has ended. */
        void discardPages() {
            pages.values().removeIf(CompletableFuture::isDone);
        }

        boolean lacksReply(Source source) {
            return !excludedSources.contains(source) && !pages.containsKey(source);
        }
    }
}
