package org.gngtree.cluster.lease;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Renews the {@link ReadLease} in the background. Each renewal counts from its request, and takes effect once the replica
 * includes the positions in the replies. There are three sources:
 *
 * <ul>
 *   <li>the leader, through its {@link LeaseGrantor};
 *   <li>a poll that a majority of the workers answers, which includes one of every other majority;
 *   <li>a random peer, which passes on the remainder of its own lease, so that only a few nodes of a large cluster poll.
 * </ul>
 */
public final class LeaseRenewer {
    private static final RpcMethod<Boolean, LeaseGrant> GET_GRANT = RpcMethod.define(
            "lease.get", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), Boolean.class, LeaseGrant.class);

    private static final Duration LEADER_RENEWAL_AGE = Duration.ofSeconds(15);
    private static final Duration PEER_RENEWAL_AGE = Duration.ofSeconds(20);
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** The leader is not asked once the reply to a heartbeat is this late, because the heartbeats are searching for it. */
    private static final Duration MAX_LEADER_DELAY = Duration.ofSeconds(5);

    /** Up to this number of workers every node polls in every round. Above it, one node per round does on average. */
    private static final int MAX_FULL_MESH_WORKER_COUNT = 16;

    private final NodeContext node;
    private final CatalogClient client;
    private final ReadLease lease;

    /** Peers are drawn without replacement, so that few live ones are not missed. One thread uses this and the following fields. */
    private final List<Member> remainingPeers = new ArrayList<>();

    private CompletableFuture<Boolean> leaderCall = CompletableFuture.completedFuture(true);
    private CompletableFuture<Boolean> workerPoll = CompletableFuture.completedFuture(true);
    private boolean wasHalfExpired = true;

    public LeaseRenewer(NodeContext node, ReadLease lease) {
        this.node = node;
        this.client = node.catalogClient();
        this.lease = lease;
    }

    public void start() {
        node.rpc().registerHandler(GET_GRANT, _ -> createGrant());
        JoinConfirmer.registerHandler(node);
        node.scheduler().startThread(() -> {
            while (!client.isSynchronized()) {
                node.tasks().sleep(CHECK_INTERVAL);
            }
            node.tasks().repeatWhile("Renewing the read lease", () -> true, ROUND_INTERVAL, this::startRound);
        });
    }

    /** A restarted node may have applied revisions that its disk does not name, so it must catch up before it counts. */
    private LeaseGrant createGrant() {
        if (!client.isSynchronized()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " has not caught up since its start");
        }
        long ageNanos = lease.getAgeNanos();
        return new LeaseGrant(node.getCatalog().findPosition(), ageNanos);
    }

    /** A round waits for no reply, so an unresponsive source does not delay the others. */
    private void startRound() {
        var _ = lease.watchRenewal();
        long ageNanos = lease.getAgeNanos();
        if (ageNanos > LEADER_RENEWAL_AGE.toNanos()
                && leaderCall.isDone()
                && client.hasLeaderContact(MAX_LEADER_DELAY)) {
            leaderCall =
                    startRenewal("the leader", start -> applyGrant(start, client.callLeader(LeaseGrantor.GRANT, true)));
            // After a start or a pause, the leader has one round to reply before any peer is asked.
            return;
        }
        boolean isHalfExpired = 2 * ageNanos > ReadLease.LOCAL_DURATION.toNanos();
        if (ageNanos > PEER_RENEWAL_AGE.toNanos()) {
            askNextPeer();
            // No lease expires for lack of luck in the draw.
            if ((isHalfExpired && !wasHalfExpired) || (workerPoll.isDone() && drawPoll())) {
                workerPoll = startRenewal("the workers", this::pollWorkers);
            }
        }
        wasHalfExpired = isHalfExpired;
    }

    private void askNextPeer() {
        if (remainingPeers.isEmpty()) {
            remainingPeers.addAll(node.getCatalog().members().values());
            remainingPeers.removeIf(member -> member.descriptor().name().equals(node.getName()));
        }
        if (!remainingPeers.isEmpty()) {
            Member peer = remainingPeers.remove(drawIndex(remainingPeers.size()));
            var _ = startRenewal("a peer", start -> applyGrant(start, requestGrant(peer)));
        }
    }

    private boolean drawPoll() {
        int workerCount = node.getCatalog().listWorkers().size();
        return workerCount <= MAX_FULL_MESH_WORKER_COUNT || drawIndex(workerCount) == 0;
    }

    private int drawIndex(int count) {
        return Math.floorMod(node.scheduler().getRandomLong(), count);
    }

    private LeaseGrant requestGrant(Member peer) {
        return node.rpc().callNode(peer.descriptor(), GET_GRANT, true);
    }

    private CompletableFuture<Boolean> startRenewal(String source, Consumer<Timestamp> renewal) {
        Timestamp requestTime = Timestamp.readClocks(node);
        return node.tasks()
                .forkTask(() -> Tasks.tryAction(
                        "Renewing the read lease through " + source, () -> renewal.accept(requestTime)));
    }

    private void applyGrant(Timestamp requestTime, LeaseGrant grant) {
        if (grant.ageNanos() < lease.getAgeNanos()
                && client.awaitRevision(grant.position().revision()).includesPosition(grant.position())) {
            lease.renewFrom(requestTime.subtractNanos(grant.ageNanos()));
        }
    }

    /** A worker that is ahead counts once a heartbeat or the gossip has brought its revision, which may list other workers. */
    private void pollWorkers(Timestamp requestTime) {
        Catalog polled = node.getCatalog();
        Map<String, CompletableFuture<LeaseGrant>> replies = new TreeMap<>();
        for (String worker : polled.listWorkers()) {
            replies.put(worker, node.tasks().forkTask(() -> requestGrant(polled.requireMember(worker))));
        }
        while (requestTime.getAgeNanos(node) < GET_GRANT.timeout().toNanos()
                && isMajority(polled, replies, reply -> !reply.isCompletedExceptionally())) {
            node.tasks().sleep(CHECK_INTERVAL);
            Catalog catalog = node.getCatalog();
            if (isMajority(
                    catalog,
                    replies,
                    reply -> reply.state() == Future.State.SUCCESS
                            && catalog.includesPosition(reply.resultNow().position()))) {
                lease.renewFrom(requestTime);
                return;
            }
        }
    }

    private static <R> boolean isMajority(Catalog catalog, Map<String, R> repliesByWorker, Predicate<R> condition) {
        List<String> workers = catalog.listWorkers();
        long count = workers.stream()
                .map(repliesByWorker::get)
                .filter(reply -> reply != null && condition.test(reply))
                .count();
        return 2 * count > workers.size();
    }
}
