package org.gngtree.cluster.raft;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.gngtree.api.Release;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.raft.RatisOptions.Member;
import org.jspecify.annotations.Nullable;

/** Ratis' gRPC layer with a {@link MessageGate} on both directions, and with peer addresses that can change. */
final class GatedRpc implements RaftServerRpc {
    private static final int MAX_UNANSWERED_VOTE_COUNT = 2;

    private final Supplier<GrpcFactory> grpcFactories;
    private final MessageGate gate;
    private final Function<String, @Nullable Member> memberLookup;
    private final MemberGenerations generations;
    private final RaftServer gatedServer;
    private final GrpcServicesImpl listener;
    private final Map<RaftPeerId, RaftPeer> peers = new HashMap<>();
    private final Map<RaftPeerId, Integer> unansweredVoteCounts = new ConcurrentHashMap<>();
    private final Set<RewindingLogAppender> runningAppenders = ConcurrentHashMap.newKeySet();
    private volatile GrpcServicesImpl sender;

    GatedRpc(
            RaftServer server,
            Supplier<GrpcFactory> grpcFactories,
            MessageGate gate,
            Function<String, @Nullable Member> memberLookup,
            MemberGenerations generations) {
        this.generations = generations;
        this.grpcFactories = grpcFactories;
        this.gate = gate;
        this.memberLookup = memberLookup;
        gatedServer = createGatedServer(server);
        listener = (GrpcServicesImpl) grpcFactories.get().newRaftServerRpc(gatedServer);
        sender = listener;
    }

    static GatedRpc fromDivision(RaftServer.Division division) {
        return (GatedRpc) division.getRaftServer().getServerRpc();
    }

    Set<RewindingLogAppender> getRunningAppenders() {
        return runningAppenders;
    }

    GrpcServicesImpl getSender() {
        return sender;
    }

    /** Called after the request is composed, so that an outdated stamp covers only what a poll has reported. */
    RaftRpcRequestProto stampHeader(RaftRpcRequestProto header) {
        return new SenderStamp(Release.NUMBER, FeatureLevels.SUPPORTED, generations.getClaims()).addToHeader(header);
    }

    /** Connects to a member that has restarted or become reachable, possibly at a new address. */
    synchronized void reconnectPeer(Member member) {
        RaftPeer peer = RatisSettings.createPeer(member);
        RaftPeer previousPeer = peers.put(peer.getId(), peer);
        if (previousPeer == null || previousPeer.getAddress().equals(peer.getAddress())) {
            sender.addRaftPeers(peers.values());
            resetConnection(peer.getId());
            return;
        }
        replaceSender();
    }

    /** Ratis never updates an address or the request timeout, so another instance, which is not started, takes over the sending. */
    synchronized void replaceSender() {
        GrpcServicesImpl previousSender = sender;
        // A factory keeps its TLS sessions, and a resumed session has the certificate of its first handshake.
        GrpcServicesImpl newSender = (GrpcServicesImpl) grpcFactories.get().newRaftServerRpc(gatedServer);
        newSender.addRaftPeers(peers.values());
        sender = newSender;
        RatisMember.BACKGROUND.execute(() -> previousSender.getProxies().close());
    }

    /** Closes a connection that may be half-open or in a long backoff. Ratis would keep using it indefinitely. */
    void resetConnection(RaftPeerId peerId) {
        RatisMember.BACKGROUND.execute(() -> {
            locatePeer(peerId);
            // With the interrupt flag set, Ratis skips a graceful shutdown of 3 s, which an open stream never
            // completes.
            Thread.currentThread().interrupt();
            sender.getProxies().resetProxy(peerId);
        });
    }

    /** The first poll of a peer may have arrived during this member's start, too early for {@link #reconnectPeer}. */
    private synchronized void locatePeer(RaftPeerId peerId) {
        RaftPeer peer = peers.get(peerId);
        Member member = memberLookup.apply(peerId.toString());
        if (peer != null
                && member != null
                && peer.getAddress().equals(getLocalAddress())
                && !member.raftAddress().equals(getLocalAddress())) {
            reconnectPeer(member);
        }
    }

    /**
     * Ignores the addresses in the log, which in a restored copy are those of the original cluster. A peer that neither the
     * options nor a poll has located gets this member's address, where the gate refuses its messages.
     */
    @Override
    public synchronized void addRaftPeers(Collection<RaftPeer> newPeers) {
        for (RaftPeer peer : newPeers) {
            Member member = memberLookup.apply(peer.getId().toString());
            peers.putIfAbsent(
                    peer.getId(),
                    member == null
                            ? RaftPeer.newBuilder()
                                    .setId(peer.getId())
                                    .setAddress(getLocalAddress())
                                    .build()
                            : RatisSettings.createPeer(member));
        }
        sender.addRaftPeers(peers.values());
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        gate.checkCandidacy(request);
        RaftPeerId peerId = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
        if (unansweredVoteCounts.merge(peerId, 1, Integer::sum) > MAX_UNANSWERED_VOTE_COUNT) {
            unansweredVoteCounts.remove(peerId);
            resetConnection(peerId);
        }
        RequestVoteReplyProto reply = sender.requestVote(request.toBuilder()
                .setServerRequest(stampHeader(request.getServerRequest()))
                .build());
        unansweredVoteCounts.remove(peerId);
        return reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        return sender.appendEntries(request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        return sender.installSnapshot(request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return sender.startLeaderElection(request);
    }

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {
        sender.handleException(peerId, exception, reconnect);
    }

    @Override
    public RpcType getRpcType() {
        return listener.getRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return listener.getInetSocketAddress();
    }

    @Override
    public void start() throws IOException {
        listener.start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        sender.getProxies().close();
    }

    /** The server has no id yet while it constructs this object. */
    private String getLocalAddress() {
        return Objects.requireNonNull(memberLookup.apply(gatedServer.getId().toString()))
                .raftAddress();
    }

    private RequestVoteReplyProto handleVoteRequest(RequestVoteRequestProto request) throws IOException {
        SenderStamp.checkHeader(request.getServerRequest(), generations);
        return confirmSender(request.getServerRequest(), gate.handleVoteRequest(request));
    }

    private CompletableFuture<AppendEntriesReplyProto> handleAppendRequest(AppendEntriesRequestProto request)
            throws IOException {
        SenderStamp.checkHeader(request.getServerRequest(), generations);
        return confirmSender(request.getServerRequest(), gate.handleAppendRequest(request));
    }

    private InstallSnapshotReplyProto handleSnapshotRequest(InstallSnapshotRequestProto request) throws IOException {
        SenderStamp.checkHeader(request.getServerRequest(), generations);
        return confirmSender(request.getServerRequest(), gate.handleSnapshotRequest(request));
    }

    /** The poll of a replacement that arrived in the meantime may have read the state without the request's effect. */
    private <T> T confirmSender(RaftRpcRequestProto header, T reply) throws IOException {
        SenderStamp.checkHeader(header, generations);
        return reply;
    }

    /** Exposes only the three messages between members; Ratis' client and administration services are refused. */
    private RaftServer createGatedServer(RaftServer server) {
        return (RaftServer) Proxy.newProxyInstance(
                RaftServer.class.getClassLoader(),
                new Class<?>[] {RaftServer.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "requestVote" -> handleVoteRequest((RequestVoteRequestProto) arguments[0]);
                    case "appendEntriesAsync" -> handleAppendRequest((AppendEntriesRequestProto) arguments[0]);
                    case "installSnapshot" -> handleSnapshotRequest((InstallSnapshotRequestProto) arguments[0]);
                    case "getId" -> server.getId();
                    case "getProperties" -> server.getProperties();
                    default ->
                        throw new UnsupportedOperationException("the Raft port does not serve " + method.getName());
                });
    }
}
