package org.gngtree.cluster.query.cache;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.PageCacheBudget;

/**
 * Reads the rows that queries will request from this worker into the page cache, in advance: the cell and row files of the shards that
 * it answers for, and its share of the input of versions without row files. Builds write
 * through that cache only what fits beside the previous version, and queries touch so few rows that they would take hours to fill it. Used by one thread.
 */
public final class RowPreloader {
    /** One unit of background work, after which build tasks and large queries get their turn. */
    private static final int STEP_BYTES = 32 << 20;

    private static final int BUFFER_BYTES = 256 << 10;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardRoles roles;
    private final Set<String> loadedNames = new HashSet<>();

    public RowPreloader(NodeContext node, BlobStore store, ShardRoles roles) {
        this.node = node;
        this.store = store;
        this.roles = roles;
    }

    /**
     * Loads the files that are not loaded yet, as far as they fit together. Cell files go first, also those of a running build, because a box
     * reads a thousand pieces of them. Within each kind, published files go first.
     */
    public void preloadRows() {
        Stream<String> cacheNames = Stream.of(BlobKind.CELLS, BlobKind.ROWS)
                .flatMap(kind -> store.listIntactNames(kind).stream())
                .filter(name -> roles.isPreferred(BlobNames.getSiblingName(name, BlobKind.INDEX)));
        List<String> names = Stream.concat(listSearchedChunks().stream().sorted(), cacheNames)
                .sorted(Comparator.comparing((String name) -> !BlobKind.CELLS.matchesName(name))
                        .thenComparing(name -> !roles.isPublished(name)))
                .toList();
        Set<String> nameSet = new HashSet<>(names);
        loadedNames.retainAll(nameSet);
        store.getCachedNames().retainAll(nameSet);
        long freeBytes = PageCacheBudget.computeLimitBytes(node, store);
        for (String name : names) {
            long size = store.getSize(name);
            freeBytes -= size;
            boolean isDeferred = BlobKind.ROWS.matchesName(name) && roles.isActivating(name);
            if (freeBytes >= 0 && !isDeferred && loadedNames.add(name)) {
                boolean isWrittenToCache = !store.getCachedNames().add(name);
                if (!isWrittenToCache || BlobKind.CELLS.matchesName(name)) {
                    readFile(name, size);
                }
                if (BlobKind.CELLS.matchesName(name)) {
                    // Linux evicts pages that were read once first, so the rows that follow would displace the cells.
                    readFile(name, size);
                }
            }
        }
    }

    /** Returns the chunks of the latest versions without row files whose first healthy replica this worker is. */
    private Set<String> listSearchedChunks() {
        Catalog catalog = node.getCatalog();
        return ShardRoles.streamLatestVersions(catalog)
                .filter(version -> !ShardRoles.usesRowFiles(catalog, version))
                .flatMap(version -> catalog.getInput(version.buildId()).stream())
                .map(Chunk::blobName)
                .filter(name -> store.isIntact(name) && roles.getReplicaRank(catalog.requireBlob(name)) == 0)
                .collect(Collectors.toSet());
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
