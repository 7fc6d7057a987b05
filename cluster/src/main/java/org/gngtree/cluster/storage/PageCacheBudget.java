package org.gngtree.cluster.storage;

import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;

/** How much of the page cache the row files and cell files of a worker may fill. See journal/no-rereads.md. */
public final class PageCacheBudget {
    /** The share of the memory outside the heap. The rest is for direct buffers, compiled code and the system. */
    private static final double FREE_MEMORY_FRACTION = 0.6;

    private PageCacheBudget() {}

    /** Members with the same host share the machine's memory equally. */
    public static long computeLimitBytes(NodeContext node, BlobStore store) {
        String host = getHost(node.self());
        long localNodeCount = node.getCatalog().members().values().stream()
                .filter(member -> getHost(member.descriptor()).equals(host))
                .count();
        long freeBytes = store.getMachineMemoryBytes() / Math.max(1, localNodeCount)
                - node.settings().memoryBytes();
        return Math.max(node.memory().getFractionBytes(MemoryPool.PAGE_CACHE_FRACTION), (long)
                (FREE_MEMORY_FRACTION * freeBytes));
    }

    /** Returns how many bytes can be written through the page cache without displacing the files that queries read. */
    public static long computeFreeBytes(NodeContext node, BlobStore store) {
        return computeLimitBytes(node, store)
                - store.getCachedNames().stream().mapToLong(store::getSize).sum();
    }

    private static String getHost(NodeDescriptor descriptor) {
        return descriptor.address().replaceFirst(":\\d+$", "");
    }
}
