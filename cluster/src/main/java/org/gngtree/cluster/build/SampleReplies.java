package org.gngtree.cluster.build;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.core.data.RowBlock;

/** Encodes a source's reply to a pull of training samples, in the layout of {@link RowExchange}. */
final class SampleReplies {
    private SampleReplies() {}

    /** Returns the sampled rows of {@code labels} from the first {@code partitions}, up to the one that exceeds the transfer size. */
    static ByteBuffer createReply(
            NodeContext node,
            Workspace workspace,
            BuildJob job,
            int levelCount,
            List<Integer> partitions,
            int[] labels) {
        // A sample that is not cached takes long to compute, so no reply permit is held meanwhile.
        List<LabelledRows> blocks = new ArrayList<>();
        int partitionCount = 0;
        for (long size = 0;
                partitionCount < partitions.size() && size < node.settings().transferBytes();
                partitionCount++) {
            Map<Integer, RowBlock> sample =
                    workspace.getPartitionState(partitions.get(partitionCount)).getSample(job, levelCount);
            for (int label : labels) {
                RowBlock rows = sample.get(label);
                if (rows != null) {
                    blocks.add(new LabelledRows(label, rows));
                    size += rows.getSerializedSize();
                }
            }
        }
        int coveredCount = partitionCount;
        return node.rpc().produceBulkReply(() -> encodeReply(workspace.getDimension(), coveredCount, blocks));
    }

    private static ByteBuffer encodeReply(int dimension, int partitionCount, List<LabelledRows> blocks) {
        RowSegments.Encoder encoder = new RowSegments.Encoder(dimension);
        for (LabelledRows block : blocks) {
            for (int row = 0; row < block.rows().getRowCount(); row++) {
                encoder.addRow(block.rows(), row, block.label());
            }
        }
        ByteBuffer segment = encoder.finishSegment();
        return Codec.allocateBulk(Integer.BYTES + segment.remaining())
                .putInt(partitionCount)
                .put(segment);
    }

    private record LabelledRows(int label, RowBlock rows) {}
}
