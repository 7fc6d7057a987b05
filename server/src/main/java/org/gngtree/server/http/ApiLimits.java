package org.gngtree.server.http;

import java.time.Duration;

/**
 * The admission limits of one node's HTTP API. A request above a limit is refused at once instead of being queued.
 *
 * @param maxQueryCount concurrent queries
 * @param maxAdminCount concurrent requests that no other limit counts
 * @param maxUploadCount concurrent chunk uploads
 * @param maxLargeResponseCount concurrent large answers that are being sent, which leaves query slots for small ones
 * @param maxClientLag how far a client may fall behind the rate of {@link ClientPace} while the node refuses requests
 */
public record ApiLimits(
        int maxQueryCount, int maxAdminCount, int maxUploadCount, int maxLargeResponseCount, Duration maxClientLag) {
    /** A box query of dimension 2,048 takes about 100 KB. */
    public static final int MAX_JSON_BYTES = 1 << 20;

    /** For a request that can have a filter. The most values of a filter fit with 80 bytes each. */
    public static final int MAX_FILTERED_JSON_BYTES = 8 << 20;

    /** Concurrent requests for metrics, which must be answered while the other limits are reached. */
    static final int MAX_METRICS_COUNT = 32;

    public static final ApiLimits DEFAULT = new ApiLimits(256, 128, 64, 64, Duration.ofSeconds(10));
}
