package org.gngtree.cluster.build.workspace;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.membership.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * One worker's run of a {@link PartitionTask} over its partitions. It delegates those that it has not started to <i>helpers</i>, other
 * replicas that have finished their own. This worker stays responsible: it computes a batch itself if the helper fails or is late, and
 * adds exactly one result per batch. See journal/pass-balancing.md. Thread-safe.
 */
final class BalancedPass<R> {
    /** A helper has to repeat the earlier levels, so it would not finish a shorter queue sooner. */
    private static final Duration MIN_DELEGATED_BACKLOG = Duration.ofMillis(100);

    /** Once its queue is empty, a pass waits for helpers for half of its duration so far, and at least this long. */
    private static final Duration MIN_HELPER_TIMEOUT = Duration.ofSeconds(1);

    private final NodeContext node;
    private final Workspace workspace;
    private final SourcePlan sources;
    private final PartitionQueue queue;
    private final Function<List<Integer>, R> localFunction;
    private final BiFunction<String, List<Integer>, R> remoteFunction;
    private final ReduceTotal<R> total;
    private final long startNanoTime;

    /** Grows only while the queue has partitions. */
    private final List<Delegation<R>> delegations = new ArrayList<>();

    private int consumerCount;
    private long startedRowCount;

    BalancedPass(
            NodeContext node,
            Workspace workspace,
            SourcePlan sources,
            PartitionQueue queue,
            Function<List<Integer>, R> localFunction,
            BiFunction<String, List<Integer>, R> remoteFunction,
            ReduceTotal<R> total) {
        this.node = node;
        this.workspace = workspace;
        this.sources = sources;
        this.queue = queue;
        this.localFunction = localFunction;
        this.remoteFunction = remoteFunction;
        this.total = total;
        this.startNanoTime = node.scheduler().getNanoTime();
        // A scan can keep most rows of its partition as a sample.
        this.consumerCount = node.getTaskSlotCount();
    }

    /** Computes batches until the queue is empty. */
    void drainQueue() {
        int threadCount = node.getTaskSlotCount();
        node.tasks().mapParallel(Collections.nCopies(threadCount, true), threadCount, _ -> {
            try {
                for (List<Integer> batch = pollLocalBatch(); !batch.isEmpty(); batch = pollLocalBatch()) {
                    total.addResult(localFunction.apply(batch));
                }
                return true;
            } finally {
                // After a failure, the other threads and the helpers start nothing more.
                clearQueue();
            }
        });
    }

    /** Adds the results of the delegated batches to the total. Call it after {@link #drainQueue}. */
    void collectDelegations() {
        node.tasks()
                .awaitDone(
                        CompletableFuture.allOf(
                                delegations.stream().map(Delegation::result).toArray(CompletableFuture<?>[]::new)),
                        Duration.ofNanos(Math.max(MIN_HELPER_TIMEOUT.toNanos(), getElapsedNanos() / 2)));
        node.tasks().mapParallel(delegations, node.getTaskSlotCount(), delegation -> {
            if (delegation.hasSucceeded()) {
                total.addResult(delegation.result.join());
                for (int index : delegation.batch) {
                    total.addMove(index, delegation.helper);
                }
            } else {
                total.addResult(localFunction.apply(delegation.batch));
            }
            return true;
        });
    }

    /** Keeps {@code slotCount} batches running on {@code helper} in the background, until one fails or none is left for it. */
    void addHelper(String helper, int slotCount) {
        synchronized (this) {
            consumerCount += slotCount;
        }
        for (int slot = 0; slot < slotCount; slot++) {
            node.scheduler().startThread(() -> delegateBatches(helper));
        }
    }

    private void delegateBatches(String helper) {
        for (Delegation<R> delegation; (delegation = startDelegation(helper)) != null; ) {
            if (delegation.result.handle((_, error) -> error != null).join()) {
                break;
            }
        }
        synchronized (this) {
            consumerCount--;
        }
    }

    private synchronized List<Integer> pollLocalBatch() {
        List<Integer> batch = queue.pollFirstBatch(consumerCount);
        startedRowCount += sources.countMaxRows(batch);
        return batch;
    }

    private synchronized @Nullable Delegation<R> startDelegation(String helper) {
        double backlogNanos = (double) getElapsedNanos() * queue.getRemainingRowCount() / startedRowCount;
        if (startedRowCount == 0 || backlogNanos < MIN_DELEGATED_BACKLOG.toNanos()) {
            return null;
        }
        List<Integer> batch = queue.pollLastBatch(
                consumerCount,
                index -> !sources.isClustered(index)
                        && workspace
                                .getInput()
                                .orderReplicas(node, sources.getChunkSliceIndex(index))
                                .contains(helper));
        if (batch.isEmpty()) {
            return null;
        }
        delegations.add(
                new Delegation<>(helper, batch, node.tasks().forkTask(() -> remoteFunction.apply(helper, batch))));
        return delegations.getLast();
    }

    private synchronized void clearQueue() {
        queue.removeAll();
    }

    private long getElapsedNanos() {
        return node.scheduler().getNanoTime() - startNanoTime;
    }

    private record Delegation<R>(String helper, List<Integer> batch, CompletableFuture<R> result) {
        boolean hasSucceeded() {
            return result.isDone() && !result.isCompletedExceptionally();
        }
    }
}
