package org.gngtree.cluster.lease;

import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.SharedAction;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a {@link ReadLease}. A read barrier writes to the log, so all nodes share a recent one and deduct its age.
 * A deposed leader thus grants nothing beyond its last confirmed quorum. Thread-safe.
 */
public final class LeaseGrantor {
    public static final RpcMethod<LeaderRequest<Boolean>, LeaseGrant> GRANT =
            LeaderRequest.defineMethod("leader.lease", Duration.ofMinutes(1), Boolean.class, LeaseGrant.class);

    private static final Duration MAX_BARRIER_AGE = Duration.ofSeconds(5);

    private final NodeContext node;
    private final Supplier<Catalog> committedCatalog;
    private final SharedAction sharedBarrier;

    /** The start of the last barrier that has succeeded. */
    private volatile @Nullable Timestamp barrierStart;

    /** {@code readBarrier} returns once {@code committedCatalog} includes every earlier commit, or throws. */
    public LeaseGrantor(NodeContext node, Runnable readBarrier, Supplier<Catalog> committedCatalog) {
        this.node = node;
        this.committedCatalog = committedCatalog;
        this.sharedBarrier = new SharedAction(() -> {
            Timestamp start = Timestamp.readClocks(node);
            readBarrier.run();
            barrierStart = start;
        });
    }

    public LeaseGrant grantLease() {
        sharedBarrier.runUntil(() -> {
            Timestamp start = barrierStart;
            return start != null && start.getAgeNanos(node) < MAX_BARRIER_AGE.toNanos();
        });
        long ageNanos = Objects.requireNonNull(barrierStart).getAgeNanos(node);
        return new LeaseGrant(committedCatalog.get().findPosition(), ageNanos);
    }
}
