package org.gngtree.cluster.rpc;

import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Transport;

/** Delivers every request to its own listener. */
public final class LoopbackTransport implements Transport {
    private final CompletableFuture<Handler> handler = new CompletableFuture<>();

    @Override
    public CompletableFuture<byte[]> sendRequest(
            String address, TrafficClass trafficClass, String method, byte[] request) {
        return handler.thenCompose(target -> target.handleRequest(method, request));
    }

    @Override
    public void startListening(Handler newHandler) {
        handler.complete(newHandler);
    }
}
