package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.SelectedSample;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shuffle.RowSegments;

/** Encodes a source's reply to a pull of training samples, in the layout of {@link RowExchange}. */
final class SampleReplies {
    /** The segment, and the message. */
    private static final int COPY_COUNT = 2;

    private SampleReplies() {}

    /** Returns the sampled rows of {@code treeNodeIds} from the first {@code partitions}, up to the one that exceeds the transfer size. */
    static ByteBuffer createReply(
            NodeContext node,
            Workspace workspace,
            BuildJob job,
            int levelCount,
            List<Integer> partitions,
            int[] treeNodeIds) {
        workspace.getPartitions().preloadSamples(job, levelCount, partitions);
        int dimension = workspace.getInput().dimension();
        List<SelectedSample> samples = new ArrayList<>();
        int rowCount = 0;
        long byteCount = 0;
        while (samples.size() < partitions.size() && byteCount < node.settings().transferBytes()) {
            samples.add(workspace
                    .getPartitions()
                    .getState(partitions.get(samples.size()))
                    .getSamples()
                    .selectRows(job, levelCount, treeNodeIds));
            rowCount += samples.getLast().rowCount();
            byteCount = BuildSizing.estimateEncodedBytes(rowCount, dimension);
        }
        try (var _ = node.memory().reserveBytes(MemoryPool.SORTS, COPY_COUNT * byteCount)) {
            // A sample that is not cached takes long to read, so no reply permit is held meanwhile.
            RowSegments.Encoder encoder = new RowSegments.Encoder(dimension);
            encoder.reserveRows(rowCount);
            samples.forEach(sample -> sample.pieces().forEach(piece -> addPiece(piece, treeNodeIds, encoder)));
            return node.rpc()
                    .produceBulkReply(() -> RowExchange.joinSegments(samples.size(), List.of(encoder.finishSegment())));
        }
    }

    private static void addPiece(Map<Integer, RowBlock> piece, int[] treeNodeIds, RowSegments.Encoder encoder) {
        for (int treeNodeId : treeNodeIds) {
            RowBlock rows = piece.get(treeNodeId);
            for (int row = 0; rows != null && row < rows.getRowCount(); row++) {
                encoder.addRow(rows, row, treeNodeId);
            }
        }
    }
}
