package org.gngtree.cluster.system;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Limits the heap that partially received frames occupy on one event loop, to which it is confined. Reservations are
 * granted in order. A reservation is released when its frame is complete, which depends only on its sender, so waiting
 * for one cannot deadlock.
 */
final class ReceiveBudget {
    private final long capacityBytes;
    private final Executor eventLoop;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long reservedBytes;

    ReceiveBudget(long capacityBytes, Executor eventLoop) {
        this.capacityBytes = capacityBytes;
        this.eventLoop = eventLoop;
    }

    /** Returns true if the bytes are reserved now. Otherwise {@code onReserved} runs later, once they are. */
    boolean reserveBytes(int byteCount, Runnable onReserved) {
        if (waiters.isEmpty() && tryReserve(byteCount)) {
            return true;
        }
        waiters.add(new Waiter(byteCount, onReserved));
        return false;
    }

    void releaseBytes(int byteCount) {
        reservedBytes -= byteCount;
        while (!waiters.isEmpty() && tryReserve(waiters.element().byteCount())) {
            eventLoop.execute(waiters.remove().onReserved());
        }
    }

    /** A frame larger than the capacity is received alone. */
    private boolean tryReserve(int byteCount) {
        if (reservedBytes > 0 && reservedBytes + byteCount > capacityBytes) {
            return false;
        }
        reservedBytes += byteCount;
        return true;
    }

    private record Waiter(int byteCount, Runnable onReserved) {}
}
