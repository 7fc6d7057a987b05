package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the large catalog updates that the leader is sending. Without a bound, 1,000 starting nodes would
 * hold 1,000 snapshots in its heap and socket buffers, and each transfer would last as long as all of them together.
 */
final class UpdateThrottle {
    static final int MAX_IN_FLIGHT_BYTES = 32 << 20;
    static final int MIN_THROTTLED_BYTES = 128 << 10;
    /** Frees the bytes of a receiver that has failed. */
    static final Duration RECEIPT_TIMEOUT = Duration.ofSeconds(2);

    private final Scheduler scheduler;
    private final Semaphore availableBytes = new Semaphore(MAX_IN_FLIGHT_BYTES, true);
    private final Map<Long, CompletableFuture<Void>> receiptTimers = new ConcurrentHashMap<>();
    private final AtomicLong lastTransferId = new AtomicLong();

    UpdateThrottle(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Waits until an update of {@code byteCount} may be sent, and returns the id to confirm, or null if it is small. */
    @Nullable
    Long beginTransfer(int byteCount) {
        if (byteCount < MIN_THROTTLED_BYTES) {
            return null;
        }
        int reservedBytes = Math.min(byteCount, MAX_IN_FLIGHT_BYTES);
        availableBytes.acquireUninterruptibly(reservedBytes);
        long transferId = lastTransferId.incrementAndGet();
        CompletableFuture<Void> timer = scheduler.startTimer(RECEIPT_TIMEOUT);
        receiptTimers.put(transferId, timer);
        timer.whenComplete((_, _) -> {
            receiptTimers.remove(transferId);
            availableBytes.release(reservedBytes);
        });
        return transferId;
    }

    /** Frees the bytes of a transfer, and returns whether they were still reserved. */
    boolean confirmReceipt(long transferId) {
        CompletableFuture<Void> timer = receiptTimers.get(transferId);
        return timer != null && timer.cancel(false);
    }
}
