package org.gngtree.cluster.catalog;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** An error after which a request must never take effect. */
public record Refusal(ErrorCode code, String message) {
    /** A message can quote a field of the request, and stays in the catalog for days. */
    private static final int MAX_MESSAGE_CODE_POINT_COUNT = 4096;

    public static Refusal fromError(ApiException error) {
        int[] codePoints = String.valueOf(error.getMessage())
                .codePoints()
                .limit(MAX_MESSAGE_CODE_POINT_COUNT)
                .toArray();
        return new Refusal(error.getCode(), new String(codePoints, 0, codePoints.length));
    }

    /** Returns whether {@code error} tells the client that its request has no effect, as opposed to an unknown outcome. */
    public static boolean isDefinite(ApiException error) {
        return error.getCode().getHttpStatus() < ErrorCode.INTERNAL.getHttpStatus();
    }

    ApiException toError() {
        return new ApiException(code, message);
    }
}
