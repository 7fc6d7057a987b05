package org.gngtree.simulation.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply, with the failure modes of a TCP connection that has a liveness timeout.
 *
 * <p>A message on a partitioned link is retransmitted, so a short partition only delays it. A request may still be
 * delivered after the call has failed or the caller has died: it waits in the socket buffer of a paused server, or in
 * the send buffer of the client's kernel. It is never delivered twice, or to a process that started later.
 */
final class SimulatedCall {
    private static final long LIVENESS_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MIN_CHECK_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
    private static final long MAX_CHECK_INTERVAL_NANOS = Duration.ofMillis(640).toNanos();
    private static final long RETRANSMISSION_INTERVAL_NANOS =
            Duration.ofMillis(300).toNanos();

    private final EventLoop loop;
    private final SimulatedNetwork network;
    private final SimulatedProcess client;
    private final ClusterIdentity clientIdentity;
    private final UUID clusterId;
    private final Machine server;
    private final SimulatedProcess serverProcess;
    private final String target;
    private final String method;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private long lastContactNanos;
    private boolean finished;

    SimulatedCall(
            EventLoop loop,
            SimulatedNetwork network,
            SimulatedProcess client,
            ClusterIdentity clientIdentity,
            Machine server,
            String target) {
        this.loop = loop;
        this.network = network;
        this.client = client;
        this.clientIdentity = clientIdentity;
        this.clusterId = clientIdentity.getClusterId();
        this.server = server;
        this.serverProcess = server.getProcess();
        this.target = target;
        this.method = Rpc.removeDestination(target);
        this.lastContactNanos = loop.getNowNanos();
    }

    CompletableFuture<byte[]> startCall(byte[] request) {
        sendMessage(client, server, false, request, () -> deliverRequest(request));
        scheduleLivenessCheck(MIN_CHECK_INTERVAL_NANOS);
        return result;
    }

    private void sendMessage(SimulatedProcess sender, Machine target, boolean reply, byte[] message, Runnable arrival) {
        Machine source = sender.getMachine();
        Trace trace = loop.getTrace();
        trace.require(
                message.length <= Transport.MAX_MESSAGE_BYTES,
                "message-size",
                () -> method + " carries " + message.length + " bytes");
        trace.addEvent(((long) method.hashCode() << Integer.SIZE) + message.length);
        // The observer runs as its own event, so that a fault never stops a process in the middle of a thread's step.
        loop.scheduleEvent(0, () -> {
            network.getObserver().observeMessage(source, target, method, reply, message.length);
            if (network.drawLoss(source, target)) {
                failCall("connection reset");
            } else {
                transmitMessage(source, target, network.drawDelay(source, target, message.length), arrival);
            }
        });
    }

    private void transmitMessage(Machine source, Machine target, long delayNanos, Runnable arrival) {
        loop.scheduleEvent(delayNanos, () -> {
            if (network.canSend(source, target)) {
                arrival.run();
            } else if (!isAbandoned() || loop.getRandom().drawChance(0.9)) {
                transmitMessage(source, target, RETRANSMISSION_INTERVAL_NANOS, arrival);
            }
        });
    }

    private void deliverRequest(byte[] request) {
        SimulatedNetwork.Listener listener = network.findListener(server);
        if (listener == null || !listener.process().equals(serverProcess)) {
            transmitMessage(server, client.getMachine(), 0, () -> failCall("connection refused"));
            return;
        }
        if (!clusterId.equals(listener.identity().getClusterId())) {
            listener.identity().recordForeignPeer(client.getMachine().getName());
            clientIdentity.recordOffer(server.getName(), listener.identity().createOffer());
            transmitMessage(server, client.getMachine(), 0, () -> failCall("it belongs to another cluster"));
            return;
        }
        serverProcess.scheduleEvent(
                0, () -> listener.handler().handleRequest(target, request).whenComplete(this::sendReply));
    }

    private void sendReply(byte[] reply, @Nullable Throwable exception) {
        if (exception != null) {
            loop.getTrace().reportException("the handler of " + method, exception);
            return;
        }
        sendMessage(serverProcess, client.getMachine(), true, reply, () -> finishCall(() -> result.complete(reply)));
    }

    private void scheduleLivenessCheck(long intervalNanos) {
        loop.scheduleEvent(intervalNanos, () -> {
            if (isAbandoned()) {
                return;
            }
            if (network.isConnected(client.getMachine(), server)) {
                if (!serverProcess.isAlive()) {
                    failCall("connection reset");
                } else if (serverProcess.isRunning()) {
                    lastContactNanos = loop.getNowNanos();
                }
            }
            if (loop.getNowNanos() - lastContactNanos > LIVENESS_TIMEOUT_NANOS) {
                failCall("liveness timeout");
            }
            scheduleLivenessCheck(Math.min(intervalNanos * 2, MAX_CHECK_INTERVAL_NANOS));
        });
    }

    private boolean isAbandoned() {
        return finished || result.isDone() || !client.isAlive();
    }

    private void failCall(String reason) {
        finishCall(() -> result.completeExceptionally(new IOException(server.getName() + ": " + reason)));
    }

    private void finishCall(Runnable completion) {
        if (!finished) {
            finished = true;
            client.scheduleEvent(0, completion);
        }
    }
}
