package org.gngtree.cluster.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The calls that a worker or a relay is serving, for the progress checks and cancellations of their senders. Thread-safe. */
public final class RunningRequests {
    private final Map<Long, List<Call>> callsByRequestId = new HashMap<>();

    /** Records a call of request {@code requestId}, and returns the action that removes it. {@code canceller} must not block. */
    public synchronized Runnable addCall(long requestId, BooleanSupplier isProgressing, Runnable canceller) {
        Call call = new Call(isProgressing, canceller);
        callsByRequestId.computeIfAbsent(requestId, _ -> new ArrayList<>()).add(call);
        return () -> removeCall(requestId, call);
    }

    /** Replies whether request {@code requestId} has calls here, and all of them are progressing. */
    public CompletableFuture<Boolean> checkProgress(long requestId) {
        List<Call> calls = listCalls(requestId);
        return CompletableFuture.completedFuture(
                !calls.isEmpty() && calls.stream().allMatch(call -> call.isProgressing.getAsBoolean()));
    }

    /** Cancels the calls of request {@code requestId}, and replies whether it had any. */
    public CompletableFuture<Boolean> cancelRequest(long requestId) {
        List<Call> calls = listCalls(requestId);
        calls.forEach(call -> call.canceller.run());
        return CompletableFuture.completedFuture(!calls.isEmpty());
    }

    private synchronized List<Call> listCalls(long requestId) {
        return List.copyOf(callsByRequestId.getOrDefault(requestId, List.of()));
    }

    private synchronized void removeCall(long requestId, Call call) {
        callsByRequestId.computeIfPresent(requestId, (_, calls) -> {
            calls.remove(call);
            return calls.isEmpty() ? null : calls;
        });
    }

    private record Call(BooleanSupplier isProgressing, Runnable canceller) {}
}
