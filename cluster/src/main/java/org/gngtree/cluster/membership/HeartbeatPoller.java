package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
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
    /** The request is the leader's address, which the node may not know if all coordinators have moved. */
    static final RpcMethod<String, Heartbeat> POLL = RpcMethod.define(
            "heartbeat.poll", RpcMethod.Purpose.LIVENESS, Duration.ofSeconds(5), String.class, Heartbeat.class);

    private static final Duration MAX_HEARTBEAT_DELAY = Duration.ofMillis(500);

    /** Limits the TLS handshakes that one pass adds to the work of a new leader. */
    private static final int MAX_NEW_CONNECTION_COUNT = 10;

    private final NodeContext node;
    private final FailureDetector detector;
    private final Set<String> connectedNodes = ConcurrentHashMap.newKeySet();
    private final Set<String> pendingNodes = ConcurrentHashMap.newKeySet();

    /** Keeps dead nodes from using the new connections of every pass. */
    private int rotationDistance;

    HeartbeatPoller(NodeContext node, FailureDetector detector) {
        this.node = node;
        this.detector = detector;
    }

    /**
     * Starts a poll of the late {@code members}, then of those without a connection, and with {@code includesTimedOut} of the
     * timed-out ones in turn. One thread calls this periodically.
     */
    void startPolls(Collection<Member> members, boolean includesTimedOut) {
        long nanoTime = node.scheduler().getNanoTime();
        long maxSilenceNanos =
                Heartbeat.getInterval(members.size()).plus(MAX_HEARTBEAT_DELAY).toNanos();
        Deque<NodeDescriptor> targets = new ArrayDeque<>();
        List<NodeDescriptor> timedOutTargets = new ArrayList<>();
        for (Member member : members) {
            String name = member.descriptor().name();
            if (pendingNodes.contains(name)) {
                continue;
            }
            if (detector.getTimedOutNodes().contains(name)) {
                timedOutTargets.add(member.descriptor());
            } else if (detector.getSilenceNanos(name, nanoTime) > maxSilenceNanos) {
                targets.addFirst(member.descriptor());
            } else if (!connectedNodes.contains(name)) {
                targets.addLast(member.descriptor());
            }
        }
        if (includesTimedOut) {
            rotationDistance += MAX_NEW_CONNECTION_COUNT;
            Collections.rotate(timedOutTargets, rotationDistance);
            targets.addAll(timedOutTargets);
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
        node.rpc().startCall(target, POLL, node.self().address()).whenComplete((heartbeat, error) -> {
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
