package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Keeps the connections to a set of peers open and in use while queries may need them. A new connection costs a TLS
 * handshake, and some networks delay the first packet on a path that has been idle for 30 s. Thread-safe.
 */
final class ConnectionWarmer {
    private static final RpcMethod<Boolean, Boolean> PING = RpcMethod.define(
            "query.ping", RpcMethod.Purpose.QUERY, Duration.ofSeconds(5), Boolean.class, Boolean.class);

    /** A peer is pinged at a check if it has not replied since the previous one, so no path is idle for over twice this time. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

    private final NodeContext node;
    private final Supplier<List<String>> peerSupplier;
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private volatile long lastUseNanoTime;

    ConnectionWarmer(NodeContext node, Supplier<List<String>> peerSupplier) {
        this.node = node;
        this.peerSupplier = peerSupplier;
    }

    static void registerHandler(NodeContext node) {
        node.rpc().registerAsyncHandler(PING, CompletableFuture::completedFuture);
    }

    /** Pings the peers from now until an hour after the last call of this method. */
    void recordUse() {
        lastUseNanoTime = node.scheduler().getNanoTime();
        if (isRunning.compareAndSet(false, true)) {
            node.scheduler().startThread(this::pingUntilIdle);
        }
    }

    /** The pings are spread over their interval, so that their handshakes do not delay one query together. */
    private void pingUntilIdle() {
        while (!node.tasks().hasElapsed(lastUseNanoTime, IDLE_TIMEOUT)) {
            List<String> peers = peerSupplier.get();
            Duration pause = CHECK_INTERVAL.dividedBy(peers.size() + 1L);
            for (String peer : peers) {
                if (!node.peers().hasRepliedWithin(peer, CHECK_INTERVAL)) {
                    node.peers().startCall(peer, PING, true);
                }
                node.tasks().sleep(pause);
            }
            node.tasks().sleep(pause);
        }
        isRunning.set(false);
    }
}
