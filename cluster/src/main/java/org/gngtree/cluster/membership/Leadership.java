package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogStateMachine;
import org.gngtree.cluster.catalog.CatalogUpdate;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.catalog.LogEntry;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.catalog.OrphanReport;
import org.gngtree.cluster.catalog.RecordCommit;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.catalog.Registration;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.SharedAction;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.speed.SpeedTracker;
import org.jspecify.annotations.Nullable;

/** One term of this coordinator as the leader: fenced commits, and the heartbeats received during the term. */
public final class Leadership {

    private final NodeContext node;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final long term;

    private final long leaderId;
    private final HistoryGuard historyGuard;
    private final FailureDetector failureDetector;
    private final HeartbeatPoller heartbeatPoller;
    private final UpdateThrottle updateThrottle;
    private final RelayTree relayTree;
    private final SpeedTracker speedTracker;
    private final CatalogAdmission catalogAdmission;
    private final Map<String, Registration> pendingRegistrations = new ConcurrentSkipListMap<>();
    private final SharedAction registrationCommit = new SharedAction(this::commitRegistrations);
    private final SharedAction commitRecord =
            new SharedAction(() -> appendEntry(new RecordCommit(getCatalog().findPosition())));

    /** Keeps one attempt of an addition or a removal from being refused while another changes the consensus group. */
    private final Semaphore voterChangePermit = new Semaphore(1, true);

    public Leadership(NodeContext node, ReplicatedLog log, CatalogStateMachine stateMachine, long term) {
        this.node = node;
        this.log = log;
        this.stateMachine = stateMachine;
        this.term = term;

        this.leaderId = node.scheduler().getRandomLong() | 1;
        this.historyGuard = new HistoryGuard(
                node,
                term / ReplicatedLog.TERMS_PER_EPOCH,
                stateMachine::getCatalog,
                this::awaitReadBarrier,
                command -> appendEntry(command).requireValue());
        this.failureDetector = new FailureDetector(
                node.scheduler().getNanoTime(), node.settings().repairDelay());
        failureDetector.inheritSilences(node.catalogClient().getSilenceNanos());
        this.speedTracker = new SpeedTracker(
                node.scheduler(),
                node.peers(),
                () -> Tasks.tryAction("Fetching the slow nodes", node.catalogClient()::readLatest));
        this.catalogAdmission = new CatalogAdmission(node, this);
        this.heartbeatPoller = new HeartbeatPoller(node, failureDetector);
        this.updateThrottle = new UpdateThrottle(node.scheduler());
        this.relayTree = new RelayTree(
                node.scheduler(),
                earlier -> stateMachine.countBytesAfter(earlier) >= UpdateThrottle.MIN_THROTTLED_BYTES);
    }

    public boolean isCurrent() {
        return !hasLostHistory() && log.getLeaderTerm().equals(OptionalLong.of(term));
    }

    /** Returns whether a node has proved that the log lacks committed commands, which ends the leadership for good. */
    public boolean hasLostHistory() {
        return historyGuard.hasLostHistory();
    }

    /** Throws if {@link #hasLostHistory}. */
    public void checkHistoryIntact() {
        historyGuard.checkHistoryIntact();
    }

    /** Returns the body of {@code request} once it may be served, or throws if a node has applied a revision that is lost. */
    public <Q> Q admitRequest(LeaderRequest<Q> request) {
        checkNotReplaced(request.sender(), request.generation());
        historyGuard.admitRequest(request);
        checkNotRevoked(request.sender(), request.generation());
        return request.body();
    }

    public List<String> listVoters() {
        return log.listVoters().stream().sorted().toList();
    }

    /** Returns the committed catalog. */
    public Catalog getCatalog() {
        return stateMachine.getCatalog();
    }

    /** Returns once {@link #getCatalog} includes every command committed before the call, or throws. */
    public void awaitReadBarrier() {
        awaitLog(log.awaitReadBarrier());
    }

    /** Waits until the catalog has left {@code revision} or {@code timeout} has passed. */
    public void awaitChange(long revision, Duration timeout) {
        CompletableFuture<Boolean> nextChange = stateMachine.getNextChange();
        if (getCatalog().revision() == revision) {
            node.tasks().awaitDone(nextChange, timeout);
        }
    }

    /** Commits {@code command} within this term and returns its value, or throws. */
    public long commitCommand(Command command) {
        return appendCommand(command).requireValue();
    }

    /** Appends {@code command} within this term and returns its result, which may be a rejection. */
    public CommandResult appendCommand(Command command) {
        historyGuard.admitCommand();
        CommandResult result = appendEntry(command);
        recordVersionChanges();
        return result;
    }

    /** Returns once a majority of the logs proves the committed versions, so that a {@link QuorumRead} cannot miss them. */
    private void recordVersionChanges() {
        commitRecord.runUntil(() -> getCatalog().unrecordedChange() == null);
    }

    /** Like {@link #appendCommand}, but also while the history is unconfirmed. */
    private CommandResult appendEntry(Command command) {
        checkHistoryIntact();
        byte[] reply = awaitLog(log.appendCommand(
                new LogEntry(term, leaderId, command).toBytes(getCatalog().resolveFeatureLevel())));
        CommandResult result = CommandResult.CODEC.decoder().apply(reply);
        if (result.errorCode() == ErrorCode.UNAVAILABLE) {
            throw new ApiException(ErrorCode.UNAVAILABLE, result.errorMessage());
        }
        return result;
    }

    /** Like {@link #getCatalog}, but never returns a restored catalog from before its {@link BeginEpoch}, which shows no lost edits. */
    public Catalog getRecoveredCatalog() {
        historyGuard.beginFirstEpoch();
        return getCatalog();
    }

    /** Records the heartbeat of a request, and returns the catalog changes that its sender lacks. */
    public LeaderMethods.SyncReply handleSync(LeaderMethods.SyncRequest request) {
        Heartbeat heartbeat = request.heartbeat();
        if (heartbeat != null) {
            failureDetector.recordHeartbeat(heartbeat, node.scheduler().getNanoTime());
        }
        if (request.linearizable()) {
            awaitReadBarrier();
        }
        SnapshotTransfer transfer = node.catalogClient().getSnapshotTransfer();
        Catalog catalog = getCatalog();
        CatalogUpdate fullUpdate =
                stateMachine.createUpdate(request.revision(), request.historyHash(), transfer::runCodec);
        CatalogRelay.Referral referral = findReferral(request.relayName(), catalog, fullUpdate);
        CatalogUpdate update = referral == null
                ? transfer.offerUpdate(fullUpdate)
                : new CatalogUpdate(null, request.revision(), List.of());
        recordVersionChanges();
        Long transferId = updateThrottle.beginTransfer(update.countBytes());
        Set<String> timedOutNodes = failureDetector.getTimedOutNodes();
        return new LeaderMethods.SyncReply(
                update,
                referral,
                getCatalog().findEpoch(),
                transferId,
                timedOutNodes,
                speedTracker.addReport(
                        request.speedReport(),
                        getCatalog(),
                        timedOutNodes,
                        Heartbeat.getInterval(catalog.members().size())),
                speedTracker.getSlowSearchNodes(),
                speedTracker.findShedQuarterCounts(getCatalog()),
                speedTracker.listStartingNodes(getCatalog(), timedOutNodes),
                failureDetector.getLowSpaceNodes(),
                heartbeat != null && isCoordinator(heartbeat.node())
                        ? failureDetector.measureSilences(
                                getCatalog().members().keySet(),
                                node.scheduler().getNanoTime())
                        : null,
                historyGuard.findUnconfirmedReason().orElse(null));
    }

    /** Coordinators stay out of the tree, because the leader's builds use the replica of its own node. */
    private CatalogRelay.@Nullable Referral findReferral(@Nullable String name, Catalog catalog, CatalogUpdate update) {
        Member member = name == null || update.countBytes() < UpdateThrottle.MIN_THROTTLED_BYTES
                ? null
                : catalog.members().get(name);
        return member != null && member.descriptor().role() == NodeRole.WORKER
                ? relayTree.referWorker(member.descriptor(), catalog, update)
                : null;
    }

    public CatalogAdmission getCatalogAdmission() {
        return catalogAdmission;
    }

    public SpeedTracker getSpeedTracker() {
        return speedTracker;
    }

    private boolean isCoordinator(String name) {
        Member member = getCatalog().members().get(name);
        return member != null && member.descriptor().role() == NodeRole.COORDINATOR;
    }

    /** Records that the update with {@code transferId} has arrived, which lets the next one start. */
    public boolean confirmReceipt(long transferId) {
        return updateThrottle.confirmReceipt(transferId);
    }

    /** Registers a node and returns a position that lists it. Nodes that start together share log entries. */
    public HistoryPosition registerNode(Registration registration) {
        if (!registration.isRecordedIn(getCatalog())) {
            checkNotRemoved(registration.descriptor());
            DuplicateWorkers.checkName(node, getCatalog(), registration.descriptor());
            checkFeatureLevel(registration);
            if (registration.descriptor().role() == NodeRole.WORKER) {
                historyGuard.recordWorker();
            }
            pendingRegistrations.put(registration.descriptor().name(), registration);
            registrationCommit.runUntil(
                    () -> registration.isRecordedIn(getCatalog()) || !registration.supportsCatalog(getCatalog()));
            checkFeatureLevel(registration);
        }
        return getCatalog().findPosition();
    }

    public boolean addVoter(String name) {
        String prefix = name + " is not a voter yet: ";
        return Tasks.runWithPermit(
                voterChangePermit,
                () -> awaitLog(
                        log.addMember(name).thenApply(_ -> true),
                        prefix + "the change of the voters is still running",
                        prefix));
    }

    /**
     * Removes a node from the catalog, and from the consensus group if it is a coordinator. This also works in
     * an unconfirmed history, which would otherwise wait for lost workers for ever.
     */
    public CommandResult removeNode(LeaderMethods.RemovalRequest removal) {
        return Tasks.runWithPermit(voterChangePermit, () -> {
            awaitReadBarrier();
            Catalog catalog = getCatalog();
            MemberCommands.RemoveNode command = removal.command();
            if (!command.isKeyUsedIn(catalog)
                    && removal.request().findRefusal(catalog).isEmpty()) {
                Optional<NodeDescriptor> unknownWorker = catalog.members().containsKey(command.node())
                        ? Optional.empty()
                        : Optional.ofNullable(UnknownWorkers.collectWorkers(
                                        node, catalog, catalog.members().keySet())
                                .get(command.node()));
                try {
                    if (unknownWorker.isEmpty()) {
                        prepareRemoval(catalog, command.node());
                    }
                    if (!removal.abandonsOrphanedFiles()) {
                        OrphanReport.checkRemoval(catalog, command.node());
                    }
                } catch (ApiException error) {
                    if (!Refusal.isDefinite(error)) {
                        throw error;
                    }
                    return appendEntry(removal.request().refuseCommand(command, Refusal.fromError(error)));
                }
                preserveReplicaCount(
                        initialization -> appendEntry(initialization).requireValue());
                // Only the removal of a member is recorded, which ends the wait for its orphaned files.
                unknownWorker.ifPresent(worker -> registerForRemoval(worker, command.key()));
            }
            return appendEntry(removal.request().wrapCommand(command));
        });
    }

    /** Also repeats the readmission of {@code worker} if the restore has lost it. */
    private void registerForRemoval(NodeDescriptor worker, String removalKey) {
        if (getCatalog().memberChanges().isRevoked(worker)) {
            appendEntry(new MemberCommands.AddNode("removal/" + removalKey, worker.name()))
                    .requireValue();
        }
        appendEntry(new MemberCommands.RegisterNodes(List.of(new Registration(worker, 1, null)), false))
                .requireValue();
    }

    private void prepareRemoval(Catalog catalog, String name) {
        Member member = catalog.requireMember(name);
        List<String> voters = log.listVoters();
        if (voters.equals(List.of(name))) {
            throw new ApiException(
                    ErrorCode.CONFLICT, "node '" + name + "' is the only voter; add a coordinator first");
        }
        // Two voters have no majority once one of them has stopped.
        boolean mayBeRunning = isCoordinator(name) && voters.size() <= 2;
        if (!mayBeRunning && !hasHeartbeatTimedOut(name)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "node '" + name
                            + "' is still running; stop it first, and wait until 'gngtree node list' no longer shows it as alive");
        }
        if (member.descriptor().role() == NodeRole.COORDINATOR) {
            awaitLog(log.removeMember(name));
        }
    }

    /** Polls the late nodes, and recomputes the set of unresponsive nodes that sync replies carry. */
    public void updateTimedOutNodes() {
        // Once half of the workers follow this leader, the others learn its address from their catalogs.
        heartbeatPoller.startPolls(getCatalog().members().values(), !historyGuard.isConfirmed());
        failureDetector.checkTimeouts(
                getCatalog().members().keySet(), node.scheduler().getNanoTime());
    }

    /** Returns whether the heartbeats of {@code name} have timed out. At the start of a term no node is unresponsive. */
    public boolean hasHeartbeatTimedOut(String name) {
        return failureDetector.getTimedOutNodes().contains(name);
    }

    /** Returns whether {@code name} has been unresponsive for so long that its replicas should be recreated elsewhere. */
    public boolean isRepairDue(String name) {
        return failureDetector.isRepairDue(name, node.scheduler().getNanoTime());
    }

    /** Returns the last heartbeat of {@code name} unless the node is unresponsive. */
    public Optional<Heartbeat> findHeartbeat(String name) {
        return failureDetector.findHeartbeat(name);
    }

    /** The error code tells {@link CatalogClient} that its process must end. */
    private void checkNotReplaced(String name, long generation) {
        long latestGeneration = findGeneration(name);
        if (generation < latestGeneration) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN, NodeDescriptor.describeReplacement(name, generation, latestGeneration));
        }
    }

    /** The refusal ends the caller's process, so a barrier must show that no later leader has readmitted it. */
    private void checkNotRevoked(String name, long generation) {
        Supplier<Optional<String>> refusal =
                () -> getCatalog().memberChanges().revocations().checkNode(name, generation);
        if (refusal.get().isPresent()) {
            awaitReadBarrier();
            refusal.get().ifPresent(reason -> {
                throw new ApiException(ErrorCode.FORBIDDEN, reason);
            });
        }
    }

    /** The error is retryable, because a replacement may call before it has claimed the name. */
    private void checkNotRemoved(NodeDescriptor descriptor) {
        if (descriptor.role() == NodeRole.COORDINATOR && log.isRemoved(descriptor.name())) {
            throw new ApiException(ErrorCode.UNAVAILABLE, descriptor.name() + " has been removed from the cluster");
        }
    }

    /** The error code tells {@link CatalogClient} that its process must end. */
    private void checkFeatureLevel(Registration registration) {
        Catalog catalog = getCatalog();
        if (!registration.supportsCatalog(catalog)) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    registration
                            .resolveFeatureLevels()
                            .describeRefusal(registration.descriptor().name(), catalog.resolveFeatureLevel()));
        }
    }

    private long findGeneration(String name) {
        Member member = getCatalog().members().get(name);
        return member == null ? 0 : member.descriptor().resolveGeneration();
    }

    /** Sets {@link Catalog#minReplicaCount} unless it has a value. */
    public void initializeReplicaCount() {
        initializeReplicaCount(this::commitCommand);
    }

    /** Must precede a change of the members, on which the initial replica count depends once there are files. */
    private void preserveReplicaCount(Consumer<Command> committer) {
        if (!getCatalog().blobs().isEmpty()) {
            initializeReplicaCount(committer);
        }
    }

    private void initializeReplicaCount(Consumer<Command> committer) {
        Catalog catalog = getCatalog();
        if (catalog.minReplicaCount() == null) {
            committer.accept(new MemberCommands.InitializeReplicaCount(
                    catalog.findMinReplicaCount(node.settings().initialWorkerCount())));
        }
    }

    private void commitRegistrations() {
        List<Registration> batch = List.copyOf(pendingRegistrations.values());
        batch.forEach(registration ->
                pendingRegistrations.remove(registration.descriptor().name(), registration));
        if (!batch.isEmpty()) {
            preserveReplicaCount(this::commitCommand);
            commitCommand(new MemberCommands.RegisterNodes(batch));
        }
    }

    private <T> T awaitLog(CompletableFuture<T> future) {
        return awaitLog(future, "a majority of the coordinators did not respond", "the leader lost its majority: ");
    }

    private <T> T awaitLog(CompletableFuture<T> future, String timeoutMessage, String errorPrefix) {
        if (!node.tasks().awaitDone(future, log.getCommitTimeout())) {
            throw new ApiException(ErrorCode.UNAVAILABLE, timeoutMessage);
        }
        try {
            return future.join();
        } catch (CompletionException | CancellationException error) {
            Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    errorPrefix + Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
        }
    }
}
