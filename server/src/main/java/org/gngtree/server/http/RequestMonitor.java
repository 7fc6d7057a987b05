package org.gngtree.server.http;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.eclipse.jetty.server.Request;
import org.gngtree.api.ErrorCode;
import org.gngtree.server.monitor.AuditEntry;
import org.gngtree.server.monitor.AuditLog;
import org.gngtree.server.monitor.NodeMonitors;
import org.jspecify.annotations.Nullable;

/** Reports the outcome of each request to the counters and to the audit log, before its reply is sent. */
final class RequestMonitor {
    private final NodeMonitors monitors;

    RequestMonitor(NodeMonitors monitors) {
        this.monitors = monitors;
    }

    /** Logs a change before it can take effect, so that it has an entry even if the node is killed before its outcome. */
    void recordAttempt(Call call) {
        // An upload changes nothing visible until its import is committed.
        if (call.route.changesState() && call.route.loadClass() != Route.LoadClass.UPLOAD) {
            call.attemptId = UUID.randomUUID();
            addEntry(AuditLog.Category.ATTEMPTS, call, null, null, null);
            monitors.auditLog().flushEntries(AuditLog.Category.ATTEMPTS);
        }
    }

    void recordSuccess(Call call, @Nullable Object result) {
        long elapsedNanos = System.nanoTime() - call.request.getBeginNanoTime();
        if (call.route.loadClass() == Route.LoadClass.QUERY) {
            monitors.queries().recordAnswer(elapsedNanos);
        }
        recordOutcome(call, null, result);
    }

    void recordFailure(Call call, ErrorCode code) {
        if (call.route.loadClass() == Route.LoadClass.QUERY && code.getHttpStatus() >= 500) {
            monitors.queries().recordFailure();
        }
        recordOutcome(call, code, null);
    }

    private void recordOutcome(Call call, @Nullable ErrorCode code, @Nullable Object result) {
        Route route = call.route;
        monitors.requests().countRequest(route.method(), route.path(), code);
        AuditLog.Category category = selectCategory(route, code);
        if (category == null) {
            return;
        }
        int status = code == null ? route.successStatus() : code.getHttpStatus();
        addEntry(category, call, status, code, result);
        // An attempt without an entry among the changes counts as interrupted.
        if (call.attemptId != null && category != AuditLog.Category.CHANGES) {
            category = AuditLog.Category.CHANGES;
            addEntry(category, call, status, code, result);
        }
        CaseEvidence evidence = call.exchange.getEvidence();
        boolean hasCaseId = evidence != null && evidence.caseId() != null;
        // An upload changes nothing visible until its import is committed, and a refusal under overload must not wait.
        if ((category == AuditLog.Category.CHANGES || hasCaseId)
                && route.loadClass() != Route.LoadClass.UPLOAD
                && code != ErrorCode.OVERLOADED) {
            monitors.auditLog().flushEntries(category);
        }
    }

    private void addEntry(
            AuditLog.Category category,
            Call call,
            @Nullable Integer status,
            @Nullable ErrorCode code,
            @Nullable Object result) {
        CaseEvidence evidence = call.exchange.getEvidence();
        monitors.auditLog()
                .addEntry(
                        category,
                        new AuditEntry(
                                AuditEntry.FORMAT_VERSION,
                                Instant.now(),
                                call.caller.tokenId(),
                                call.caller.tokenName(),
                                call.caller.role().name().toLowerCase(Locale.ROOT),
                                Request.getRemoteAddr(call.request),
                                call.route.method(),
                                call.route.path(),
                                selectLoggedParameters(call.exchange),
                                status,
                                code,
                                AuditEntry.Result.summarizeResult(result),
                                call.attemptId,
                                evidence == null ? null : evidence.caseId(),
                                evidence == null ? null : evidence.requestDigest(),
                                evidence == null || result == null ? null : CaseEvidence.digestAnswer(result)));
    }

    /** Omits the filter, whose labels and attribute values would outlast the erasure of their rows. */
    private static Map<String, String> selectLoggedParameters(HttpExchange exchange) {
        Map<String, String> parameters = new LinkedHashMap<>(exchange.getParameters());
        parameters.remove("filter");
        return parameters;
    }

    /** Returns null for a read of status, which monitors poll. */
    private static AuditLog.@Nullable Category selectCategory(Route route, @Nullable ErrorCode code) {
        if (code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN) {
            return AuditLog.Category.REFUSALS;
        }
        if (route.changesState()) {
            return AuditLog.Category.CHANGES;
        }
        return route.loadClass() == Route.LoadClass.QUERY || !route.method().equals("GET")
                ? AuditLog.Category.QUERIES
                : null;
    }

    /** A routed request. */
    static final class Call {
        private final Route route;
        private final Request request;
        private final HttpExchange exchange;
        private AccessControl.Caller caller = AccessControl.Caller.ANONYMOUS;
        private @Nullable UUID attemptId;

        Call(Route route, Request request, HttpExchange exchange) {
            this.route = route;
            this.request = request;
            this.exchange = exchange;
        }

        void setCaller(AccessControl.Caller newCaller) {
            caller = newCaller;
        }
    }
}
