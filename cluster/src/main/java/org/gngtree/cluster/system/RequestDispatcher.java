package org.gngtree.cluster.system;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes local and remote requests to the handler of a transport, and turns each defect of the handler into a failed call. */
final class RequestDispatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);

    private volatile Transport.@Nullable Handler handler;

    void setHandler(Transport.Handler newHandler) {
        handler = newHandler;
    }

    boolean hasHandler() {
        return handler != null;
    }

    /** Returns a new future, so that a caller who cancels it does not cancel the future of the handler. */
    CompletableFuture<byte[]> dispatchRequest(String method, byte[] request) {
        Transport.Handler target = handler;
        if (target == null) {
            return CompletableFuture.failedFuture(new IOException("the node does not accept requests yet"));
        }
        CompletableFuture<byte[]> outcome = new CompletableFuture<>();
        CompletableFuture.completedFuture(request)
                .thenCompose(payload -> target.handleRequest(method, payload))
                .thenAccept(reply -> {
                    checkMessageSize(method, reply);
                    outcome.complete(reply);
                })
                .exceptionally(failure -> {
                    LOGGER.error("the handler of method {} failed", method, failure);
                    outcome.completeExceptionally(
                            new IOException("method %s: %s".formatted(method, failure.getMessage()), failure));
                    return null;
                });
        return outcome;
    }

    static void checkMessageSize(String method, byte[] message) {
        if (message.length > Transport.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message of method %s has %d bytes; the limit is %d"
                    .formatted(method, message.length, Transport.MAX_MESSAGE_BYTES));
        }
    }
}
