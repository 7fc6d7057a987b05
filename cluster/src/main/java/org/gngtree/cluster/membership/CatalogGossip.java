package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Fetches committed catalog revisions from random peers while no leader answers. A revision that one of n nodes has reaches
 * all in O(log n) rounds, and a node receives one request per round on average. See journal/stale-reads.md.
 *
 * <p>A node takes part only once a leader or a {@link QuorumRead} has answered it, because no peer can tell it that it has caught up after a restart.
 */
public final class CatalogGossip {
    private static final RpcMethod<FetchRequest, FetchReply> FETCH = RpcMethod.define(
            "catalog.fetch", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), FetchRequest.class, FetchReply.class);

    /** Like {@link #FETCH}, but the peer may encode a snapshot, which takes long for a large catalog. */
    private static final RpcMethod<FetchRequest, FetchReply> FETCH_SNAPSHOT = RpcMethod.define(
            "catalog.snapshot", RpcMethod.Purpose.CONTROL, Duration.ofMinutes(2), FetchRequest.class, FetchReply.class);

    private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);

    /** The rounds start when the reply to a heartbeat is this late. */
    private static final Duration MAX_LEADER_DELAY = Duration.ofSeconds(1);

    private final NodeContext node;
    private final CatalogClient client;
    private final CatalogReplica replica;

    /** Peers are drawn without replacement, so the few live ones of a small cluster are not missed. One thread uses the list. */
    private final List<Member> remainingPeers = new ArrayList<>();

    /** Keeps the overlapping rounds from having many peers encode a snapshot for this node. */
    private final Semaphore snapshotPermit = new Semaphore(1);

    public CatalogGossip(NodeContext node) {
        this.node = node;
        this.client = node.catalogClient();
        this.replica = client.getReplica();
    }

    public void start() {
        node.rpc().registerHandler(FETCH, request -> handleFetch(request, false));
        node.rpc().registerHandler(FETCH_SNAPSHOT, request -> handleFetch(request, true));
        node.tasks().repeatWhile("Starting a gossip round", () -> true, ROUND_INTERVAL, this::startRound);
    }

    /** A round does not wait for its reply, because the peer may be unresponsive. */
    private void startRound() {
        if (!client.isSynchronized() || client.hasLeaderContact(MAX_LEADER_DELAY) || replica.isLoadingSnapshot()) {
            remainingPeers.clear();
            return;
        }
        if (remainingPeers.isEmpty()) {
            remainingPeers.addAll(node.getCatalog().members().values());
            remainingPeers.removeIf(member -> member.descriptor().name().equals(node.getName()));
        }
        if (!remainingPeers.isEmpty()) {
            Member peer = remainingPeers.remove(Math.floorMod(node.scheduler().getRandomLong(), remainingPeers.size()));
            node.scheduler()
                    .startThread(() -> Tasks.tryAction(
                            "Fetching the catalog of a peer",
                            () -> fetchFromPeer(peer.descriptor().address())));
        }
    }

    private void fetchFromPeer(String address) {
        if (fetchUpdate(node, address, FETCH).needsSnapshot() && snapshotPermit.tryAcquire()) {
            try {
                fetchUpdate(node, address, FETCH_SNAPSHOT);
            } finally {
                snapshotPermit.release();
            }
        }
    }

    /** Calls {@code method} at {@code address}, and applies the update in the reply, if any. */
    static FetchReply fetchUpdate(NodeContext node, String address, RpcMethod<FetchRequest, FetchReply> method) {
        CatalogReplica replica = node.catalogClient().getReplica();
        Epoch epoch = replica.getAppliedRevision().epoch();
        Catalog requested = replica.getCatalog();
        var request = new FetchRequest(new AppliedRevision(epoch, requested.findPosition()), requested.historyHash());
        FetchReply reply = node.rpc().callAddress(address, method, request);
        CatalogReplica.EpochUpdate fetched = reply.update();
        if (fetched != null) {
            replica.applyUpdate(fetched.epoch(), fetched.update(), requested);
        }
        return reply;
    }

    private FetchReply handleFetch(FetchRequest request, boolean allowsSnapshot) {
        if (!client.isSynchronized()) {
            return new FetchReply(null, false);
        }
        return !allowsSnapshot && replica.needsSnapshot(request.applied(), request.historyHash())
                ? new FetchReply(null, true)
                : new FetchReply(
                        replica.createUpdate(request.applied(), request.historyHash())
                                .orElse(null),
                        false);
    }

    record FetchRequest(AppliedRevision applied, long historyHash) {}

    /** With {@code needsSnapshot}, the peer has withheld an update that the caller can request as a snapshot. */
    record FetchReply(CatalogReplica.@Nullable EpochUpdate update, boolean needsSnapshot) {}
}
