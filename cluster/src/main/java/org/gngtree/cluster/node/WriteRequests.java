package org.gngtree.cluster.node;

import java.util.Objects;
import java.util.function.Function;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.RequestContext;
import org.jspecify.annotations.Nullable;

/** Identifies the writes of clients, so that a repeated request takes effect once and a refusal is final. */
final class WriteRequests {
    private static final int MAX_KEY_LENGTH = 256;

    private final NodeContext node;

    WriteRequests(NodeContext node) {
        this.node = node;
    }

    /** Commits the command that {@code commandFactory} creates for the key. See {@link ClientRequest} for {@code parameters}. */
    long submitRequest(@Nullable String clientKey, Function<String, Command> commandFactory, Object... parameters) {
        String key = resolveKey(clientKey);
        return node.catalogClient()
                .submitCommand(
                        ClientRequest.create(resolveRequestId(key), parameters).wrapCommand(commandFactory.apply(key)));
    }

    /** Like {@link #submitRequest}, but throws {@code refusal} unless an earlier attempt has used the key. */
    void refuseRequest(
            @Nullable String clientKey,
            Function<String, Command> commandFactory,
            Refusal refusal,
            Object... parameters) {
        String key = resolveKey(clientKey);
        node.catalogClient()
                .submitCommand(ClientRequest.create(resolveRequestId(key), parameters)
                        .refuseCommand(commandFactory.apply(key), refusal));
    }

    /** Identifies a write that is idempotent by itself, so that its key only makes a refusal final. */
    ClientRequest identifyImportStep(Object... parameters) {
        return ClientRequest.create(
                resolveRequestId(resolveKey(RequestContext.getCurrent().idempotencyKey())), parameters);
    }

    /**
     * Returns the id of the write that the calling thread serves. It throws if the client has given up on this attempt,
     * which may have waited in the socket of a paused node and would undo the client's later writes.
     */
    static String resolveRequestId(String defaultId) {
        RequestContext context = RequestContext.getCurrent();
        context.checkClientConnected();
        String requestId = Objects.requireNonNullElse(context.requestId(), defaultId);
        Arguments.checkRange("the length of the request id", requestId.length(), 1, MAX_KEY_LENGTH);
        return requestId;
    }

    /** Returns the client's idempotency key, or a random one that makes this node's own retries safe. */
    String resolveKey(@Nullable String clientKey) {
        if (clientKey == null) {
            return Long.toHexString(node.scheduler().getRandomLong())
                    + Long.toHexString(node.scheduler().getRandomLong());
        }
        Arguments.checkRange("the length of the idempotency key", clientKey.length(), 1, MAX_KEY_LENGTH);
        return clientKey;
    }
}
