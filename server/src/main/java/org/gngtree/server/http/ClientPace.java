package org.gngtree.server.http;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Measures how far the client of one request lags behind a minimum transfer rate. Only the time in which the node waits
 * for the client counts. Socket buffers make a steady reader look like bursts and long stalls, so a client that is ahead
 * keeps a bounded credit. Thread-safe.
 */
final class ClientPace {
    private static final long MIN_BYTES_PER_SECOND = 32 << 10;

    /** The largest credit, as a multiple of the allowed lag. */
    private static final int MAX_CREDIT_FACTOR = 3;

    private final long maxLagNanos;
    private long lagNanos;
    private long waitStartNanoTime;
    private boolean isWaiting;

    ClientPace(Duration maxLag) {
        maxLagNanos = maxLag.toNanos();
    }

    /** Runs a blocking read or write, and returns its byte count. */
    int timeTransfer(Transfer transfer) throws IOException {
        startWait();
        int byteCount = 0;
        try {
            byteCount = transfer.transferBytes();
            return byteCount;
        } finally {
            finishWait(Math.max(0, byteCount));
        }
    }

    /** Returns whether the node is waiting for the client, which lags by more than is allowed. */
    synchronized boolean isLagging() {
        return isWaiting && lagNanos + (System.nanoTime() - waitStartNanoTime) > maxLagNanos;
    }

    private synchronized void startWait() {
        isWaiting = true;
        waitStartNanoTime = System.nanoTime();
    }

    private synchronized void finishWait(int byteCount) {
        long allowedNanos = TimeUnit.SECONDS.toNanos(byteCount) / MIN_BYTES_PER_SECOND;
        lagNanos = Math.max(
                -MAX_CREDIT_FACTOR * maxLagNanos, lagNanos + (System.nanoTime() - waitStartNanoTime) - allowedNanos);
        isWaiting = false;
    }

    /** A read or a write. */
    @FunctionalInterface
    interface Transfer {
        int transferBytes() throws IOException;
    }
}
