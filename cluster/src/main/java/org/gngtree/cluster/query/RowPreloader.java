package org.gngtree.cluster.query;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.ByteSource;

/**
 * Reads the shards that this worker answers for into the page cache, once each. Builds bypass that cache, and queries
 * touch so few rows that they would take hours to fill it. Used by one thread.
 */
final class RowPreloader {
    /** One unit of background work, after which build tasks and large queries get their turn. */
    private static final int STEP_BYTES = 32 << 20;

    private static final int BUFFER_BYTES = 256 << 10;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardRoles roles;
    private final Map<String, Long> fileSizes = new HashMap<>();
    private final Set<String> loadedNames = new HashSet<>();

    RowPreloader(NodeContext node, BlobStore store, ShardRoles roles) {
        this.node = node;
        this.store = store;
        this.roles = roles;
    }

    /** Loads the preferred shards that are not loaded yet, as far as they fit together. Published ones go first. */
    void preloadRows() {

        List<String> names = store.listIntactNames().stream()
                .filter(name -> BlobKind.SHARD.matchesName(name) && roles.isPreferred(name))
                .sorted(Comparator.comparing(name -> !roles.isPublished(name)))
                .toList();
        fileSizes.keySet().retainAll(names);
        loadedNames.retainAll(names);
        long freeBytes = node.memory().getFractionBytes(MemoryPool.PAGE_CACHE_FRACTION);
        for (String name : names) {
            long size = fileSizes.computeIfAbsent(
                    name, _ -> store.readBlob(name, Scheduler.WorkClass.DISK, ByteSource::getSize));
            freeBytes -= size;
            if (freeBytes >= 0 && loadedNames.add(name)) {
                readFile(name, size);
            }
        }
    }

    private void readFile(String name, long size) {
        ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(size, 1, BUFFER_BYTES));
        for (long stepStart = 0; stepStart < size; stepStart += STEP_BYTES) {
            long start = stepStart;
            long end = Math.min(size, start + STEP_BYTES);
            store.readBlob(name, Scheduler.WorkClass.BACKGROUND, source -> {
                for (long position = start; position < end; position += buffer.capacity()) {
                    source.readFully(position, buffer.clear().limit((int) Math.min(buffer.capacity(), end - position)));
                }
                return true;
            });
        }
    }
}
