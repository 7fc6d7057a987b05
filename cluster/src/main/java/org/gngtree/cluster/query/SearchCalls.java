package org.gngtree.cluster.query;

import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.WorkCounters;
import org.jspecify.annotations.Nullable;

/**
 * The running calls of one {@link Scatter} of searches, and the counterpart of {@link RunningRequests}. Each call has its own request id,
 * so the cancellation of a loser ends no other call on its node. Thread-safe.
 */
public final class SearchCalls {
    private final NodeContext node;
    private final WorkerLatencies latencies;
    private final RpcMethod<Long, Boolean> checkMethod;
    private final RpcMethod<Long, Boolean> cancelMethod;
    private final IdentityHashMap<CompletableFuture<?>, Call> runningCalls = new IdentityHashMap<>();
    private Consumer<String> lateNodeListener = _ -> {};
    private volatile boolean hasRemoteCall;
    private volatile boolean hasRemoteReply;

    public SearchCalls(
            NodeContext node,
            WorkerLatencies latencies,
            RpcMethod<Long, Boolean> checkMethod,
            RpcMethod<Long, Boolean> cancelMethod) {
        this.node = node;
        this.latencies = latencies;
        this.checkMethod = checkMethod;
        this.cancelMethod = cancelMethod;
    }

    public WorkerLatencies getLatencies() {
        return latencies;
    }

    /**
     * Passes the node of each call that needs a progress check or is refused to {@code listener}, while the workers have spare capacity. Without
     * that, the node with the most work is late first, and its searches would overload its substitutes. Returns this object.
     */
    public SearchCalls reportLateNodesTo(Consumer<String> listener) {
        lateNodeListener = name -> {
            if (latencies.hasSpareCapacity()) {
                listener.accept(name);
            }
        };
        return this;
    }

    /** Makes {@code scatter}, whose calls must come from {@link #startCall}, check and cancel them. Returns {@code scatter}. */
    public <I, R> Scatter<I, R> controlCalls(Scatter<I, R> scatter) {
        return scatter.checkProgressWith(this::startCheck)
                .cancelLosersWith(this::cancelCall)
                .reportHedgesTo(() -> node.workCounters().addCount(WorkCounters.Event.SEARCH_HEDGE, 1));
    }

    /** Returns the call to node {@code name} that {@code sender} starts with a new request id. */
    public <R> CompletableFuture<R> startCall(String name, LongFunction<CompletableFuture<R>> sender) {
        long requestId = node.scheduler().getRandomLong();
        if (isRemote(name)) {
            hasRemoteCall = true;
        }
        CompletableFuture<R> call = sender.apply(requestId);
        addCall(call, new Call(name, requestId));
        call.whenComplete((_, error) -> {
            removeCall(call);
            ApiException failure = error == null ? null : Tasks.toApiException(error);
            if (failure != null && failure.getCode() == ErrorCode.OVERLOADED) {
                lateNodeListener.accept(name);
            }
            if (failure == null || !Rpc.isUnreachable(failure)) {
                recordReply(name);
            }
        });
        return call;
    }

    /** Returns whether other nodes were called, and none has replied to a call or a progress check. */
    public boolean areAllPeersSilent() {
        return hasRemoteCall && !hasRemoteReply;
    }

    private synchronized void addCall(CompletableFuture<?> future, Call call) {
        runningCalls.put(future, call);
    }

    private synchronized void removeCall(CompletableFuture<?> future) {
        runningCalls.remove(future);
    }

    private synchronized @Nullable Call findCall(CompletableFuture<?> future) {
        return runningCalls.get(future);
    }

    private boolean isRemote(String name) {
        return !name.equals(node.getName());
    }

    private void recordReply(String name) {
        if (isRemote(name)) {
            hasRemoteReply = true;
        }
    }

    /** The node counts as stalled for other requests until it confirms progress or ends the call. */
    private CompletableFuture<Boolean> startCheck(String name, CompletableFuture<?> future) {
        Call call = findCall(future);
        if (call == null) {
            return CompletableFuture.completedFuture(true);
        }
        lateNodeListener.accept(name);
        CompletableFuture<Boolean> callEnd = future.handle((_, _) -> false);
        CompletableFuture<Boolean> check = node.peers().startCall(name, checkMethod, call.requestId);
        latencies.watchCall(
                name,
                () -> check.thenCompose(isProgressing -> {
                    recordReply(name);
                    return isProgressing ? check : callEnd;
                }));
        return check;
    }

    private void cancelCall(CompletableFuture<?> future) {
        Call call = findCall(future);
        if (call != null) {
            node.peers().startCall(call.nodeName, cancelMethod, call.requestId);
        }
    }

    private record Call(String nodeName, long requestId) {}
}
