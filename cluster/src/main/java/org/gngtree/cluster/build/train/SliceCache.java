package org.gngtree.cluster.build.train;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;

/** A value per chunk slice, in {@link MemoryPool#BUILD_CACHE}. A value for which that has no room is computed for each use. Thread-safe. */
final class SliceCache<V> implements AutoCloseable {
    private final MemoryBudget.Reservation reservation;
    private final Memoizer<Integer, V> computations = new Memoizer<>();
    private final Map<Integer, V> values = new HashMap<>();
    private long reservedBytes;
    private boolean isClosed;

    SliceCache(MemoryBudget memory) {
        reservation = memory.openReservation(MemoryPool.BUILD_CACHE);
    }

    /** Returns the stored value, or that of {@code computation}, which concurrent callers share and which may call {@link #putValue}. */
    V getValue(int sliceIndex, Supplier<V> computation) {
        return computations.computeShared(
                sliceIndex, () -> findValue(sliceIndex).orElseGet(computation));
    }

    private synchronized Optional<V> findValue(int sliceIndex) {
        return Optional.ofNullable(values.get(sliceIndex));
    }

    /** Stores {@code value}, whose size the caller has reserved, and returns it. */
    synchronized V putValue(int sliceIndex, V value) {
        if (!isClosed) {
            values.put(sliceIndex, value);
        }
        return value;
    }

    synchronized boolean tryReserveBytes(long byteCount) {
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
        values.clear();
        reservation.close();
    }
}
