package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.Registration;
import org.gngtree.cluster.catalog.RequiredLevels;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.SharedAction;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.speed.NodeSpeeds;
import org.jspecify.annotations.Nullable;

/** This node's connection to the leader, through which it commits commands and updates its {@link CatalogReplica}. */
public final class CatalogClient {
    /** Covers the detection of an unresponsive leader and an election. */
    private static final Duration LEADER_SEARCH_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final String nodeName;
    private final long generation;
    private final CompletableFuture<String> replacementNotice = new CompletableFuture<>();
    private final List<String> configuredAddresses;
    private final Scheduler scheduler;
    private final Tasks tasks;
    private final Rpc rpc;
    private final SnapshotTransfer snapshotTransfer;
    private final HistoryMarker historyMarker;
    private volatile Runnable flushAction = () -> {};
    private final CatalogReplica replica;
    private final CatalogRelay relay;
    /** Concurrent callers share one request, so that the leader sends a large update to this node only once. */
    private final SharedAction sharedSync = new SharedAction(this::synchronizeWithHeartbeat);

    private final AtomicReference<@Nullable Heartbeat> unsentHeartbeat = new AtomicReference<>();

    private volatile boolean isSynchronized;
    private volatile boolean hasFollowedConfirmedLeader;
    private volatile @Nullable String unconfirmedReason;
    private volatile @Nullable Long lastSyncNanoTime;
    private volatile @Nullable Long lastSyncRequestNanoTime;
    private volatile Set<String> timedOutNodes = Set.of();
    private volatile Set<String> lowSpaceNodes = Set.of();
    private volatile Map<String, Long> silenceNanos = Map.of();
    private final NodeSpeeds speeds = new NodeSpeeds();
    private volatile @Nullable LeaderReply lastLeaderReply;
    private volatile String preferredAddress;
    private volatile @Nullable String pollingLeaderAddress;

    public CatalogClient(
            String nodeName,
            long generation,
            List<String> coordinatorAddresses,
            Scheduler scheduler,
            Rpc rpc,
            HistoryMarker historyMarker) {
        this.nodeName = nodeName;
        this.generation = generation;
        this.historyMarker = historyMarker;
        this.snapshotTransfer = new SnapshotTransfer(scheduler, rpc);
        this.replica = new CatalogReplica(historyMarker, snapshotTransfer);
        this.relay = new CatalogRelay(scheduler, rpc, replica);
        this.configuredAddresses = coordinatorAddresses;
        this.scheduler = scheduler;
        this.tasks = new Tasks(scheduler);
        this.rpc = rpc;
        this.preferredAddress = coordinatorAddresses.getFirst();
    }

    /** Returns the replica without waiting. */
    public Catalog getCatalog() {
        return replica.getCatalog();
    }

    /** Has {@code listener}, which must not block, called with each catalog before the replica moves to it. */
    public void addListener(Consumer<Catalog> listener) {
        replica.addListener(listener);
    }

    public SnapshotTransfer getSnapshotTransfer() {
        return snapshotTransfer;
    }

    CatalogReplica getReplica() {
        return replica;
    }

    /** Returns whether the replica has been current at some time since this node started or adopted its cluster. */
    public boolean isSynchronized() {
        return isSynchronized
                && Objects.equals(
                        getCatalog().findEpoch().clusterId(),
                        replica.getAppliedRevision().epoch().clusterId());
    }

    /** Records that a {@link QuorumRead} has given the replica every committed version. */
    void markSynchronized() {
        isSynchronized = true;
    }

    /** Returns whether this process has been updated by a leader whose history was known to be the latest. */
    boolean hasFollowedConfirmedLeader() {
        return hasFollowedConfirmedLeader;
    }

    /** Returns a future that completes, with the reason, once the leader has refused this process as replaced. */
    public CompletableFuture<String> getReplacementNotice() {
        return replacementNotice;
    }

    /** Returns whether the reply to the next heartbeat is at most {@code maxDelay} late. */
    public boolean hasLeaderContact(Duration maxDelay) {
        return isRecent(lastSyncNanoTime, maxDelay);
    }

    /** Like {@link #hasLeaderContact}, but counts from the request, because a pause or the network can delay a reply for any time. */
    public boolean hasRecentCatalog(Duration maxDelay) {
        return isRecent(lastSyncRequestNanoTime, maxDelay);
    }

    private boolean isRecent(@Nullable Long syncNanoTime, Duration maxDelay) {
        return isSynchronized()
                && syncNanoTime != null
                && !tasks.hasElapsed(syncNanoTime, getHeartbeatInterval().plus(maxDelay));
    }

    /** Searches for a leader, and returns whether one serves this node. */
    boolean probeLeader() {
        return Tasks.tryAction("Searching for a leader", () -> synchronize(false, null));
    }

    void recordPollingLeader(String address) {
        pollingLeaderAddress = address;
    }

    /** Returns whether the leader last reported that it has no recent heartbeat from {@code node}. */
    public boolean hasHeartbeatTimedOut(String node) {
        return timedOutNodes.contains(node);
    }

    /** Returns whether the leader last reported {@code node} as slow. All nodes then avoid it, and agree on that. */
    public boolean isSlow(String node) {
        return speeds.isSlow(node);
    }

    boolean isLowOnSpace(String node) {
        return lowSpaceNodes.contains(node);
    }

    /** Returns, on a coordinator, for how long each unresponsive node had been silent at the leader's last reply. */
    Map<String, Long> getSilenceNanos() {
        return silenceNanos;
    }

    public NodeSpeeds getSpeeds() {
        return speeds;
    }

    /** Returns a catalog that includes every command committed before the call. */
    public Catalog readLatest() {
        sharedSync.runUntil(() -> isSynchronized());
        String reason = synchronize(true, null).unconfirmedReason();
        if (reason != null) {
            throw new ApiException(ErrorCode.UNAVAILABLE, reason);
        }
        return getCatalog();
    }

    /** Returns a catalog with at least {@code revision}, which must be committed. */
    public Catalog awaitRevision(long revision) {
        Predicate<Catalog> hasRevision = candidate -> candidate.revision() >= revision;
        Catalog catalog = awaitCatalog(hasRevision, () -> {
            // The leader that committed the revision can serve it without a read barrier.
            sharedSync.runUntil(() -> findCatalog(hasRevision).isPresent());
            return findCatalog(hasRevision).orElseGet(this::readLatest);
        });
        if (!hasRevision.test(catalog)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "catalog revision " + revision + " does not exist");
        }
        return catalog;
    }

    /** Waits briefly until the disk names the applied revision, which proves to a {@link QuorumRead} that it is committed. */
    public void flushAppliedRevision() {
        flushAction.run();
        historyMarker.flushHistory();
    }

    /** Has {@link #flushAppliedRevision} run {@code action}, which saves further evidence of the applied commands. */
    public void setFlushAction(Runnable action) {
        flushAction = action;
    }

    /** Returns the replica once it meets {@code condition}, for which a peer can suffice, or else the latest catalog. */
    public Catalog awaitCatalog(Predicate<Catalog> condition) {
        return awaitCatalog(condition, this::readLatest);
    }

    /** Applies {@code lookup} to the replica, and if it fails, to a later revision for which it succeeds, or to the latest one. */
    public <T> T lookUp(Function<Catalog, T> lookup) {
        if (!isSynchronized()) {
            return lookup.apply(readLatest());
        }
        try {
            return lookup.apply(getCatalog());
        } catch (ApiException error) {
            return lookup.apply(awaitCatalog(candidate -> isSuccessful(lookup, candidate)));
        }
    }

    /** Returns the replica if {@code check} does not throw for it, and otherwise the latest catalog, checked likewise. */
    public Catalog requireCatalog(Consumer<Catalog> check) {
        return lookUp(candidate -> {
            check.accept(candidate);
            return candidate;
        });
    }

    /** Returns the pause between two heartbeats of a worker. */
    public Duration getHeartbeatInterval() {
        return Heartbeat.getInterval(getCatalog().members().size());
    }

    public void sendHeartbeat(Heartbeat heartbeat) {
        unsentHeartbeat.set(heartbeat);
        sharedSync.runUntil(() -> unsentHeartbeat.get() == null);
    }

    /** Makes the catalog list this node as {@code registration} describes it. */
    public void registerNode(Registration registration) {
        if (!registration.isRecordedIn(getCatalog())) {
            awaitPosition(callLeader(LeaderMethods.REGISTER, registration));
        }
    }

    /** Commits {@code command}, applies it to the replica, and returns its value. */
    public long submitCommand(Command command) {
        return submitCommand(LeaderMethods.SUBMIT, command);
    }

    /** Like {@link #submitCommand(Command)}, for a command that the leader checks in the handler of {@code method}. */
    public <Q> long submitCommand(RpcMethod<LeaderRequest<Q>, CommandResult> method, Q body) {
        checkFeatureLevel(body);
        CommandResult result = callLeader(method, body);
        long value = result.requireValue();
        awaitPosition(result.position());
        return value;
    }

    /** Keeps a request from a leader of an earlier release, which could not decode it. */
    private void checkFeatureLevel(Object body) {
        int knownLevel = getCatalog().resolveFeatureLevel();
        if (knownLevel < FeatureLevels.SUPPORTED.max()) {
            int requiredLevel = RequiredLevels.findRequiredLevel(body);
            if (requiredLevel > knownLevel && requiredLevel > readLatest().resolveFeatureLevel()) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "the request needs feature level " + requiredLevel
                                + "; run 'gngtree cluster finalize-upgrade' first");
            }
        }
    }

    /**
     * Tries the coordinators in turn, starting with the last leader, until one replies as the leader. One that requires
     * a recovery ends the search only after all others were tried, because they may have recovered without it.
     */
    public <Q, R> R callLeader(RpcMethod<LeaderRequest<Q>, R> method, Q body) {
        long startNanoTime = scheduler.getNanoTime();
        String address = preferredAddress;
        ApiException recoveryError = null;
        LeaderReply knownReply = lastLeaderReply;
        boolean hasFollowedReply = false;
        Map<String, ApiException> leaderErrors = new HashMap<>();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                R reply = rpc.callAddress(address, method, createRequest(body));
                preferredAddress = address;
                lastLeaderReply = new LeaderReply(address, scheduler.getNanoTime());
                return reply;
            } catch (ApiException error) {
                if (error.getCode() == ErrorCode.FORBIDDEN) {
                    replacementNotice.complete(error.getMessage());
                    throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()));
                }
                if (error.getCode() == ErrorCode.OVERLOADED && attemptCount > 1) {
                    // That code would state that no attempt has had an effect.
                    throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error);
                }
                if (!error.getCode().isRetryable() || error.getCode() == ErrorCode.OVERLOADED) {
                    throw error;
                }
                recoveryError = error.getCode() == ErrorCode.RECOVERY_REQUIRED ? error : recoveryError;
                LeaderReply latestReply = lastLeaderReply;
                if (latestReply != null && latestReply.address.equals(address)) {
                    leaderErrors.put(address, error);
                }
                // One slow attempt can exceed the timeout, although a concurrent call has found the leader meanwhile.
                if (!hasFollowedReply
                        && latestReply != null
                        && !latestReply.equals(knownReply)
                        && !latestReply.address.equals(address)) {
                    hasFollowedReply = true;
                    address = latestReply.address;
                    continue;
                }
                List<String> addresses = listCoordinatorAddresses();
                address = addresses.get((addresses.indexOf(address) + 1) % addresses.size());
                preferredAddress = address;
                boolean hasTimedOut = tasks.hasElapsed(startNanoTime, LEADER_SEARCH_TIMEOUT);
                if (recoveryError != null && (hasTimedOut || attemptCount >= addresses.size())) {
                    throw recoveryError;
                }
                if (hasTimedOut) {
                    throw new ApiException(ErrorCode.UNAVAILABLE, describeFailedSearch(error, leaderErrors));
                }
                if (attemptCount % addresses.size() == 0) {
                    tasks.sleep(RETRY_DELAY);
                }
            }
        }
    }

    /** Sends {@code request} to the leader, and confirms the receipt of a large update without applying it. */
    public LeaderMethods.SyncReply requestUpdate(LeaderMethods.SyncRequest request) {
        LeaderMethods.SyncReply reply = callLeader(LeaderMethods.SYNC, request);
        Long transferId = reply.transferId();
        if (transferId != null) {
            Tasks.tryAction(
                    "Confirming an update",
                    () -> rpc.callAddress(preferredAddress, LeaderMethods.CONFIRM_RECEIPT, createRequest(transferId)));
        }
        return reply;
    }

    private Catalog awaitCatalog(Predicate<Catalog> condition, Supplier<Catalog> leaderRead) {
        return findCatalog(condition).orElseGet(() -> {
            CompletableFuture<Catalog> leaderCatalog = tasks.forkTask(leaderRead);
            while (true) {
                CompletableFuture<Boolean> nextChange = replica.getNextChange();
                Optional<Catalog> found = findCatalog(condition);
                if (found.isPresent() || leaderCatalog.isDone()) {
                    return found.orElseGet(() -> Tasks.joinUnwrapped(leaderCatalog));
                }
                CompletableFuture.anyOf(nextChange, leaderCatalog)
                        .exceptionally(_ -> true)
                        .join();
            }
        });
    }

    private Optional<Catalog> findCatalog(Predicate<Catalog> condition) {
        return isSynchronized() ? Optional.of(getCatalog()).filter(condition) : Optional.empty();
    }

    private static boolean isSuccessful(Function<Catalog, ?> lookup, Catalog catalog) {
        try {
            var _ = lookup.apply(catalog);
            return true;
        } catch (ApiException error) {
            return false;
        }
    }

    /**
     * {@code lastError} may come from any coordinator, so it rarely has the reason for which a leader refuses a call. {@code leaderErrors} has the
     * last error of each address that was the leader's at the time.
     */
    private String describeFailedSearch(ApiException lastError, Map<String, ApiException> leaderErrors) {
        String reason = unconfirmedReason;
        if (reason != null && hasLeaderContact(LEADER_SEARCH_TIMEOUT)) {
            return reason;
        }
        LeaderReply reply = lastLeaderReply;
        ApiException leaderError = reply == null ? null : leaderErrors.get(reply.address);
        return leaderError != null && hasLeaderContact(Heartbeat.MIN_INTERVAL)
                ? String.valueOf(leaderError.getMessage())
                : "no leader is available: " + lastError.getMessage();
    }

    private <Q> LeaderRequest<Q> createRequest(Q body) {
        return new LeaderRequest<>(nodeName, generation, replica.getAppliedRevision(), body);
    }

    /** The revision alone is not enough: after a forced recovery the replica may have reached it in another history. */
    private void awaitPosition(HistoryPosition position) {
        if (!awaitRevision(position.revision()).includesPosition(position)
                && !readLatest().includesPosition(position)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the coordinators have lost revision " + position.revision());
        }
    }

    private void synchronizeWithHeartbeat() {
        synchronize(!isSynchronized(), unsentHeartbeat.getAndSet(null));
    }

    private LeaderMethods.SyncReply synchronize(boolean linearizable, @Nullable Heartbeat heartbeat) {
        return synchronize(linearizable, heartbeat, nodeName);
    }

    private LeaderMethods.SyncReply synchronize(
            boolean linearizable, @Nullable Heartbeat heartbeat, @Nullable String relayName) {
        Catalog requested = getCatalog();
        LeaderMethods.SyncRequest request = new LeaderMethods.SyncRequest(
                requested.revision(),
                requested.historyHash(),
                linearizable,
                heartbeat,
                speeds.takeReport(nodeName, requested.resolveFeatureLevel()),
                relayName);
        long requestNanoTime = scheduler.getNanoTime();
        LeaderMethods.SyncReply reply = requestUpdate(request);
        if (reply.referral() != null) {
            relay.followReferral(reply.referral());
            return synchronize(linearizable, null, null);
        }
        speeds.applyReply(reply.slowNodes(), reply.slowSearchNodes(), reply.shedQuarterCounts(), reply.startingNodes());
        timedOutNodes = reply.timedOutNodes();
        lowSpaceNodes = reply.lowSpaceNodes();
        silenceNanos = Objects.requireNonNullElse(reply.silenceNanos(), silenceNanos);
        replica.applyUpdate(reply.epoch(), reply.update(), requested, reply.unconfirmedReason() == null);
        lastSyncNanoTime = scheduler.getNanoTime();
        lastSyncRequestNanoTime = requestNanoTime;
        if (linearizable) {
            isSynchronized = true;
        }
        unconfirmedReason = reply.unconfirmedReason();
        if (reply.unconfirmedReason() == null) {
            hasFollowedConfirmedLeader = true;
        }
        return reply;
    }

    /**
     * Includes the registered addresses, so that a replaced coordinator is found without a configuration change. A leader that
     * has only polled this node may belong to a restored copy, so it is included only once the others have had time for an election.
     */
    private List<String> listCoordinatorAddresses() {
        Stream<String> registered = getCatalog().members().values().stream()
                .map(Member::descriptor)
                .filter(descriptor -> descriptor.role() == NodeRole.COORDINATOR)
                .map(NodeDescriptor::address);
        Stream<String> polling =
                Stream.ofNullable(pollingLeaderAddress).filter(_ -> !hasLeaderContact(LEADER_SEARCH_TIMEOUT));
        return Stream.concat(Stream.concat(configuredAddresses.stream(), registered), polling)
                .distinct()
                .toList();
    }

    private record LeaderReply(String address, long nanoTime) {}
}
