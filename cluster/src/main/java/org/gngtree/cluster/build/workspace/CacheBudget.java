package org.gngtree.cluster.build.workspace;

import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;

/** The part of {@link MemoryPool#BUILD_CACHE} that one build holds on this worker. Thread-safe. */
final class CacheBudget implements AutoCloseable {
    /** Retaining a row costs more than reading it again, but the next pass then reads none of the other rows. */
    private static final double MAX_RETAINED_ROW_FRACTION = 0.35;

    private final int dimension;
    private final BuildColumns columns;
    private final MemoryBudget.Reservation reservation;

    /** Leaves room for tree node ids and samples; 0 if no rows may be resident. */
    private final long maxBytesWithRows;

    private final double maxRetainedRowFraction;

    private long reservedBytes;
    private boolean isClosed;

    CacheBudget(NodeContext node, long inputRowCount, int dimension, BuildColumns columns) {
        MemoryBudget memory = node.memory();
        long shareRowCount = BuildSizing.computeShare(
                node.settings(),
                inputRowCount,
                node.peers().listAvailableWorkers().size());
        // One core is slower than its disk, and needs its heap for shards. See journal/worker-scale.md.
        boolean allowsResidentRows = node.scheduler().getCoreCount() > 1
                && BuildSizing.estimateRowBytes(shareRowCount, dimension) + columns.estimateEncodedBytes(shareRowCount)
                        <= memory.getFractionBytes(MemoryPool.RESIDENT_INPUT_FRACTION);
        this.dimension = dimension;
        this.columns = columns;
        this.reservation = memory.openReservation(MemoryPool.BUILD_CACHE);
        this.maxBytesWithRows = allowsResidentRows ? memory.getFractionBytes(MemoryPool.RESIDENT_ROW_FRACTION) : 0;
        this.maxRetainedRowFraction = Math.min(
                MAX_RETAINED_ROW_FRACTION,
                (double) memory.getFractionBytes(MemoryPool.RESIDENT_ROW_FRACTION)
                        / BuildSizing.estimateRowBytes(shareRowCount, dimension));
    }

    /** Returns whether copies of {@code rowFraction} of this worker's rows fit, and cost less than another read of all rows. */
    boolean shouldRetainRows(double rowFraction) {
        return rowFraction <= maxRetainedRowFraction;
    }

    /** Tries to reserve memory for {@code rowCount} input rows and their payloads until the build ends. */
    synchronized boolean tryReserveRows(int rowCount) {
        long byteCount = BuildSizing.estimateRowBytes(rowCount, dimension) + columns.estimateEncodedBytes(rowCount);
        return reservedBytes + byteCount <= maxBytesWithRows && tryReserveBytes(byteCount);
    }

    synchronized boolean tryReserveBytes(long byteCount) {
        // A sort that outlives its workspace must not reserve memory that nothing would release.
        boolean fits = !isClosed && reservation.tryResize(reservedBytes + byteCount);
        reservedBytes += fits ? byteCount : 0;
        return fits;
    }

    void releaseBytes(long byteCount) {
        tryReserveBytes(-byteCount);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        reservation.close();
    }
}
