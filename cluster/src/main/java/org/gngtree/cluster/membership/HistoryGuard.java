package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.BeginEpoch;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.RequireRecovery;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.runtime.SharedAction;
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
    private final long epoch;
    private final Supplier<Catalog> catalog;
    private final Runnable readBarrier;
    private final Consumer<Command> committer;
    private final SharedAction epochStart;
    private final SharedAction epochExport;
    private final Set<String> uncheckedMembers = ConcurrentHashMap.newKeySet();
    /** The members that are in another, unconfirmed epoch, and so cannot confirm this one. */
    private final Set<String> conflictingMembers = ConcurrentHashMap.newKeySet();

    private final CompletableFuture<Void> memberCheck;
    private final AtomicBoolean isLossLogged = new AtomicBoolean();
    private final AtomicBoolean isWaitLogged = new AtomicBoolean();
    private volatile boolean isConfirmed;

    /** The superseded epochs that the consensus group is known to have stored. */
    private volatile Set<Long> exportedEpochs;

    HistoryGuard(
            NodeContext node,
            long epoch,
            Set<Long> supersededEpochs,
            Consumer<Set<Long>> supersededEpochWriter,
            Supplier<Catalog> catalog,
            Runnable readBarrier,
            Consumer<Command> committer) {
        this.leaderName = node.getName();
        this.epoch = epoch;
        this.catalog = catalog;
        this.readBarrier = readBarrier;
        this.committer = committer;
        epochStart = new SharedAction(() -> committer.accept(
                new BeginEpoch(epoch, supersededEpochs.stream().sorted().toList())));
        exportedEpochs = supersededEpochs;
        epochExport = new SharedAction(() -> {
            Set<Long> epochs = listSupersededEpochs();
            supersededEpochWriter.accept(epochs);
            exportedEpochs = epochs;
        });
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
        beginEpoch();
        AppliedRevision applied = request.applied();
        // A sender that is ahead has heard from a newer leader, unless the barrier proves that there is none.
        if (!applied.permitsCatalog(epoch, catalog.get())) {
            readBarrier.run();
            if (!applied.permitsCatalog(epoch, catalog.get()) && !overridesEpoch(request.sender(), applied)) {
                checkCoordinatorEpoch(request.sender(), applied);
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

    /** Returns once a command may be appended, or throws. */
    void admitCommand() {
        beginEpoch();
        memberCheck.join();
        checkHistoryIntact();
        findUnconfirmedReason().ifPresent(reason -> {
            throw new ApiException(ErrorCode.UNAVAILABLE, reason);
        });
    }

    /** Half of the workers include one of every majority, so they expose each lost revision that a majority has applied. */
    Optional<String> findUnconfirmedReason() {
        if (isConfirmed) {
            return Optional.empty();
        }
        List<String> workers = listWorkers();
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

    private List<String> listWorkers() {
        return catalog.get().members().values().stream()
                .map(Member::descriptor)
                .filter(descriptor -> descriptor.role() == NodeRole.WORKER)
                .map(NodeDescriptor::name)
                .toList();
    }

    /**
     * Returns whether the sender gives up its epoch for this one. A node that has heard no confirmed leader of its epoch is
     * no evidence that the epoch has acknowledged commands, but a majority of the workers may be. Throws while it is open
     * which side has that majority.
     */
    private boolean overridesEpoch(String sender, AppliedRevision applied) {
        if (!applied.yieldsToEpoch(epoch)) {
            return false;
        }
        Optional<String> reason = findUnconfirmedReason();
        if (reason.isEmpty()) {
            return true;
        }
        conflictingMembers.add(sender);
        List<String> workers = listWorkers();
        if (2 * workers.stream().filter(conflictingMembers::contains).count() <= workers.size()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, reason.get());
        }
        return false;
    }

    private void beginEpoch() {
        checkHistoryIntact();
        epochStart.runUntil(() -> BeginEpoch.hasBegun(catalog.get(), epoch));
        // The catalog also supersedes an epoch that only a node has reported. The coordinators of that epoch must
        // rejoin too.
        epochExport.runUntil(() -> exportedEpochs.containsAll(listSupersededEpochs()));
    }

    private Set<Long> listSupersededEpochs() {
        return Stream.ofNullable(catalog.get().epochStart())
                .flatMap(start -> start.supersededEpochs().stream())
                .filter(superseded -> superseded > 0)
                .collect(Collectors.toSet());
    }

    private Optional<String> findLossMessage() {
        return catalog.get().findRequiredRecovery(epoch).map(RequireRecovery::message);
    }

    /**
     * Another coordinator may have followed only itself, in an abandoned recovery. Its epoch has acknowledged commands only
     * if half of the workers have followed it too, and those report the loss.
     */
    private void checkCoordinatorEpoch(String sender, AppliedRevision applied) {
        Member member = catalog.get().members().get(sender);
        if (applied.epoch() != epoch
                && !sender.equals(leaderName)
                && member != null
                && member.descriptor().role() == NodeRole.COORDINATOR) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "%s has followed the forced recovery of epoch %d, which conflicts with the leader's epoch %d"
                            .formatted(sender, applied.epoch(), epoch));
        }
    }

    /** If the commit fails, the sender retries and thus reports the loss again. */
    private void recordLoss(String sender, AppliedRevision applied) {
        long exceededEpoch = Math.max(epoch, applied.epoch());
        String message = "the coordinators have lost committed commands: " + sender + " has applied revision "
                + applied.position().revision() + " of epoch " + applied.epoch() + ", which their log of epoch "
                + epoch
                + " lacks; restart them with their latest data directories, or accept the loss with 'gngtree coordinator"
                + " --force-recovery', repeated until the epoch exceeds " + exceededEpoch + ". If " + sender
                + " has instead run with an old copy of a coordinator, force the recovery on " + leaderName
                + ", which loses only what that copy has committed";
        committer.accept(new RequireRecovery(exceededEpoch, applied.epoch(), message));
        logLoss();
    }

    private void logLoss() {
        findLossMessage()
                .filter(_ -> !isLossLogged.getAndSet(true))
                .ifPresent(message -> LOG.error("{} stops leading, because {}", leaderName, message));
    }
}
