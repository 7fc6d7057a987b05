package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BeginEpoch;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.RequireRecovery;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops every leader of a log that lacks a revision that a node has applied. Thread-safe. See journal/lost-history.md.
 *
 * <p>If this process has never followed a confirmed leader, all coordinators may have started from old disks, and their own nodes have no
 * evidence of the loss. Requests then wait until every member has sent one, or has had the time to send a heartbeat. The
 * history stays unconfirmed, and takes no commands, until half of the workers have sent one.
 */
final class HistoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);

    /** The time that a member gets, beyond its heartbeat interval, to find the first leader after a restart. */
    private static final Duration LEADER_DISCOVERY_DELAY = Duration.ofSeconds(2);

    private final String leaderName;

    private final Supplier<Catalog> catalog;
    private final Runnable readBarrier;
    private final Consumer<Command> committer;
    private final ClusterIdentity identity;
    private final @Nullable UUID clusterId;
    private final long firstEpoch;
    private final Semaphore epochPermit = new Semaphore(1, true);
    private final Set<String> uncheckedMembers = ConcurrentHashMap.newKeySet();

    private final Set<String> setAsideMembers = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> memberCheck;
    private final AtomicBoolean isLossLogged = new AtomicBoolean();
    private final AtomicBoolean isWaitLogged = new AtomicBoolean();
    private volatile boolean isConfirmed;
    private volatile boolean hasOwnWorker;

    HistoryGuard(
            NodeContext node,
            long termEpoch,
            Supplier<Catalog> catalog,
            Runnable readBarrier,
            Consumer<Command> committer) {
        this.leaderName = node.getName();

        this.catalog = catalog;
        this.readBarrier = readBarrier;
        this.committer = committer;
        identity = node.identity();
        clusterId = identity.findRecoveredId();
        firstEpoch = Math.max(termEpoch, selectEpoch(catalog.get(), clusterId));
        logLoss();
        isConfirmed = node.catalogClient().hasFollowedConfirmedLeader();
        if (!isConfirmed) {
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
        // A node that has just adopted this cluster may hold files with ids of the present epoch.
        beginEpoch(
                applied.isEmpty() && clusterId != null
                        ? Math.max(firstEpoch, applied.epoch().number())
                        : firstEpoch);
        // A sender that is ahead has heard from a newer leader, unless the barrier proves that there is none.
        if (!applied.permitsCatalog(catalog.get())) {
            readBarrier.run();
            if (!applied.permitsCatalog(catalog.get())) {
                checkNotSetAside(request.sender(), applied);
                recordLoss(request.sender(), applied);
            }
        }
        uncheckedMembers.remove(request.sender());
        if (uncheckedMembers.isEmpty() || hasLostHistory()) {
            memberCheck.complete(null);
        }
        memberCheck.join();
        checkHistoryIntact();
    }

    /** Records that a worker with this cluster's id asks to be registered. */
    void recordWorker() {
        hasOwnWorker = true;
    }

    /** Returns once a command may be appended, or throws. */
    void admitCommand() {
        beginFirstEpoch();
        memberCheck.join();
        checkHistoryIntact();
        checkConfirmed();
    }

    /** Returns once the catalog records the recovery that has created this leader's cluster, or throws. */
    void beginFirstEpoch() {
        beginEpoch(firstEpoch);
    }

    private void checkConfirmed() {
        findUnconfirmedReason().ifPresent(reason -> {
            throw new ApiException(ErrorCode.UNAVAILABLE, reason);
        });
    }

    /** Half of the workers include one of every majority, so they expose each lost revision that a majority has applied. */
    Optional<String> findUnconfirmedReason() {
        Optional<String> foreignPeer = identity.findForeignPeer();
        if (foreignPeer.isPresent()
                && clusterId == null
                && !hasOwnWorker
                && catalog.get().listWorkers().isEmpty()) {
            // The workers of a recovered cluster cannot connect to empty coordinators, and thus expose no loss.
            return Optional.of("the coordinators have a catalog without workers, and the node at " + foreignPeer.get()
                    + " belongs to another cluster; if their data directories are lost, run 'gngtree coordinator --restore',"
                    + " and otherwise start a worker of this cluster");
        }
        if (isConfirmed) {
            return Optional.empty();
        }
        List<String> workers = catalog.get().listWorkers();
        List<String> silentWorkers =
                workers.stream().filter(uncheckedMembers::contains).toList();
        if (2 * silentWorkers.size() <= workers.size()) {
            isConfirmed = true;
            return Optional.empty();
        }
        String reason =
                ("the coordinators have restarted, and need half of the %d workers to confirm that their catalog"
                                + " is the latest, but %d have not called, such as %s; start those, or run 'gngtree node remove'"
                                + " for the ones that will not return")
                        .formatted(workers.size(), silentWorkers.size(), silentWorkers.getFirst());
        if (!isWaitLogged.getAndSet(true)) {
            LOG.warn("{} takes no writes yet, because {}", leaderName, reason);
        }
        return Optional.of(reason);
    }

    boolean isConfirmed() {
        return isConfirmed;
    }

    boolean hasLostHistory() {
        return findLossMessage().isPresent();
    }

    void checkHistoryIntact() {
        findLossMessage().ifPresent(message -> {
            throw new ApiException(ErrorCode.RECOVERY_REQUIRED, message);
        });
    }

    /** Returns the epoch of {@code catalog} or, if that stems from another cluster, one above all that it knows. */
    private static long selectEpoch(Catalog catalog, @Nullable UUID clusterId) {
        long epoch = catalog.findEpoch().number();
        return Objects.equals(catalog.findEpoch().clusterId(), clusterId)
                ? epoch
                : catalog.findRequiredRecovery(epoch)
                                .map(RequireRecovery::epoch)
                                .orElse(epoch)
                        + 1;
    }

    private void beginEpoch(long epoch) {
        checkHistoryIntact();
        if (getEpoch() < epoch) {
            Tasks.runWithPermit(epochPermit, () -> {
                if (getEpoch() < epoch) {
                    committer.accept(new BeginEpoch(epoch, List.of(getEpoch()), clusterId));
                }
                return true;
            });
        }
    }

    private long getEpoch() {
        return catalog.get().findEpoch().number();
    }

    private Optional<String> findLossMessage() {
        return catalog.get()
                .findRequiredRecovery(Math.max(firstEpoch, getEpoch()))
                .map(RequireRecovery::message);
    }

    /**
     * Throws if the conflict stops only the sender. A history with at most half as many workers stems from an old copy of a few
     * machines, provided that the other workers confirm this one. See journal/K178-restored-first-machine.md. A coordinator in
     * another epoch has followed only itself, in a recovery of an earlier release.
     */
    private void checkNotSetAside(String sender, AppliedRevision applied) {
        if (!Objects.equals(applied.epoch().clusterId(), clusterId)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, sender + " has adopted another cluster");
        }
        Catalog current = catalog.get();
        List<String> workers = current.listWorkers();
        boolean isSmallCopy = applied.workerCount() > 0 && 2 * applied.workerCount() <= workers.size();
        boolean isLoneCoordinator = current.members().containsKey(sender)
                && !workers.contains(sender)
                && !applied.epoch().hasSameHistory(current.findEpoch());
        if ((isSmallCopy || isLoneCoordinator) && !sender.equals(leaderName)) {
            checkConfirmed();
            String message =
                    ("%s is set aside, because it has run with an old copy of a coordinator and applied commands that this cluster lacks;"
                                    + " move its data directory aside, and start it with an empty one")
                            .formatted(sender);
            if (setAsideMembers.add(sender)) {
                LOG.warn(message);
            }
            throw new ApiException(ErrorCode.RECOVERY_REQUIRED, message);
        }
    }

    /** If the commit fails, the sender retries and thus reports the loss again. */
    private void recordLoss(String sender, AppliedRevision applied) {
        String message = "the coordinators have lost committed commands: " + sender + " has applied revision "
                + applied.position().revision()
                + ", which their log lacks; restart them with their latest data directories, or accept the loss with 'gngtree coordinator"
                + " --force-recovery'. If " + sender
                + " has instead run with an old copy of a coordinator, force the recovery on " + leaderName
                + ", which loses only what that copy has committed";
        long lostEpoch = applied.epoch().number();
        committer.accept(new RequireRecovery(Math.max(getEpoch(), lostEpoch), lostEpoch, message));
        logLoss();
    }

    private void logLoss() {
        findLossMessage()
                .filter(_ -> !isLossLogged.getAndSet(true))
                .ifPresent(message -> LOG.error("{} stops leading, because {}", leaderName, message));
    }
}
