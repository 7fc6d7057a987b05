package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Ends the long reads of one kind, on the receiving node and on the workers, once nobody waits for their result. An instance is the
 * workers' side, and {@link #runOperation} the receiving node's. Thread-safe.
 */
public final class CancellableOperations {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A cancellation can overtake its call, so a worker remembers this many instead of tracking the running calls. */
    private static final int MAX_CANCELLED_COUNT = 16_384;

    private final SequencedSet<Long> cancelledIds = new LinkedHashSet<>();

    /** Registers the handler of {@code cancelMethod}. */
    public CancellableOperations(NodeContext node, RpcMethod<Long, Boolean> cancelMethod) {
        node.rpc().registerAsyncHandler(cancelMethod, id -> CompletableFuture.completedFuture(addCancelledId(id)));
    }

    public static RpcMethod<Long, Boolean> defineCancelMethod(String name) {
        return RpcMethod.define(name, RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Long.class, Boolean.class);
    }

    /**
     * Runs {@code task} on another thread while the client of the calling thread's request is connected, and then cancels the calls that still
     * run. Returns only after {@code task} has ended, so that it may use the request's memory.
     */
    public static <T> T runOperation(
            NodeContext node, RpcMethod<Long, Boolean> cancelMethod, Function<Operation, T> task) {
        Operation operation = new Operation(node.scheduler().getRandomLong());
        CompletableFuture<T> result = node.tasks().forkTask(() -> task.apply(operation));
        try {
            while (!node.tasks().awaitDone(result, POLL_INTERVAL)) {
                RequestContext.getCurrent().checkClientConnected();
            }
        } finally {
            operation.cancellation.completeExceptionally(createCancellationError());
            operation.listBusyWorkers().forEach(worker -> node.peers().startCall(worker, cancelMethod, operation.id));
            result.handle((_, _) -> true).join();
        }
        return Tasks.joinUnwrapped(result);
    }

    /** Throws if the receiving node has cancelled the operation with {@code id}. */
    public synchronized void checkNotCancelled(long id) {
        if (cancelledIds.contains(id)) {
            throw createCancellationError();
        }
    }

    private synchronized boolean addCancelledId(long id) {
        if (cancelledIds.size() == MAX_CANCELLED_COUNT) {
            cancelledIds.removeFirst();
        }
        return cancelledIds.add(id);
    }

    private static ApiException createCancellationError() {
        return new ApiException(ErrorCode.UNAVAILABLE, "the operation was cancelled");
    }

    /** One operation on the receiving node. */
    public static final class Operation {
        private final long id;
        private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
        private final Map<String, Integer> callCounts = new TreeMap<>();

        private Operation(long id) {
            this.id = id;
        }

        /** Returns the id that each request must carry for {@link #checkNotCancelled}. */
        public long getId() {
            return id;
        }

        /** Returns a future that fails when the operation is cancelled. */
        public CompletableFuture<Void> getCancellation() {
            return cancellation;
        }

        /** Starts {@code call} to {@code worker}, or throws if the operation is cancelled. */
        public <R> CompletableFuture<R> startCall(String worker, Supplier<CompletableFuture<R>> call) {
            addCallCount(worker, 1);
            if (cancellation.isDone()) {
                throw createCancellationError();
            }
            return call.get().whenComplete((_, _) -> addCallCount(worker, -1));
        }

        private synchronized void addCallCount(String worker, int count) {
            callCounts.merge(worker, count, Integer::sum);
        }

        private synchronized List<String> listBusyWorkers() {
            return callCounts.keySet().stream()
                    .filter(worker -> callCounts.getOrDefault(worker, 0) > 0)
                    .toList();
        }
    }
}
