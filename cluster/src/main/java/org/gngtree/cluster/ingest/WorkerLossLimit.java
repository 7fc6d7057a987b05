package org.gngtree.cluster.ingest;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one task from ending every worker in turn. A file can end the process that decodes it, which looks like any other
 * loss of a worker. One loss is therefore retried, and the running and lost attempts together never exceed two. After the
 * second loss the task waits for one of those two workers to restart, so it ends no third one.
 */
final class WorkerLossLimit {
    private static final int MAX_LOST_WORKER_COUNT = 2;

    /** Unrelated crashes hardly ever hit this many attempts of one task. */
    private static final int MAX_LOSS_COUNT = 5;

    /** Covers a reboot. */
    private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

    /** Precedes each attempt, so that a worker that was already unreachable does not count as lost. */
    private static final RpcMethod<Boolean, Boolean> PROBE = RpcMethod.define(
            "chunk.load.probe", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Boolean.class, Boolean.class);

    private final NodeContext node;
    private final String location;
    private final boolean isOnlyTask;
    private final Semaphore permits = new Semaphore(MAX_LOST_WORKER_COUNT, true);
    private final List<Loss> losses = new CopyOnWriteArrayList<>();
    private volatile @Nullable ApiException refusal;

    WorkerLossLimit(NodeContext node, String location, boolean isOnlyTask) {
        this.node = node;
        this.location = location;
        this.isOnlyTask = isOnlyTask;
    }

    static void registerProbe(NodeContext node) {
        node.rpc().registerHandler(PROBE, request -> request);
    }

    /** Throws an error that clients do not retry if a further worker was refused the task. */
    void checkNotRefused() {
        if (refusal != null) {
            throw refusal;
        }
    }

    /** Runs {@code tasks} on the workers while the import is open, each under its own limit, and returns their results. */
    static <Q, R> List<R> runTasks(
            NodeContext node, long importId, RpcMethod<Q, R> method, List<Q> tasks, Function<Q, String> getLocation) {
        Map<Integer, WorkerLossLimit> limits = new ConcurrentHashMap<>();
        Map<Integer, R> results = new ConcurrentSkipListMap<>();
        Function<Integer, WorkerLossLimit> createLimit =
                index -> new WorkerLossLimit(node, getLocation.apply(tasks.get(index)), tasks.size() == 1);
        Runnable checkOpen = () -> node.getCatalog().requireOpenImport(importId);
        try {
            new TaskDispatcher<R>(
                            node,
                            /* allowsStealing= */ true,
                            (worker, index) -> limits.computeIfAbsent(index, createLimit)
                                    .callWorker(worker, method, tasks.get(index), checkOpen),
                            (index, result) -> {
                                limits.remove(index);
                                results.put(index, result);
                            })
                    .runTasks(IntStream.range(0, tasks.size()).boxed().toList(), checkOpen);
        } catch (ApiException error) {
            // The dispatcher reports the last failure, which can be a retryable one of a concurrent attempt.
            limits.values().forEach(WorkerLossLimit::checkNotRefused);
            throw error;
        }
        return List.copyOf(results.values());
    }

    /** Like {@link ChunkWorkers#callWithSubstitute}, within the limit. {@code checkActive} throws to end the wait for a restart. */
    <Q, R> R callWorker(String assignedWorker, RpcMethod<Q, R> method, Q request, Runnable checkActive) {
        permits.acquireUninterruptibly();
        boolean keepsPermit = false;
        try {
            checkNotRefused();
            String worker = selectWorker(assignedWorker);
            node.peers().callNode(worker, PROBE, true);
            long startNanoTime = node.scheduler().getNanoTime();
            try {
                return ChunkWorkers.callWithSubstitute(node, worker, method, request);
            } catch (ApiException error) {
                if (!isLoss(error, method, startNanoTime)) {
                    throw error;
                }
                keepsPermit = recordLoss(worker, error) < MAX_LOST_WORKER_COUNT;
                if (keepsPermit) {
                    throw error;
                }
            }
            return callLostWorkers(method, request, checkActive);
        } finally {
            if (!keepsPermit) {
                permits.release();
            }
        }
    }

    private <Q, R> R callLostWorkers(RpcMethod<Q, R> method, Q request, Runnable checkActive) {
        long lossNanoTime = node.scheduler().getNanoTime();
        while (losses.size() < MAX_LOSS_COUNT && !node.tasks().hasElapsed(lossNanoTime, RESTART_TIMEOUT)) {
            node.tasks().sleep(PROBE_INTERVAL);
            checkActive.run();
            String worker = findRestartedWorker().orElse(null);
            if (worker == null) {
                continue;
            }
            long startNanoTime = node.scheduler().getNanoTime();
            try {
                return node.peers().callNode(worker, method, request);
            } catch (ApiException error) {
                // A retryable error would send the task to other workers, and a starting worker can report one.
                if (isLoss(error, method, startNanoTime)) {
                    recordLoss(worker, error);
                    lossNanoTime = node.scheduler().getNanoTime();
                } else if (!error.getCode().isRetryable()) {
                    refusal = error;
                    throw error;
                }
            }
        }
        ApiException error = new ApiException(
                ErrorCode.INTERNAL,
                location + ": " + MAX_LOST_WORKER_COUNT + " workers were lost while they read this file, and neither"
                        + " finished it after a restart, so no other one received it; if their logs show another cause,"
                        + " repeat the import, and otherwise import it without --on-workers ("
                        + losses.stream().map(Loss::message).collect(Collectors.joining("; ")) + ")");
        refusal = error;
        throw error;
    }

    private Optional<String> findRestartedWorker() {
        return losses.stream()
                .map(Loss::worker)
                .distinct()
                .filter(worker ->
                        Tasks.tryAction("Probing " + worker, () -> node.peers().callNode(worker, PROBE, true)))
                .findFirst();
    }

    private boolean isLoss(ApiException error, RpcMethod<?, ?> method, long startNanoTime) {
        return Rpc.isUnreachable(error) && !node.tasks().hasElapsed(startNanoTime, method.timeout());
    }

    /** This node holds the count, and the client would repeat its request after its end, so it avoids suspect tasks. */
    private String selectWorker(String assignedWorker) {
        if (!assignedWorker.equals(node.getName()) || (!isOnlyTask && losses.isEmpty())) {
            return assignedWorker;
        }
        return ChunkWorkers.drawSubstitutes(node, assignedWorker, 1).stream()
                .findFirst()
                .orElse(assignedWorker);
    }

    private synchronized int recordLoss(String worker, ApiException error) {
        losses.add(new Loss(worker, String.valueOf(error.getMessage())));
        return losses.size();
    }

    private record Loss(String worker, String message) {}
}
