package org.gngtree.cluster.build.workspace;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The merged results of a {@link PartitionTask} on some partitions. Thread-safe. */
final class ReduceTotal<R> {
    private final PartitionTask<?, R> task;
    private @Nullable R result;

    ReduceTotal(PartitionTask<?, R> task) {
        this.task = task;
    }

    synchronized void addResult(R added) {
        result = result == null ? added : task.mergeResults(result, added);
    }

    void addReply(byte[] reply) {
        addResult(task.getResultCodec().decoder().apply(reply));
    }

    synchronized R getResult() {
        return Objects.requireNonNull(result);
    }
}
