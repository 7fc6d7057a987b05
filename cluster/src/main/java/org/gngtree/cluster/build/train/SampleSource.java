package org.gngtree.cluster.build.train;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.core.io.RowPacker;
import org.jspecify.annotations.Nullable;

/** Serves the samples of this worker's chunk slices. A reply has one {@link SamplePiece} for each of the first slices of its request. */
final class SampleSource {
    static final RpcMethod<Request, ByteBuffer> PULL =
            RpcMethod.defineBulk("build.sample", RpcMethod.Purpose.TRAINING, Request.class);

    /** The pieces, and the message. */
    private static final int COPY_COUNT = 2;

    private final SourceFiles files;
    private final RetainedSamples retained;
    private final NodeContext node;

    private SampleSource(SourceFiles files, RetainedSamples retained) {
        this.retained = retained;
        this.files = files;
        this.node = files.node();
    }

    static void registerHandler(SourceFiles files, RetainedSamples retained, Workspaces workspaces) {
        workspaces.registerHandler(PULL, new SampleSource(files, retained)::createReply);
    }

    private ByteBuffer createReply(Workspace workspace, Request request) {
        SampleStore.WaveSamples samples = workspace
                .getStageState(
                        SampleStore.class,
                        () -> new SampleStore(files, retained, request.getOwnerId(), workspace.getInput()))
                .openWave(request.tasks.loadWave(workspace));
        samples.preloadSamples(request.sliceIndexes);
        // The first sample may still be loading for another request, and no memory is reserved meanwhile.
        SliceSample firstSample = samples.getSample(request.sliceIndexes.getFirst());
        int spareRowCount = workspace.getInput().countTransferRows(node);
        try (var _ = node.memory()
                .reserveBytes(
                        MemoryPool.SORTS,
                        COPY_COUNT
                                * BuildSizing.estimateEncodedBytes(
                                        spareRowCount, workspace.getInput().dimension()))) {
            RowPacker packer = Boolean.TRUE.equals(request.packsRows) ? new RowPacker() : null;
            List<byte[]> pieces = new ArrayList<>();
            for (int index = 0; index < request.minIds.length && spareRowCount > 0; index++) {
                SliceSample sample = index == 0 ? firstSample : samples.getSample(request.sliceIndexes.get(index));
                SamplePiece piece = sample.takePiece(
                        request.tasks.firstTask(), request.tasks.endTask(), request.minIds[index], spareRowCount);
                pieces.add(piece.toBytes(packer));
                spareRowCount -= piece.rows().getRowCount();
            }
            return node.rpc().produceBulkReply(() -> {
                ByteBuffer reply = Codec.allocateBulk(
                        pieces.stream().mapToInt(piece -> piece.length).sum());
                pieces.forEach(reply::put);
                FirstTrainer.getName(workspace).complete(request.job().sender());
                return reply;
            });
        }
    }

    /**
     * Asks for the rows of {@code tasks} in each slice, from the id with the same index in {@code minIds} on.
     *
     * @param packsRows selects the layout of {@link SamplePiece#toBytes}; null below feature level 2
     */
    record Request(
            TaskRange tasks,
            List<Integer> sliceIndexes,
            long[] minIds,
            @Nullable Boolean packsRows) implements BuildJob.Request {
        @Override
        public BuildJob job() {
            return tasks.job();
        }
    }
}
