package org.gngtree.cluster.ingest;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one task from ending every worker in turn. A file can end the process that decodes it, which looks like any other
 * loss of a worker. One loss is therefore retried, and the running and lost attempts together never exceed two.
 */
final class WorkerLossLimit {
    private static final int MAX_LOSS_COUNT = 2;

    /** Precedes each attempt, so that a worker that was already unreachable does not count as lost. */
    private static final RpcMethod<Boolean, Boolean> PROBE = RpcMethod.define(
            "chunk.load.probe", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Boolean.class, Boolean.class);

    private final NodeContext node;
    private final String location;
    private final boolean isOnlyTask;
    private final Semaphore permits = new Semaphore(MAX_LOSS_COUNT, true);
    private final List<String> losses = new CopyOnWriteArrayList<>();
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

    /** Like {@link ChunkWorkers#callWithSubstitute}, within the limit. */
    <Q, R> R callWorker(String assignedWorker, RpcMethod<Q, R> method, Q request) {
        permits.acquireUninterruptibly();
        boolean keepsPermit = false;
        try {
            String worker = selectWorker(assignedWorker);
            node.peers().callNode(worker, PROBE, true);
            if (losses.size() >= MAX_LOSS_COUNT) {
                refusal = new ApiException(
                        ErrorCode.INTERNAL,
                        location + ": " + MAX_LOSS_COUNT + " workers were lost while they read this file, so no other"
                                + " one received it; if their logs show another cause, repeat the import, and otherwise"
                                + " import it without --on-workers (" + String.join("; ", losses) + ")");
            }
            checkNotRefused();
            long deadlineNanos =
                    node.scheduler().getNanoTime() + method.timeout().toNanos();
            try {
                return ChunkWorkers.callWithSubstitute(node, worker, method, request);
            } catch (ApiException error) {
                boolean isLost = Rpc.isUnreachable(error) && node.scheduler().getNanoTime() - deadlineNanos < 0;
                keepsPermit = isLost && recordLoss(error) < MAX_LOSS_COUNT;
                throw error;
            }
        } finally {
            if (!keepsPermit) {
                permits.release();
            }
        }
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

    private synchronized int recordLoss(ApiException error) {
        losses.add(String.valueOf(error.getMessage()));
        return losses.size();
    }
}
