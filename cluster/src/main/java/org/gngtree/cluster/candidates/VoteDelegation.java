package org.gngtree.cluster.candidates;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.RunningRequests;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Deadline;

/**
 * Has another node search one batch of a request and count its votes. That spreads the routing and merging, which would
 * otherwise bound a request on many workers. The receiving node takes the batch back if that node fails or is silent. Thread-safe.
 */
final class VoteDelegation {
    private static final RpcMethod<Request, CandidateList> COUNT_VOTES = RpcMethod.define(
            "candidates.count",
            RpcMethod.Purpose.QUERY,
            CandidateService.MAX_TIMEOUT,
            Request.class,
            CandidateList.class);

    private static final RpcMethod<Long, Boolean> CHECK_PROGRESS = defineControl("candidates.check-progress");
    private static final RpcMethod<Long, Boolean> CANCEL = defineControl("candidates.cancel");

    /** Only a delegate that does not confirm its call within this time is replaced. */
    private static final HedgePolicy HEDGE = new HedgePolicy(Duration.ofMillis(500), 4, Duration.ofMillis(500));

    /** The message and its decoded vectors. The {@link BatchCounter} counts the tree of the filter. */
    private static final int REQUEST_COPY_COUNT = 2;

    private final NodeContext node;
    private final RunningRequests runningRequests = new RunningRequests();

    VoteDelegation(NodeContext node) {
        this.node = node;
    }

    void registerHandlers(BatchCounter counter) {
        node.rpc().registerHandler(COUNT_VOTES, request -> {
            try (Deadline deadline =
                    new Deadline(node.scheduler(), Duration.ofNanos(request.timeoutNanos), ErrorCode.UNAVAILABLE)) {
                Runnable removeCall = runningRequests.addCall(request.requestId, () -> true, deadline::cancelRequest);
                try {
                    CandidateList reply = counter.countBatch(request.dataset, request.batch, request.rows, deadline);
                    node.rpc().awaitSendQueues(COUNT_VOTES.purpose());
                    return reply;
                } finally {
                    removeCall.run();
                }
            }
        });
        new ReplyAdmission(node.memory(), node.rpc()).holdRequests(COUNT_VOTES, REQUEST_COPY_COUNT);
        node.rpc().registerAsyncHandler(CHECK_PROGRESS, runningRequests::checkProgress);
        node.rpc().registerAsyncHandler(CANCEL, runningRequests::cancelRequest);
    }

    /** Returns the votes of {@code delegate} for {@code batch}, or empty if this node must count them itself. */
    Optional<CandidateList> tryDelegate(
            String delegate, String dataset, CandidatesRequest batch, Snapshot.RowSet rows, Deadline deadline) {
        long requestId = node.scheduler().getRandomLong();
        Request request = new Request(dataset, batch, rows, requestId, deadline.getRemainingNanos());
        List<CompletableFuture<CandidateList>> calls = new ArrayList<>();
        Scatter.CallStarter<Boolean, Optional<CandidateList>> callStarter = (name, _) -> {
            if (name.equals(node.getName())) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            calls.add(node.peers().startCall(name, COUNT_VOTES, request));
            return calls.getLast().thenApply(Optional::of);
        };
        try {
            return new Scatter<>(
                            callStarter,
                            node.scheduler(),
                            HEDGE,
                            _ -> node.peers().orderForQueries(List.of(delegate, node.getName())))
                    .checkProgressWith((name, _) -> node.peers().startCall(name, CHECK_PROGRESS, requestId))
                    .abortOn(deadline.getExpiry())
                    .collectReplies(List.of(true))
                    .getFirst();
        } finally {
            if (calls.stream().anyMatch(call -> !call.isDone())) {
                node.peers().startCall(delegate, CANCEL, requestId);
            }
        }
    }

    private static RpcMethod<Long, Boolean> defineControl(String name) {
        return RpcMethod.define(name, RpcMethod.Purpose.QUERY, Deadline.MAX_TIMEOUT, Long.class, Boolean.class);
    }

    /** Returns all groups for which the vectors of a batch vote, with lists as their values, or throws if the node no longer has {@code rows}. */
    @FunctionalInterface
    interface BatchCounter {
        CandidateList countBatch(String dataset, CandidatesRequest batch, Snapshot.RowSet rows, Deadline deadline);
    }

    record Request(String dataset, CandidatesRequest batch, Snapshot.RowSet rows, long requestId, long timeoutNanos) {}
}
