package org.gngtree.cluster.query.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.frames.ShardAttributes;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/** Evaluates filters on the frames of this worker's shards, and keeps the most recently used masks. Thread-safe. */
final class FilterMasks {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final NodeContext node;
    private final long maxBytes;
    private final Memoizer<Key, RowMask> computations = new Memoizer<>();

    /** In the order of use. Guarded by this instance, like {@link #usedBytes}. */
    private final SequencedMap<Key, RowMask> masks = new LinkedHashMap<>(16, 0.75f, true);

    private long usedBytes;

    FilterMasks(NodeContext node) {
        this.node = node;
        this.maxBytes = node.memory().getFractionBytes(MemoryPool.FILTER_MASK_FRACTION);
    }

    /**
     * Returns {@code otherMasks} without the rows that fail the filter of {@code request}. Cached masks need no other thread.
     *
     * @param leases by shard index; they must stay open until the future completes
     * @param onProgress is called before each mask is computed
     */
    CompletableFuture<Map<ShardIndex, RowMask>> applyFilter(
            SearchRequest request,
            Map<Integer, ShardCache.Lease> leases,
            Map<ShardIndex, RowMask> otherMasks,
            Runnable onProgress) {
        if (request.filter().isUnconditional()) {
            return CompletableFuture.completedFuture(otherMasks);
        }
        String digest = request.filter().computeDigest();
        Map<ShardIndex, RowMask> combined = new HashMap<>(otherMasks);
        Map<Key, ShardCache.Lease> uncached = new LinkedHashMap<>();
        leases.forEach((shard, lease) -> {
            Key key = new Key(request.getBuild().getIndexName(shard), digest);
            RowMask mask = findMask(key);
            if (mask == null) {
                uncached.put(key, lease);
            } else {
                combined.merge(lease.getShard(), mask, RowMask::intersectWith);
            }
        });
        if (uncached.isEmpty()) {
            return CompletableFuture.completedFuture(combined);
        }
        onProgress.run();
        return node.tasks().forkTask(() -> {
            List<Map.Entry<Key, ShardCache.Lease>> entries = List.copyOf(uncached.entrySet());
            List<RowMask> loaded = node.tasks()
                    .mapParallel(entries, node.scheduler().getCoreCount(), entry -> {
                        onProgress.run();
                        return computations.computeShared(
                                entry.getKey(), () -> loadMask(entry.getKey(), request.filter(), entry.getValue()));
                    });
            for (int index = 0; index < entries.size(); index++) {
                combined.merge(entries.get(index).getValue().getShard(), loaded.get(index), RowMask::intersectWith);
            }
            return combined;
        });
    }

    private RowMask loadMask(Key key, RowFilter filter, ShardCache.Lease lease) {
        RowMask cached = findMask(key);
        if (cached != null) {
            return cached;
        }
        ShardAttributes attributes = new ShardAttributes(lease.getShard(), lease::loadColumn);
        try {
            attributes.loadColumns(filter.listColumns());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        RowMask mask = node.scheduler()
                .runWork(
                        Scheduler.WorkClass.MERGE,
                        () -> new RowMask(filter.selectRows(attributes), attributes.countRows()));
        addMask(key, mask);
        return mask;
    }

    private synchronized @Nullable RowMask findMask(Key key) {
        return masks.get(key);
    }

    private synchronized void addMask(Key key, RowMask mask) {
        if (masks.putIfAbsent(key, mask) == null) {
            usedBytes += ENTRY_OVERHEAD_BYTES + mask.getMemoryBytes();
        }
        while (usedBytes > maxBytes) {
            usedBytes -=
                    ENTRY_OVERHEAD_BYTES + masks.pollFirstEntry().getValue().getMemoryBytes();
        }
    }

    /** A digest keeps large operands, and values that are erased later, out of the cache. */
    private record Key(String indexName, String filterDigest) {}
}
