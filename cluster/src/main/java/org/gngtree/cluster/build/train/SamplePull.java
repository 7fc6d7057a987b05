package org.gngtree.cluster.build.train;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.io.RowPacker;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the samples of some tasks from all chunk slices, with one call per worker, and fails over between their replicas. It keeps the
 * next id of each slice, so each row arrives once although a call and its substitutes may race.
 */
final class SamplePull {
    private static final int MAX_CALL_COUNT = 128;

    private final NodeContext node;
    private final TaskRange tasks;
    private final int dimension;
    private final Consumer<SamplePiece> sink;
    /** Held while a reply is consumed. A monitor must not be held while the thread waits for a unit of work. */
    private final Semaphore sinkPermit = new Semaphore(1, /* fair= */ true);
    /** Guarded by this object. */
    private final long[] nextIds;

    /** Null below feature level 2. Only the holder of {@link #sinkPermit} uses it. */
    private final @Nullable RowPacker packer;

    private volatile boolean hasEnded;

    private SamplePull(NodeContext node, Workspace workspace, TaskRange tasks, Consumer<SamplePiece> sink) {
        this.node = node;
        this.tasks = tasks.forwardFrom(node.getName());
        this.dimension = workspace.getInput().dimension();
        this.sink = sink;
        this.packer = node.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2 ? new RowPacker() : null;
        this.nextIds = new long[workspace.getInput().partitions().size()];
    }

    /** Passes all pieces to {@code sink}, one at a time and in a unit of work. This node must hold the wave. */
    static void pullPieces(NodeContext node, Workspace workspace, TaskRange tasks, Consumer<SamplePiece> sink) {
        SamplePull pull = new SamplePull(node, workspace, tasks, sink);
        try {
            new Scatter<Integer, Boolean>(
                            node.scheduler(),
                            HedgePolicy.BUILD,
                            workspace.getOwners().loadReplicaOrder(tasks.job()),
                            pull::pullSlices)
                    .limitConcurrency(MAX_CALL_COUNT)
                    .monitorStragglersWith(node.catalogClient().getSpeeds())
                    .streamReplies(workspace.getInput().listPartitionIndexes(), _ -> {});
        } finally {
            pull.hasEnded = true;
        }
    }

    private boolean pullSlices(String worker, List<Integer> sliceIndexes) {
        for (SampleSource.Request request = createRequest(sliceIndexes);
                !hasEnded && !request.sliceIndexes().isEmpty();
                request = createRequest(sliceIndexes)) {
            consumeReply(request, node.peers().callNode(worker, SampleSource.PULL, request));
        }
        return true;
    }

    private synchronized SampleSource.Request createRequest(List<Integer> sliceIndexes) {
        List<Integer> missing = sliceIndexes.stream()
                .filter(index -> nextIds[index] != SamplePiece.END_ID)
                .toList();
        return new SampleSource.Request(
                tasks,
                missing,
                missing.stream().mapToLong(index -> nextIds[index]).toArray(),
                packer == null ? null : true);
    }

    /** On a virtual thread, the sink would delay the queries that share its carrier. */
    private void consumeReply(SampleSource.Request request, ByteBuffer reply) {
        Tasks.runWithPermit(
                sinkPermit,
                () -> node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                    for (int index = 0; reply.hasRemaining(); index++) {
                        consumePiece(
                                request.sliceIndexes().get(index),
                                request.minIds()[index],
                                SamplePiece.readFrom(reply, dimension, packer));
                    }
                    return true;
                }));
    }

    private void consumePiece(int sliceIndex, long minId, SamplePiece piece) {
        // Only the holder of the permit changes the ids.
        if (nextIds[sliceIndex] == minId) {
            sink.accept(piece);
            synchronized (this) {
                nextIds[sliceIndex] = piece.nextId();
            }
        }
    }
}
