package org.gngtree.cluster.candidates;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Repeats the refused batches of one request, as a client does with those of a print. A refusal of the whole request would discard the work
 * of its other batches, so that happens only if all the first ones are refused. Thread-safe.
 */
final class BatchRetries {
    private static final Duration MIN_DELAY = Duration.ofSeconds(1);

    private final Scheduler scheduler;
    private final Deadline deadline;
    private final int concurrency;
    private final AtomicInteger refusedBatchCount = new AtomicInteger();
    private volatile boolean hasSucceeded;

    /** {@code concurrency} is the number of batches that start at once. */
    BatchRetries(Scheduler scheduler, Deadline deadline, int concurrency) {
        this.scheduler = scheduler;
        this.deadline = deadline;
        this.concurrency = concurrency;
    }

    /** Returns the result of {@code search}, which must have no effect if it fails. */
    <R> R runWithRetries(Supplier<R> search) {
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                R result = search.get();
                recordSuccess();
                return result;
            } catch (ApiException error) {
                if (error.getCode() != ErrorCode.OVERLOADED
                        || (isFirstAttempt && refusedBatchCount.incrementAndGet() >= concurrency && !hasSucceeded)) {
                    throw error;
                }
                Duration delay = MIN_DELAY.plusNanos(Math.floorMod(scheduler.getRandomLong(), MIN_DELAY.toNanos()));
                if (new Tasks(scheduler).awaitDone(deadline.getExpiry(), delay)) {
                    Tasks.joinUnwrapped(deadline.getExpiry());
                }
            }
        }
    }

    /** Records a batch that another node has searched. */
    void recordSuccess() {
        hasSucceeded = true;
    }
}
