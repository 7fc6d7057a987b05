package org.gngtree.cluster.runtime;

import java.util.function.BooleanSupplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The headers and the connection of the API request that the calling thread serves.
 *
 * @param requestId shared by all attempts of one call, and by no other call
 * @param isClientConnected once the body has been read, it does not block and any thread may call it
 */
public record RequestContext(
        @Nullable String requestId, @Nullable String idempotencyKey, BooleanSupplier isClientConnected) {
    private static final ScopedValue<RequestContext> CURRENT = ScopedValue.newInstance();
    private static final RequestContext IN_PROCESS = new RequestContext(null, null, () -> true);

    /** Returns the context within whose {@link #callAsCurrent} the calling thread runs, or that of an in-process call. */
    public static RequestContext getCurrent() {
        return CURRENT.orElse(IN_PROCESS);
    }

    public <T extends @Nullable Object> T callAsCurrent(ScopedValue.CallableOp<T, RuntimeException> handler) {
        return ScopedValue.where(CURRENT, this).call(handler);
    }

    /** Throws if the client has closed its connection. */
    public void checkClientConnected() {
        if (!isClientConnected.getAsBoolean()) {
            throw createDisconnectError();
        }
    }

    public static ApiException createDisconnectError() {
        return new ApiException(ErrorCode.UNAVAILABLE, "the client has closed the connection");
    }
}
