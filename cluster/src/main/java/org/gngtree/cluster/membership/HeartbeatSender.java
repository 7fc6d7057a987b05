package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.Tasks;

/** Registers this node, sends its heartbeats, and answers the {@link HeartbeatPoller} of the leader. */
public final class HeartbeatSender {
    /** A node that has delivered no heartbeat for this long refuses polls, because it is more than overloaded. */
    private static final Duration MAX_STALL = Duration.ofMinutes(2);

    private final NodeContext node;
    private final NodeRegistrar registrar;
    private final Supplier<Optional<Heartbeat>> heartbeats;
    private volatile long deliveryNanoTime;

    /** {@code heartbeats} must not block. While it returns nothing, the leader treats this node as down. */
    public HeartbeatSender(NodeContext node, NodeRegistrar registrar, Supplier<Optional<Heartbeat>> heartbeats) {
        this.node = node;
        this.registrar = registrar;
        this.heartbeats = () -> heartbeats
                .get()
                .map(heartbeat -> node.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                        ? heartbeat.withHeapBytes(node.settings().memoryBytes())
                        : heartbeat);
    }

    public void start() {
        deliveryNanoTime = node.scheduler().getNanoTime();
        node.rpc()
                .registerAsyncHandler(
                        HeartbeatPoller.POLL,
                        leaderAddress -> CompletableFuture.completedFuture(answerPoll(leaderAddress)));
        DuplicateWorkers.registerHandler(node);
        node.scheduler().startThread(this::sendHeartbeats);
    }

    /** A coordinator keeps the shortest interval, because the leader's builds use the view of its own node. */
    private void sendHeartbeats() {
        boolean isWorker = node.self().role() == NodeRole.WORKER;
        while (true) {
            Tasks.tryAction("Sending a heartbeat", () -> heartbeats.get().ifPresent(this::sendHeartbeat));
            node.tasks().sleep(isWorker ? node.catalogClient().getHeartbeatInterval() : Heartbeat.MIN_INTERVAL);
        }
    }

    private void sendHeartbeat(Heartbeat heartbeat) {
        node.catalogClient().sendHeartbeat(heartbeat);
        deliveryNanoTime = node.scheduler().getNanoTime();
        registrar.registerNode();
    }

    private Heartbeat answerPoll(String leaderAddress) {
        node.catalogClient().recordPollingLeader(leaderAddress);
        return heartbeats
                .get()
                .filter(_ -> !node.tasks().hasElapsed(deliveryNanoTime, MAX_STALL))
                .orElseThrow(
                        () -> new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " has stopped its heartbeats"));
    }
}
