package org.gngtree.cluster.lease;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's permission to answer from its catalog replica. Once a majority of the workers has applied a revision, no read that
 * starts more than {@link #DURATION} later uses an earlier one. A read must check the lease before it takes the catalog.
 * The lease lives in memory, so a restart voids it. Thread-safe. See journal/read-lease.md.
 */
public final class ReadLease {
    /** The real time after which a lease that was not renewed has certainly expired. */
    public static final Duration DURATION = Duration.ofMinutes(2);

    /** {@link #DURATION} on a clock that is 10% slow, which is the limit of Linux's tick adjustment. */
    static final Duration LOCAL_DURATION = DURATION.multipliedBy(9).dividedBy(10);

    /** {@link #DURATION} on a clock that is 10% fast. */
    static final Duration EXPIRY_DELAY = DURATION.multipliedBy(11).dividedBy(10);

    private static final Logger LOG = LoggerFactory.getLogger(ReadLease.class);

    /** After an expiry has been noticed, reads wait this long for a renewal. Later ones fail at once. */
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext node;

    /** The time at which the replica was last known to be current. */
    private volatile @Nullable Timestamp start;

    /** Completes at a renewal or after {@link #RENEWAL_TIMEOUT}. Null until an expiry is noticed. Guarded by this lease. */
    private @Nullable CompletableFuture<Boolean> renewal;

    public ReadLease(NodeContext node) {
        this.node = node;
    }

    /** Takes no lock and sends no message. */
    public boolean isValid() {
        return getAgeNanos() < LOCAL_DURATION.toNanos();
    }

    /** Returns for how long this node may answer without another renewal. */
    public double getRemainingSeconds() {
        return (LOCAL_DURATION.toNanos() - getAgeNanos()) / 1e9;
    }

    /** Returns once the lease is valid, or throws a retryable error. */
    public void awaitValidity() {
        if (isValid()) {
            return;
        }
        var _ = node.catalogClient().awaitCatalog(_ -> true);
        watchRenewal().join();
        if (!isValid()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, describeExpiry() + "; send the request to another node");
        }
    }

    /** Returns the time since the start of the lease, which is {@link #LOCAL_DURATION} if there is no valid one. */
    long getAgeNanos() {
        Timestamp current = start;
        return current == null || !node.catalogClient().isSynchronized()
                ? LOCAL_DURATION.toNanos()
                : Math.min(current.getAgeNanos(node), LOCAL_DURATION.toNanos());
    }

    /** Moves the start forward to {@code newStart}. The replica must include the revision that was current then. */
    synchronized void renewFrom(Timestamp newStart) {
        if (newStart.getAgeNanos(node) >= getAgeNanos()) {
            return;
        }
        start = newStart;
        if (renewal != null && !renewal.complete(true)) {
            LOG.info("{} has a read lease again", node.getName());
        }
        renewal = null;
    }

    /** Returns a future that completes once the lease is valid, or reads have stopped waiting for that. */
    synchronized CompletableFuture<Boolean> watchRenewal() {
        if (isValid()) {
            return CompletableFuture.completedFuture(true);
        }
        if (renewal == null) {
            CompletableFuture<Boolean> pending = new CompletableFuture<>();
            node.scheduler().startTimer(RENEWAL_TIMEOUT).thenRun(() -> {
                if (pending.complete(false)) {
                    LOG.warn(describeExpiry());
                }
            });
            renewal = pending;
        }
        return renewal;
    }

    private String describeExpiry() {
        return node.getName()
                + " has no read lease, because neither a leader nor a majority of the workers has confirmed its catalog";
    }
}
