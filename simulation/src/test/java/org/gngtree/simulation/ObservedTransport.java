package org.gngtree.simulation;

import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.Transport;

/** Shows the contents of a node's calls to a test. */
record ObservedTransport(Transport transport, CallObserver observer) implements Transport {
    @Override
    public CompletableFuture<byte[]> sendRequest(
            String address, TrafficClass trafficClass, String method, byte[] request) {
        CompletableFuture<byte[]> reply = transport.sendRequest(address, trafficClass, method, request);
        observer.observeCall(address, Rpc.removeDestination(method), request, reply);
        return reply;
    }

    @Override
    public void startListening(Handler handler) {
        transport.startListening(handler);
    }

    @FunctionalInterface
    interface CallObserver {
        void observeCall(String address, String method, byte[] request, CompletableFuture<byte[]> reply);
    }
}
