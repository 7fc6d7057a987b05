package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shuffle.RowSegments;

/** Encodes a source's reply to a pull of training samples, in the layout of {@link RowExchange}. */
final class SampleReplies {
    private SampleReplies() {}

    /** Returns the sampled rows of {@code treeNodeIds} from the first {@code partitions}, up to the one that exceeds the transfer size. */
    static ByteBuffer createReply(
            NodeContext node,
            Workspace workspace,
            BuildJob job,
            int levelCount,
            List<Integer> partitions,
            int[] treeNodeIds) {
        // A sample that is not cached takes long to compute, so no reply permit is held meanwhile.
        List<NodeRows> blocks = new ArrayList<>();
        int partitionCount = 0;
        for (long size = 0;
                partitionCount < partitions.size() && size < node.settings().transferBytes();
                partitionCount++) {
            Map<Integer, RowBlock> sample = workspace
                    .getPartitions()
                    .getState(partitions.get(partitionCount))
                    .getSample(job, levelCount);
            for (int treeNodeId : treeNodeIds) {
                RowBlock rows = sample.get(treeNodeId);
                if (rows != null) {
                    blocks.add(new NodeRows(treeNodeId, rows));
                    size += rows.getSerializedSize();
                }
            }
        }
        int coveredCount = partitionCount;
        return node.rpc()
                .produceBulkReply(() -> encodeReply(workspace.getInput().dimension(), coveredCount, blocks));
    }

    private static ByteBuffer encodeReply(int dimension, int partitionCount, List<NodeRows> blocks) {
        RowSegments.Encoder encoder = new RowSegments.Encoder(dimension);
        for (NodeRows block : blocks) {
            for (int row = 0; row < block.rows().getRowCount(); row++) {
                encoder.addRow(block.rows(), row, block.treeNodeId());
            }
        }
        ByteBuffer segment = encoder.finishSegment();
        return Codec.allocateBulk(Integer.BYTES + segment.remaining())
                .putInt(partitionCount)
                .put(segment);
    }

    private record NodeRows(int treeNodeId, RowBlock rows) {}
}
