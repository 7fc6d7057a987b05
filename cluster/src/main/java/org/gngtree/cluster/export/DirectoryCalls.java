package org.gngtree.cluster.export;

import java.time.Duration;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Tasks;

/** Has any one worker perform a small step in the directory of an export, because a coordinator may not see it. Thread-safe. */
final class DirectoryCalls {
    private static final int MAX_WORKER_COUNT = 5;
    private static final HedgePolicy HEDGE_POLICY = new HedgePolicy(Duration.ofMinutes(1), 1, Duration.ofMinutes(1));

    private DirectoryCalls() {}

    static <Q, R> RpcMethod<Q, R> defineMethod(String name, Class<Q> requestType, Class<R> replyType) {
        return RpcMethod.define(name, RpcMethod.Purpose.REPLICATION, RpcMethod.LONG_TIMEOUT, requestType, replyType);
    }

    static <Q, R> R callAnyWorker(NodeContext node, RpcMethod<Q, R> method, Q request) {
        List<String> workers = node.peers().orderByHealth(node.peers().listAvailableWorkers()).stream()
                .limit(MAX_WORKER_COUNT)
                .toList();
        if (workers.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        return new Scatter<Q, R>(
                        node.scheduler(),
                        HEDGE_POLICY,
                        _ -> workers,
                        (worker, _) -> node.peers().callNode(worker, method, request))
                .collectReplies(List.of(request))
                .getFirst();
    }

    /** Closes the import {@code id} unless {@code error} is retryable, and returns {@code error}. A repetition of the request then gets its message. */
    static ApiException abortUnlessRetryable(NodeContext node, long id, ApiException error) {
        if (!error.getCode().isRetryable()) {
            Tasks.tryAction(
                    "Aborting import " + id,
                    () -> node.catalogClient().submitCommand(new ImportCommands.AbortImport(id, error.getMessage())));
        }
        return error;
    }
}
