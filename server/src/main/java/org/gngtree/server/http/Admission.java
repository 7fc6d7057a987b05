package org.gngtree.server.http;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.eclipse.jetty.server.Request;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces {@link ApiLimits}, and gives each request its memory. Each class of requests has its own limit, so that one
 * cannot displace another. Slow clients keep what they hold only while no other request is refused.
 */
final class Admission {
    private static final Logger LOGGER = LoggerFactory.getLogger(Admission.class);

    /** A response that holds more counts against {@link ApiLimits#maxLargeResponseCount}. */
    private static final long MAX_SMALL_RESPONSE_BYTES = 64 << 10;

    private final MemoryBudget budget;
    private final Duration maxClientLag;
    private final Limit queries;
    private final Limit adminRequests;
    private final Limit uploads;
    private final Limit largeResponses;
    private final Limit metricsRequests = new Limit(ApiLimits.MAX_METRICS_COUNT, "concurrent requests for metrics");
    private final Map<ClientPace, Request> admittedRequests = new ConcurrentHashMap<>();

    Admission(ApiLimits limits, MemoryBudget budget) {
        this.budget = budget;
        maxClientLag = limits.maxClientLag();
        queries = new Limit(limits.maxQueryCount(), "concurrent queries");
        adminRequests = new Limit(limits.maxAdminCount(), "concurrent administrative requests");
        uploads = new Limit(limits.maxUploadCount(), "concurrent chunk uploads");
        largeResponses = new Limit(limits.maxLargeResponseCount(), "concurrent large responses");
    }

    /** Runs {@code handler}, or throws {@link ErrorCode#OVERLOADED}. */
    void runAdmitted(Route.LoadClass loadClass, Request request, BiConsumer<RequestMemory, ClientPace> handler) {
        MemoryPool pool = loadClass == Route.LoadClass.UPLOAD ? MemoryPool.UPLOADS : MemoryPool.SMALL_REQUESTS;
        var pace = new ClientPace(maxClientLag);
        admittedRequests.put(pace, request);
        try (var memory = new RequestMemory(budget, pool)) {
            Runnable task = () -> memory.runAsCurrent(() -> handler.accept(memory, pace));
            switch (loadClass) {
                case QUERY -> queries.runWithPermit(task);
                case ADMIN -> adminRequests.runWithPermit(task);
                case UPLOAD -> uploads.runWithPermit(task);
                case METRICS -> metricsRequests.runWithPermit(task);
                case UNLIMITED -> throw new IllegalArgumentException("load class UNLIMITED needs no admission");
            }
        } catch (ApiException error) {
            if (error.getCode() == ErrorCode.OVERLOADED) {
                disconnectLaggingClients();
            }
            throw error;
        } finally {
            admittedRequests.remove(pace);
        }
    }

    /** Runs {@code sender} for the result of a read, or throws {@link ErrorCode#OVERLOADED}. */
    void runResponse(RequestMemory memory, Runnable sender) {
        if (memory.getReservedBytes() > MAX_SMALL_RESPONSE_BYTES) {
            largeResponses.runWithPermit(sender);
        } else {
            sender.run();
        }
    }

    private void disconnectLaggingClients() {
        admittedRequests.forEach((pace, request) -> {
            if (pace.isLagging() && admittedRequests.remove(pace) != null) {
                LOGGER.info(
                        "disconnecting {}, which is too slow for an overloaded node", Request.getRemoteAddr(request));
                request.getConnectionMetaData().getConnection().getEndPoint().close();
            }
        });
    }

    private static final class Limit {
        private final Semaphore permits;
        private final String refusal;

        Limit(int capacity, String unit) {
            permits = new Semaphore(capacity);
            refusal = "this node is at its limit of %d %s; retry later or on another node".formatted(capacity, unit);
        }

        void runWithPermit(Runnable task) {
            if (!permits.tryAcquire()) {
                throw new ApiException(ErrorCode.OVERLOADED, refusal);
            }
            try {
                task.run();
            } finally {
                permits.release();
            }
        }
    }
}
