package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Fetches the heartbeats that are late, on the leader. See journal/heartbeat-overload.md.
 *
 * <p>A regular heartbeat queues behind other work in the timer, the virtual thread scheduler and a shared connection. A poll
 * has its own connection, and the node answers it on a network thread that does nothing else. Every node is polled once in
 * advance, because an overloaded one cannot complete a handshake in time.
 */
final class HeartbeatPoller {
    static final RpcMethod<Boolean, Heartbeat> POLL = RpcMethod.define(
            "heartbeat.poll", RpcMethod.Purpose.LIVENESS, Duration.ofSeconds(5), Boolean.class, Heartbeat.class);

    private static final Duration MAX_HEARTBEAT_DELAY = Duration.ofMillis(500);

    /** Limits the TLS handshakes that one pass adds to the work of a new leader. */
    private static final int MAX_NEW_CONNECTION_COUNT = 10;

    private final NodeContext node;
    private final FailureDetector detector;
    private final Set<String> connectedNodes = ConcurrentHashMap.newKeySet();
    private final Set<String> pendingNodes = ConcurrentHashMap.newKeySet();

    HeartbeatPoller(NodeContext node, FailureDetector detector) {
        this.node = node;
        this.detector = detector;
    }

    /** Starts a poll of the late {@code members}, and then of those without a connection. One thread calls this periodically. */
    void startPolls(Collection<Member> members) {
        long nanoTime = node.scheduler().getNanoTime();
        long maxSilenceNanos =
                Heartbeat.getInterval(members.size()).plus(MAX_HEARTBEAT_DELAY).toNanos();
        Deque<NodeDescriptor> targets = new ArrayDeque<>();
        for (Member member : members) {
            String name = member.descriptor().name();
            if (detector.getTimedOutNodes().contains(name) || pendingNodes.contains(name)) {
                continue;
            }
            if (detector.getSilenceNanos(name, nanoTime) > maxSilenceNanos) {
                targets.addFirst(member.descriptor());
            } else if (!connectedNodes.contains(name)) {
                targets.addLast(member.descriptor());
            }
        }
        int newConnectionCount = 0;
        for (NodeDescriptor target : targets) {
            if (connectedNodes.contains(target.name()) || newConnectionCount++ < MAX_NEW_CONNECTION_COUNT) {
                startPoll(target);
            }
        }
    }

    private void startPoll(NodeDescriptor target) {
        pendingNodes.add(target.name());
        node.rpc().startCall(target, POLL, true).whenComplete((heartbeat, error) -> {
            if (error == null) {
                connectedNodes.add(target.name());
                detector.recordHeartbeat(heartbeat, node.scheduler().getNanoTime());
            } else {
                connectedNodes.remove(target.name());
            }
            pendingNodes.remove(target.name());
        });
    }
}
