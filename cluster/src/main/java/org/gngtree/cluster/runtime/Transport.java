package org.gngtree.cluster.runtime;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Request-response messaging between nodes. Neither side modifies an array after passing it. */
public interface Transport {
    int MAX_MESSAGE_BYTES = 64 << 20;

    /**
     * Sends a request to {@code address} (host:port) without blocking. The request is delivered at most once.
     *
     * <p>The future fails with an {@link IOException} if the connection is refused or breaks, or if the peer is unresponsive
     * for the liveness timeout, as in a pause or a partition. A responsive peer may take any time to reply.
     * Completing or cancelling the future abandons the call. Dependent actions must not block.
     */
    CompletableFuture<byte[]> sendRequest(String address, TrafficClass trafficClass, String method, byte[] request);

    /** Returns the payload bytes that wait to be sent on {@code trafficClass}. */
    default long getQueuedBytes(TrafficClass trafficClass) {
        return 0;
    }

    /** Returns the release that the node at {@code address} last stated, even if it was refused for it. */
    default Optional<String> findRelease(String address) {
        return Optional.empty();
    }

    /** Starts to accept requests. */
    void startListening(Handler handler);

    /** Traffic classes use separate connections, so that a query never queues behind a bulk transfer. */
    enum TrafficClass {
        INTERACTIVE,
        BULK,
        /** Carries nothing but polls of heartbeats, so that its thread has no backlog. */
        LIVENESS
    }

    /** Receives requests on a transport thread, so it must not block. Its future never completes exceptionally. */
    @FunctionalInterface
    interface Handler {
        CompletableFuture<byte[]> handleRequest(String method, byte[] request);
    }
}
