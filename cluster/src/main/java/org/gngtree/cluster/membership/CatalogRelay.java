package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Passes a large catalog update from one worker to those that the leader's {@link RelayTree} refers to it. A worker requests the
 * remainder from the leader afterwards, so a relay that fails costs only time. Thread-safe.
 */
public final class CatalogRelay {
    private static final RpcMethod<RelayRequest, RelayReply> RELAY = RpcMethod.define(
            "catalog.relay",
            RpcMethod.Purpose.REPLICATION,
            Duration.ofMinutes(1),
            RelayRequest.class,
            RelayReply.class);

    private static final Duration ENTRY_TIMEOUT = Duration.ofSeconds(3);

    /** Each level of the tree decodes the snapshot, usually in a process that has just started. */
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final Tasks tasks;
    private final Rpc rpc;
    private final CatalogReplica replica;

    CatalogRelay(Scheduler scheduler, Rpc rpc, CatalogReplica replica) {
        this.scheduler = scheduler;
        this.tasks = new Tasks(scheduler);
        this.rpc = rpc;
        this.replica = replica;
        rpc.registerHandler(RELAY, this::serveUpdate);
    }

    /** Returns once the replica has the update of {@code referral}, or the relay has failed or timed out. */
    void followReferral(Referral referral) {
        CompletableFuture<Boolean> fetch =
                tasks.forkTask(() -> Tasks.tryAction("Fetching a relayed update", () -> fetchUpdate(referral)));
        tasks.awaitDone(fetch, referral.getTimeout());
    }

    private void fetchUpdate(Referral referral) {
        Catalog requested = replica.getCatalog();
        var applied = new AppliedRevision(replica.getAppliedRevision().epoch(), requested.findPosition());
        CatalogReplica.EpochUpdate fetched = rpc.callNode(
                        referral.relay, RELAY, new RelayRequest(referral, applied, requested.historyHash()))
                .update;
        if (fetched != null) {
            replica.applyUpdate(fetched.epoch(), fetched.update(), requested);
        }
    }

    private RelayReply serveUpdate(RelayRequest request) {
        Referral referral = request.referral;
        boolean canServe = awaitTarget(referral)
                && (referral.isSnapshot || !replica.needsSnapshot(request.applied, request.historyHash));
        return new RelayReply(
                canServe
                        ? replica.createUpdate(request.applied, request.historyHash)
                                .orElse(null)
                        : null);
    }

    /** Returns whether the replica has reached the leader's history in time. Its own update is usually still in transit. */
    private boolean awaitTarget(Referral referral) {
        long startNanoTime = scheduler.getNanoTime();
        var _ = replica.getAppliedRevision();
        while (true) {
            CompletableFuture<Boolean> nextChange = replica.getNextChange();
            if (replica.findCatalog(referral.target.epoch())
                    .filter(catalog -> catalog.includesPosition(referral.target.position()))
                    .isPresent()) {
                return true;
            }
            Duration remaining = referral.getTimeout().minus(tasks.getElapsed(startNanoTime));
            if (!remaining.isPositive() || !tasks.awaitDone(nextChange, remaining)) {
                return false;
            }
        }
    }

    /**
     * The worker {@code relay} has, or is about to have, the catalog at {@code target}.
     *
     * @param isSnapshot whether the leader would have sent a snapshot. Otherwise the relay must not encode one
     */
    public record Referral(NodeDescriptor relay, AppliedRevision target, boolean isSnapshot) {
        Duration getTimeout() {
            return isSnapshot ? SNAPSHOT_TIMEOUT : ENTRY_TIMEOUT;
        }
    }

    private record RelayRequest(Referral referral, AppliedRevision applied, long historyHash) {}

    private record RelayReply(CatalogReplica.@Nullable EpochUpdate update) {}
}
