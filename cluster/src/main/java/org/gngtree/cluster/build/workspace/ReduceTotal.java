package org.gngtree.cluster.build.workspace;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The merged results of a {@link PartitionTask} on some partitions, and the new owners of those that moved. Thread-safe. */
final class ReduceTotal<R> {
    private final PartitionTask<?, R> task;
    private final Map<Integer, String> newOwners = new TreeMap<>();
    private @Nullable R result;

    ReduceTotal(PartitionTask<?, R> task) {
        this.task = task;
    }

    synchronized void addResult(R added) {
        result = result == null ? added : task.mergeResults(result, added);
    }

    synchronized void addMove(int partitionIndex, String newOwner) {
        newOwners.put(partitionIndex, newOwner);
    }

    void addReply(Reply reply) {
        addResult(task.getResultCodec().decoder().apply(reply.result));
        reply.newOwners.forEach(this::addMove);
    }

    synchronized R getResult() {
        return Objects.requireNonNull(result);
    }

    synchronized Map<Integer, String> getNewOwners() {
        return new TreeMap<>(newOwners);
    }

    Reply encodeReply() {
        return new Reply(task.getResultCodec().encoder().apply(getResult()), getNewOwners());
    }

    /** The form in messages. */
    record Reply(byte[] result, Map<Integer, String> newOwners) {}
}
