package org.gngtree.cluster.catalog;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** An error after which a request must never take effect. */
public record Refusal(ErrorCode code, String message) {
    public static Refusal fromError(ApiException error) {
        return new Refusal(error.getCode(), String.valueOf(error.getMessage()));
    }

    /** Returns whether {@code error} tells the client that its request has no effect, as opposed to an unknown outcome. */
    public static boolean isDefinite(ApiException error) {
        return error.getCode().getHttpStatus() < ErrorCode.INTERNAL.getHttpStatus();
    }

    ApiException toError() {
        return new ApiException(code, message);
    }
}
