package org.gngtree.cluster.storage;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the last failed write of a {@link BlobStore}. A quota or a file size limit shows neither in the free space nor in the
 * {@link DiskProbe}, so the size that the failed file had reached limits the space that the worker reports. Thread-safe.
 */
final class WriteFailures {
    private static final Logger LOG = LoggerFactory.getLogger(WriteFailures.class);

    /** Shorter than the time after which full disks abort an import, so that a single error aborts none. */
    private static final Duration RETENTION = Duration.ofSeconds(15);

    private final Scheduler scheduler;
    private final AtomicReference<@Nullable Failure> lastFailure = new AtomicReference<>();

    WriteFailures(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Records that the disk has accepted only {@code acceptedBytes} of a file of about {@code expectedBytes}. */
    void recordFailure(long expectedBytes, long acceptedBytes, IOException error) {
        // The cancellation of a build closes its files, which says nothing about the disk.
        if (error instanceof ClosedChannelException) {
            return;
        }
        if (getLimitBytes() == Long.MAX_VALUE) {
            LOG.warn(
                    "Writing a file of about {} bytes failed, so at most {} bytes are reported as usable: {}",
                    expectedBytes,
                    acceptedBytes,
                    error.toString());
        }
        lastFailure.set(new Failure(Math.max(expectedBytes, acceptedBytes), acceptedBytes, scheduler.getNanoTime()));
    }

    /** Records that a file of {@code size} bytes is durable, which cancels the failure of one that was not larger. */
    void recordSuccess(long size) {
        Failure failure = lastFailure.get();
        if (failure != null && size >= failure.expectedBytes) {
            lastFailure.compareAndSet(failure, null);
        }
    }

    /** Returns {@link Long#MAX_VALUE} unless a write has failed recently. */
    long getLimitBytes() {
        Failure failure = lastFailure.get();
        return failure == null || scheduler.getNanoTime() - failure.nanoTime > RETENTION.toNanos()
                ? Long.MAX_VALUE
                : failure.acceptedBytes;
    }

    private record Failure(long expectedBytes, long acceptedBytes, long nanoTime) {}
}
