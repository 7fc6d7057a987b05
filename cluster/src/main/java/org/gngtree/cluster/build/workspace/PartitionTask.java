package org.gngtree.cluster.build.workspace;

import java.util.List;
import java.util.function.Function;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * A pure function of one partition whose results merge exactly, so the total is the same for any partitioning.
 *
 * @param <A> the type of the arguments
 * @param <R> the result type
 */
public interface PartitionTask<A, R> {
    /** Returns the name of the task in profiles. */
    String getName();

    RpcMethod.Purpose getPurpose();

    Codec<A> getArgumentCodec();

    Codec<R> getResultCodec();

    /** Fetches the shared values that the task needs, so that this node can pass them on. */
    void fetchValues(SharedValues values, BuildJob job, A arguments);

    /** Returns the function that computes the merged result of a batch of partitions. */
    Function<List<Integer>, R> prepareTask(Workspace workspace, BuildJob job, A arguments);

    R mergeResults(R first, R second);

    /** Is called once this worker has computed all of its {@code partitions}. */
    default void finishPass(Workspace workspace, BuildJob job, A arguments, List<Integer> partitions) {}
}
