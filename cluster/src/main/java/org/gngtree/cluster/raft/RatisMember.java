package org.gngtree.cluster.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.LifeCycle;
import org.gngtree.cluster.raft.MemberState.Integrity;
import org.gngtree.cluster.raft.RatisOptions.Member;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.core.io.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running Ratis server with one group. Requests are submitted to it directly, without a Ratis client. */
final class RatisMember implements Closeable {
    /** Runs blocking calls and callers' dependent actions, which must stay off Ratis' threads. */
    static final Executor BACKGROUND =
            task -> Thread.ofVirtual().name("raft-background").start(task);

    private static final Logger LOGGER = LoggerFactory.getLogger(RatisMember.class);
    private static final long REQUEST_TIMEOUT_SECONDS = 60;
    /** A read waits for the barrier in flight and then its own, each of which can queue behind a flush. One is a margin. */
    private static final int FLUSHES_PER_REQUEST = 5;

    private final RatisOptions options;
    private final MemberGenerations generations;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RaftGroupId groupId;
    private final DirectorySynchronizer synchronizer;
    private final StorageLayout layout;
    private final AppliedHistory history;
    private final FlushMarker flushMarker;
    private final MessageGate gate;
    private final StateMachineAdapter adapter;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();
    /** Submission can block. One thread keeps the commands in call order. */
    private final ExecutorService submitter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("raft-submitter").daemon().factory());

    private final ReadBarrier readBarrier = new ReadBarrier(() -> appendMessage(StateMachineAdapter.BARRIER));
    private final AtomicBoolean changingMembers = new AtomicBoolean();
    /** Whether the member started as one of a new group, so that its empty log is no sign of an erased disk. */
    private final boolean bootstrapping;

    private volatile boolean damaged;
    private volatile long latestCommitNanos;

    /** Starts the server, with a closed gate, on storage that has adopted the term of {@code poll}. */
    RatisMember(
            RatisOptions options,
            PollResult poll,
            ReplicatedLog.StateMachine stateMachine,
            Function<String, @Nullable Member> memberLookup,
            MemberGenerations generations,
            Duration electionTimeout,
            Consumer<Throwable> failureHandler)
            throws IOException {
        this.options = options;
        this.generations = generations;
        layout = StorageLayout.fromOptions(options);
        damaged = Files.exists(layout.getDamageMarkerFile());
        bootstrapping = Files.exists(layout.getBootstrapMarkerFile());
        history = new AppliedHistory(layout.getAppliedHistoryFile(), Epochs.getEpoch(poll.getMaxTerm()));
        flushMarker = new FlushMarker(layout.getFlushMarkerFile());
        synchronizer = new DirectorySynchronizer(layout);
        groupId = RaftGroupId.valueOf(layout.getClusterId());
        gate = new MessageGate(
                options.name(),
                poll.getMaxTerm(),
                poll.getBestState().position(),
                history,
                synchronizer,
                failureHandler);
        adapter = new StateMachineAdapter(stateMachine, layout, history, flushMarker, synchronizer, gate);
        Parameters parameters = new Parameters();
        parameters.put(
                GatedRpcType.FACTORY_PARAMETER,
                new GatedRpcType.Factory(
                        () -> RatisSettings.createGrpcFactory(options), gate, memberLookup, generations),
                ServerFactory.class);
        // By default, Ratis calls System.exit if the port is in use.
        ExitUtils.disableSystemExit();
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(options.name()))
                .setGroup(RaftGroup.valueOf(groupId, listInitialPeers(options.name(), poll.getVoters(), memberLookup)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(adapter)
                .setProperties(RatisSettings.createProperties(options, electionTimeout))
                .setParameters(parameters)
                .build();
        division = server.getDivision(groupId);
        gate.setDivision(division);
        try {
            server.start();
        } catch (IOException | RuntimeException exception) {
            division.close();
            throw exception;
        }
    }

    /** Makes {@code division} a follower if it is the leader. This needs no disk access. */
    static void stepDown(RaftServer.Division division) {
        BACKGROUND.execute(() -> {
            try {
                division.getRaftServer()
                        .transferLeadershipAsync(new TransferLeadershipRequest(
                                ClientId.randomId(),
                                division.getId(),
                                division.getMemberId().getGroupId(),
                                0,
                                null,
                                0));
            } catch (IOException exception) {
                LOGGER.debug("{} did not step down", division.getId(), exception);
            }
        });
    }

    RaftServer.Division getDivision() {
        return division;
    }

    DirectorySynchronizer getSynchronizer() {
        return synchronizer;
    }

    MessageGate getGate() {
        return gate;
    }

    MemberState getState() {
        Integrity integrity = getIntegrity();
        long term = division.getInfo().getCurrentTerm();
        LogPosition position = gate.getPosition(division);
        RaftConfiguration configuration = division.getRaftConf();
        boolean empty = position.equals(LogPosition.EMPTY);
        return new MemberState(
                term,
                position,
                empty ? List.of() : listNames(configuration.getCurrentPeers()),
                empty ? List.of() : listNames(configuration.getPreviousPeers()),
                empty && bootstrapping && integrity == Integrity.UNVERIFIED ? Integrity.BOOTSTRAPPING : integrity,
                history.getRanges(),
                List.of());
    }

    /** Makes the applied history durable, and deletes the marker files that no longer apply. */
    void syncProgress() throws IOException {
        history.syncFile();
        if (!history.getRanges().isEmpty()) {
            Files.deleteIfExists(layout.getBootstrapMarkerFile());
        }
        if (damaged && gate.isCaughtUp()) {
            Files.deleteIfExists(layout.getDamageMarkerFile());
            DurableFiles.syncPath(layout.getDamageMarkerFile().resolveSibling("."));
            damaged = false;
        }
    }

    OptionalLong getLeaderTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return info.isLeader() && info.isLeaderReady() && info.getCurrentTerm() == term
                ? OptionalLong.of(term)
                : OptionalLong.empty();
    }

    /** The election timeout follows the measured speed of the disks, and its upper bound covers two flushes of the log. */
    Duration getStallTimeout() {
        return Duration.ofMillis(Math.max(
                ReplicatedLog.MIN_COMMIT_TIMEOUT.toMillis(),
                division.properties().maxRpcTimeoutMs()));
    }

    /** Follows the latest commit, because disks can slow down under a leader, where the election timeout does not rise. */
    Duration getCommitTimeout() {
        long stallNanos = getStallTimeout().toNanos();
        return Duration.ofNanos(
                Math.clamp(FLUSHES_PER_REQUEST * latestCommitNanos, stallNanos, FLUSHES_PER_REQUEST * stallNanos));
    }

    /** Steps down, and leaves the next election to the other members. */
    void handOverLeadership() {
        gate.suspendCandidacy(getStallTimeout());
        stepDown(division);
    }

    /** A member that is being added is no voter until the joint configuration has ended. */
    boolean isVoting() {
        Collection<RaftPeer> previousVoters = division.getRaftConf().getPreviousPeers();
        return division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING
                && division.getRaftConf().getPeer(division.getId()) != null
                && (previousVoters.isEmpty()
                        || listNames(previousVoters).contains(division.getId().toString()))
                && getIntegrity() == Integrity.VERIFIED;
    }

    CompletableFuture<byte[]> appendCommand(byte[] command) {
        if (command.length > RatisSettings.MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(new IllegalArgumentException(
                    "command has " + command.length + " bytes; the limit is " + RatisSettings.MAX_COMMAND_BYTES));
        }
        return appendMessage(StateMachineAdapter.encodeCommand(command))
                .thenApply(reply -> reply.getMessage().getContent().toByteArray());
    }

    CompletableFuture<Void> awaitReadBarrier() {
        return readBarrier.awaitBarrier();
    }

    /** {@code reply} is that of {@code name} to the latest poll. */
    CompletableFuture<Void> addMember(String name, Optional<PeerMessage> reply) {
        MemberState state = getState();
        if (state.voters().contains(name) && state.previousVoters().isEmpty()) {
            return awaitReadBarrier();
        }
        return reply.filter(message -> message.started()
                        && Epochs.getEpoch(message.state().term()) == gate.getEpoch()
                        && !message.state().conflictsWith(state))
                .map(message -> changeMembership(() -> addVoter(message, state.term())))
                .orElseGet(() ->
                        CompletableFuture.failedFuture(new IOException(name + " is not running in this cluster")));
    }

    CompletableFuture<Void> removeMember(String name) {
        if (name.equals(options.name())) {
            handOverLeadership();
            return CompletableFuture.failedFuture(new IOException(name + " steps down before its removal"));
        }
        return changeMembership(() -> removeVoter(name).thenCompose(_ -> recordRemoval(name)));
    }

    boolean isRemoved(String name) {
        return generations.getClaim(name).isRemoval();
    }

    void reconnectPeer(Member peer) {
        BACKGROUND.execute(() -> GatedRpc.fromDivision(division).reconnectPeer(peer));
    }

    /** Ratis triggers snapshots by entry count only, so large commands could fill the disk, and an idle member would not purge its log. */
    void snapshotIfLogIsLarge() {
        if (adapter.needsSnapshotRequest()) {
            submitRequest(() -> server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                    clientId,
                    server.getId(),
                    groupId,
                    nextCallId.incrementAndGet(),
                    TimeUnit.SECONDS.toMillis(REQUEST_TIMEOUT_SECONDS),
                    1)));
        }
    }

    @Override
    public void close() throws IOException {
        gate.setOpen(false);
        submitter.shutdown();
        try (synchronizer;
                history;
                flushMarker;
                adapter) {
            server.close();
        }
    }

    private CompletableFuture<Void> addVoter(PeerMessage message, long leaderTerm) {
        // Otherwise, this member's disk could remain the only one with a removal.
        if (!generations.hasSharedRemovals(message.claims())) {
            return CompletableFuture.failedFuture(
                    new IOException(message.sender().name() + " has not stored all removals"));
        }
        // Ratis ignores a higher term in the replies of a member that it is adding, and would retry forever.
        if (message.state().term() > leaderTerm) {
            return submitRequest(() -> {
                gate.raiseTerm(message.state().term());
                throw new IOException(message.sender().name() + " has a higher term, which requires an election");
            });
        }
        RaftPeer peer = RatisSettings.createPeer(message.sender());
        return changeVoters(voters ->
                Stream.concat(voters.stream(), Stream.of(peer)).distinct().toList());
    }

    private CompletableFuture<Void> removeVoter(String name) {
        return changeVoters(voters -> voters.stream()
                .filter(peer -> !peer.getId().toString().equals(name))
                .toList());
    }

    private CompletableFuture<Void> recordRemoval(String name) {
        return submitRequest(() -> {
            generations.recordRemoval(name, getState().hasSoleVoter());
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Runs one change at a time, so that a member is not added again before its removal is recorded. */
    private CompletableFuture<Void> changeMembership(Supplier<CompletableFuture<Void>> change) {
        return changingMembers.compareAndSet(false, true)
                ? change.get().whenComplete((_, _) -> changingMembers.set(false))
                : CompletableFuture.failedFuture(new IOException("another change of the voters is in progress"));
    }

    private Integrity getIntegrity() {
        if (damaged) {
            return Integrity.DAMAGED;
        }
        return gate.isCaughtUp() ? Integrity.VERIFIED : Integrity.UNVERIFIED;
    }

    private CompletableFuture<RaftClientReply> appendMessage(Message message) {
        long startNanos = System.nanoTime();
        return submitRequest(() -> server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                        .setClientId(clientId)
                        .setServerId(server.getId())
                        .setGroupId(groupId)
                        .setCallId(nextCallId.incrementAndGet())
                        .setType(RaftClientRequest.writeRequestType())
                        .setMessage(message)
                        .build()))
                .thenApply(reply -> {
                    requireSuccess(reply);
                    latestCommitNanos = System.nanoTime() - startNanos;
                    return reply;
                });
    }

    private CompletableFuture<Void> changeVoters(UnaryOperator<List<RaftPeer>> change) {
        return submitRequest(() -> {
                    List<RaftPeer> voters = List.copyOf(division.getRaftConf().getCurrentPeers());
                    SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                            .setServersInCurrentConf(voters)
                            .setServersInNewConf(change.apply(voters))
                            .build();
                    return server.setConfigurationAsync(new SetConfigurationRequest(
                            clientId, server.getId(), groupId, nextCallId.incrementAndGet(), arguments));
                })
                .thenAccept(RatisMember::requireSuccess);
    }

    private <T> CompletableFuture<T> submitRequest(Callable<CompletableFuture<T>> request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(_ -> JavaUtils.callAsUnchecked(request::call, CompletionException::new), submitter)
                .orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .whenCompleteAsync((reply, error) -> {}, BACKGROUND);
    }

    private static RaftClientReply requireSuccess(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
        }
        return reply;
    }

    /** Returns the configuration that holds while the log has none. It is empty for a member that must be added. */
    private static List<RaftPeer> listInitialPeers(
            String name, List<String> voters, Function<String, @Nullable Member> memberLookup) {
        List<Member> members =
                voters.stream().map(memberLookup).filter(Objects::nonNull).toList();
        return voters.contains(name) && members.size() == voters.size()
                ? members.stream().map(RatisSettings::createPeer).toList()
                : List.of();
    }

    private static List<String> listNames(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).toList();
    }
}
