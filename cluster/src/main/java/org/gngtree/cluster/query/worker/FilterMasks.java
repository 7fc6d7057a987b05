package org.gngtree.cluster.query.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.edit.DeletionMasks;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.SearchRequest;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.frames.ShardAttributes;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.shard.ShardIndex;

/** Evaluates filters on the frames of this worker's shards, once for all batches of a request. Thread-safe. */
final class FilterMasks {
    private final NodeContext node;
    private final MaskCache cache;
    private final Memoizer<MaskCache.Key, RowMask> computations = new Memoizer<>();

    private final DeletionMasks deletionMasks;

    /** An evaluation keeps its columns even if the cache drops them, and those of one shard can fill a task slot. */
    private final Semaphore loadPermits;

    FilterMasks(NodeContext node, DeletionMasks deletionMasks) {
        this.deletionMasks = deletionMasks;
        this.node = node;
        this.loadPermits = new Semaphore(node.getTaskSlotCount(), true);
        this.cache = new MaskCache(node.memory(), node.scheduler());
    }

    /**
     * Returns {@code liveRows} without the rows that fail the filter of {@code request}. Cached masks need no other thread.
     *
     * @param leases by shard index; they must stay open until the future completes
     * @param liveRows the masks of the deletions of the request's snapshot
     * @param onProgress is called before each mask is computed
     */
    CompletableFuture<Map<ShardIndex, RowMask>> applyFilter(
            SearchRequest request,
            Map<Integer, ShardCache.Lease> leases,
            Map<ShardIndex, RowMask> liveRows,
            Runnable onProgress) {
        if (request.filter().isUnconditional()) {
            return CompletableFuture.completedFuture(liveRows);
        }
        String digest = request.filter().computeDigest();
        String historyId = node.getCatalog().findHistoryId();
        Map<ShardIndex, RowMask> masks = new HashMap<>();
        Map<MaskCache.Key, ShardCache.Lease> uncached = new LinkedHashMap<>();
        leases.forEach((shard, lease) -> {
            MaskCache.Key key = new MaskCache.Key(
                    historyId,
                    request.getBuild().getIndexName(shard),
                    request.snapshot().editRevision(),
                    digest);
            cache.findMask(key)
                    .ifPresentOrElse(mask -> masks.put(lease.getShard(), mask), () -> uncached.put(key, lease));
        });
        if (uncached.isEmpty()) {
            return CompletableFuture.completedFuture(masks);
        }
        onProgress.run();
        return node.tasks().forkTask(() -> {
            List<Map.Entry<MaskCache.Key, ShardCache.Lease>> entries = List.copyOf(uncached.entrySet());
            List<RowMask> loaded = node.tasks()
                    .mapParallel(entries, node.scheduler().getCoreCount(), entry -> {
                        onProgress.run();
                        MaskCache.Key key = entry.getKey();
                        ShardCache.Lease lease = entry.getValue();
                        return computations.computeShared(
                                key,
                                () -> cache.findMask(key)
                                        .orElseGet(() -> cache.addMask(
                                                key,
                                                computeMask(request, BlobNames.getIndex(key.indexName()), lease))));
                    });
            for (int index = 0; index < entries.size(); index++) {
                masks.put(entries.get(index).getValue().getShard(), loaded.get(index));
            }
            return masks;
        });
    }

    private RowMask computeMask(SearchRequest request, int shardIndex, ShardCache.Lease lease) {
        DeletionMasks.Mask edits = deletionMasks.loadMask(request.snapshot(), shardIndex, lease.getShard());
        Supplier<RowMask> evaluation = () -> evaluateFilter(request.filter(), edits, lease);
        return request.filter().listColumns().stream()
                        .allMatch(column -> lease.getShard().findLoadedColumn(column.key()) != null)
                ? evaluation.get()
                : Tasks.runWithPermit(loadPermits, evaluation);
    }

    private RowMask evaluateFilter(RowFilter filter, DeletionMasks.Mask edits, ShardCache.Lease lease) {
        RowMask liveRows = edits.liveRows();
        ShardAttributes attributes = new ShardAttributes(lease.getShard(), lease::loadColumn);
        try {
            attributes.loadColumns(filter.listColumns());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return node.scheduler().runWork(Scheduler.WorkClass.MERGE, () -> {
            RowMask matches = new RowMask(
                    filter.selectRows(edits.correctTable(attributes, lease.getShard())), attributes.countRows());
            return liveRows == null ? matches : matches.intersectWith(liveRows);
        });
    }
}
