package org.gngtree.server.http;

import org.gngtree.api.ImportSession;

/**
 * The admission limits of one node's HTTP API. A request above a limit is refused at once instead of being queued.
 *
 * @param maxQueryCount concurrent queries
 * @param maxAdminCount concurrent requests that are neither queries nor chunk uploads
 * @param maxUploadCount concurrent chunk uploads
 * @param maxUploadBytes the total body size of concurrent chunk uploads
 */
public record ApiLimits(int maxQueryCount, int maxAdminCount, int maxUploadCount, int maxUploadBytes) {
    /** A box query of dimension 2,048 takes about 100 KB. */
    public static final int MAX_JSON_BYTES = 1 << 20;

    /** Returns the production limits for a heap of {@code heapBytes}. A node holds about two copies of each upload. */
    public static ApiLimits createDefault(long heapBytes) {
        return new ApiLimits(256, 128, 64, Math.clamp(heapBytes / 16, ImportSession.MAX_CHUNK_BYTES, 1 << 30));
    }
}
