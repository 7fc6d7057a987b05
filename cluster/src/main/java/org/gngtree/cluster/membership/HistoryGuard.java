package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.RequireRecovery;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops every leader of a log that lacks a revision that a node has applied. Thread-safe. See journal/lost-history.md.
 *
 * <p>If this process has never followed a leader, all coordinators may have started from old disks, and their own nodes have no
 * evidence of the loss. Requests then wait until every member has sent one, or has had the time to send a heartbeat.
 */
final class HistoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);

    /** The time that a member gets, beyond its heartbeat interval, to find the first leader after a restart. */
    private static final Duration LEADER_DISCOVERY_DELAY = Duration.ofSeconds(2);

    private final String leaderName;
    private final long epoch;
    private final Supplier<Catalog> catalog;
    private final Runnable readBarrier;
    private final Consumer<RequireRecovery> committer;
    private final Set<String> uncheckedMembers = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> memberCheck;
    private final AtomicBoolean isLossLogged = new AtomicBoolean();

    HistoryGuard(
            NodeContext node,
            long epoch,
            Supplier<Catalog> catalog,
            Runnable readBarrier,
            Consumer<RequireRecovery> committer) {
        this.leaderName = node.getName();
        this.epoch = epoch;
        this.catalog = catalog;
        this.readBarrier = readBarrier;
        this.committer = committer;
        logLoss();
        if (!node.catalogClient().isSynchronized()) {
            uncheckedMembers.addAll(catalog.get().members().keySet());
        }
        memberCheck = uncheckedMembers.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : node.scheduler()
                        .startTimer(
                                Heartbeat.getInterval(uncheckedMembers.size()).plus(LEADER_DISCOVERY_DELAY));
    }

    /** Returns once {@code request} may be served, or throws. */
    void admitRequest(LeaderRequest<?> request) {
        AppliedRevision applied = request.applied();
        // A sender that is ahead has heard from a newer leader, unless the barrier proves that there is none.
        if (!applied.permitsCatalog(epoch, catalog.get())) {
            readBarrier.run();
            if (!applied.permitsCatalog(epoch, catalog.get())) {
                recordLoss(applied);
            }
        }
        uncheckedMembers.remove(request.sender());
        if (uncheckedMembers.isEmpty() || hasLostHistory()) {
            memberCheck.complete(null);
        }
        memberCheck.join();
        checkHistoryIntact();
    }

    boolean hasLostHistory() {
        return findLossMessage().isPresent();
    }

    void checkHistoryIntact() {
        findLossMessage().ifPresent(message -> {
            throw new ApiException(ErrorCode.RECOVERY_REQUIRED, message);
        });
    }

    private Optional<String> findLossMessage() {
        return catalog.get().findRequiredRecovery(epoch).map(RequireRecovery::message);
    }

    /** If the commit fails, the sender retries and thus reports the loss again. */
    private void recordLoss(AppliedRevision applied) {
        String message = "the coordinators have lost committed commands: a node has applied revision "
                + applied.position().revision() + " of epoch " + applied.epoch() + ", which their log of epoch "
                + epoch
                + " lacks; restart them with their latest data directories, or accept the loss with 'gngtree coordinator"
                + " --force-recovery', repeated until the epoch exceeds " + applied.epoch();
        committer.accept(new RequireRecovery(applied.epoch(), message));
        logLoss();
    }

    private void logLoss() {
        findLossMessage()
                .filter(_ -> !isLossLogged.getAndSet(true))
                .ifPresent(message -> LOG.error("{} stops leading, because {}", leaderName, message));
    }
}
