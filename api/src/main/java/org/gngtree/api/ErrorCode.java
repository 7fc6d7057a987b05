package org.gngtree.api;

/** The stable error codes of the API, each with its HTTP status. Only codes with status 503 are retryable. */
public enum ErrorCode {
    INVALID_REQUEST(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    INSUFFICIENT_SPACE(409),
    REQUEST_TOO_LARGE(413),
    TOO_MANY_HITS(422),
    INTERNAL(500),
    UNAVAILABLE(503),
    OVERLOADED(503),
    RECOVERY_REQUIRED(503),
    DEADLINE_EXCEEDED(504);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    public boolean isRetryable() {
        return httpStatus == 503;
    }
}
