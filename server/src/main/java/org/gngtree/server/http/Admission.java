package org.gngtree.server.http;

import java.util.concurrent.Semaphore;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportSession;

/** Enforces {@link ApiLimits}. Each class of requests has its own limit, so that one cannot displace another. */
final class Admission {
    private final Limit queries;
    private final Limit adminRequests;
    private final Limit uploads;
    private final Limit uploadBytes;

    Admission(ApiLimits limits) {
        queries = new Limit(limits.maxQueryCount(), "concurrent queries");
        adminRequests = new Limit(limits.maxAdminCount(), "concurrent administrative requests");
        uploads = new Limit(limits.maxUploadCount(), "concurrent chunk uploads");
        uploadBytes = new Limit(limits.maxUploadBytes(), "bytes in concurrent chunk uploads");
    }

    /** Runs {@code handler}, or throws {@link ErrorCode#OVERLOADED}. */
    void runAdmitted(Route.LoadClass loadClass, HttpExchange exchange, Runnable handler) {
        switch (loadClass) {
            case QUERY -> queries.runWithPermits(1, handler);
            case ADMIN -> adminRequests.runWithPermits(1, handler);
            case UPLOAD -> {
                int byteCount = exchange.getMaxBodyBytes(ImportSession.MAX_CHUNK_BYTES);
                uploads.runWithPermits(1, () -> uploadBytes.runWithPermits(byteCount, handler));
            }
            case UNLIMITED -> handler.run();
        }
    }

    private static final class Limit {
        private final Semaphore permits;
        private final String refusal;

        Limit(int capacity, String unit) {
            permits = new Semaphore(capacity);
            refusal = "this node is at its limit of %d %s; retry later or on another node".formatted(capacity, unit);
        }

        void runWithPermits(int permitCount, Runnable task) {
            if (!permits.tryAcquire(permitCount)) {
                throw new ApiException(ErrorCode.OVERLOADED, refusal);
            }
            try {
                task.run();
            } finally {
                permits.release(permitCount);
            }
        }
    }
}
