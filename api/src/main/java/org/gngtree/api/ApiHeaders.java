package org.gngtree.api;

/** The HTTP headers that the API defines. */
public final class ApiHeaders {
    /** Makes a write take effect once. */
    public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

    /** Shared by the attempts of one call. A refusal is final for it, or else for the idempotency key. */
    public static final String REQUEST_ID = "Gngtree-Request-Id";

    /** The id of another request, for which the reply then has {@link #REQUEST_ACTIVE}. */
    public static final String PROBED_REQUEST_ID = "Gngtree-Probed-Request-Id";

    /** The milliseconds since the probed request was sent. A node that has started since then reports it as finished. */
    public static final String PROBED_REQUEST_AGE = "Gngtree-Probed-Request-Age";

    /** {@code true} while the node serves the probed request, {@code false} once it has finished it, and absent for an unknown one. */
    public static final String REQUEST_ACTIVE = "Gngtree-Request-Active";

    private ApiHeaders() {}
}
