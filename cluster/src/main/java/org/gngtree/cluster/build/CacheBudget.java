package org.gngtree.cluster.build;

import org.gngtree.cluster.membership.NodeContext;

/** The heap that one build may use on this worker for tree node ids, samples and resident rows. Thread-safe. */
final class CacheBudget {
    private final int dimension;
    private final long maxBytes;

    /** Below {@link #maxBytes}, to leave room for tree node ids and samples; 0 if no rows may be resident. */
    private final long maxBytesWithRows;

    private long reservedBytes;

    CacheBudget(NodeContext node, long inputRowCount, int dimension) {
        // One core is slower than its disk, and needs its heap for shards.
        boolean allowsResidentRows = node.scheduler().getCoreCount() > 1
                && BuildSizing.fitsInMemory(
                        node.settings(),
                        inputRowCount,
                        dimension,
                        node.peers().listAvailableWorkers().size());
        this.dimension = dimension;
        this.maxBytes = node.settings().memoryBytes() / 4;
        this.maxBytesWithRows = allowsResidentRows ? node.settings().memoryBytes() / 5 : 0;
    }

    /** Tries to reserve memory for {@code rowCount} input rows until the build ends. */
    boolean tryReserveRows(int rowCount) {
        return tryReserveWithin(BuildSizing.estimateRowBytes(rowCount, dimension), maxBytesWithRows);
    }

    boolean tryReserveBytes(long byteCount) {
        return tryReserveWithin(byteCount, maxBytes);
    }

    synchronized void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }

    private synchronized boolean tryReserveWithin(long byteCount, long limitBytes) {
        boolean fits = reservedBytes + byteCount <= limitBytes;
        reservedBytes += fits ? byteCount : 0;
        return fits;
    }
}
