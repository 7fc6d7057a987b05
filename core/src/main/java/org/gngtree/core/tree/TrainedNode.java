package org.gngtree.core.tree;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.Splitter;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link TrainingTask}: a tree node and the descendants that were trained with it.
 *
 * @param splitter null for an unsplit node
 * @param children one per child index of {@code splitter}
 * @param needsLargerSample whether the task had too few of this unsplit node's sampled rows to train it or to leave it unsplit
 */
public record TrainedNode(
        @Nullable Splitter splitter, List<TrainedNode> children, RowCountEstimate size, boolean needsLargerSample) {
    private static final int KIND_UNSPLIT = 0;
    private static final int KIND_UNDECIDED = 1;
    private static final int KIND_SPLIT = 2;

    static TrainedNode createUnsplit(RowCountEstimate size, boolean needsLargerSample) {
        return new TrainedNode(null, List.of(), size, needsLargerSample);
    }

    /** {@code sampleCounts} has the sampled rows of each child, or zeros if the children are assumed to be of equal size. */
    static TrainedNode createBatched(Splitter splitter, NodeSpec spec, int[] sampleCounts) {
        int totalCount = Arrays.stream(sampleCounts).sum() + sampleCounts.length;
        double rowsPerSampledRow = (double) spec.rowCount() / totalCount;
        List<TrainedNode> children = Arrays.stream(sampleCounts)
                .mapToObj(count -> createUnsplit(new RowCountEstimate(count + 1, rowsPerSampledRow), false))
                .toList();
        return new TrainedNode(splitter, children, new RowCountEstimate(totalCount, rowsPerSampledRow), false);
    }

    /** Encodes int32 sampled rows, float64 rows per sampled row and uint8 kind; for a split node then its splitter and each child. */
    public byte[] toBytes() {
        return Buffers.encode(getSerializedSize(), this::writeTo);
    }

    public static TrainedNode fromBytes(byte[] bytes) {
        return readFrom(Buffers.wrap(bytes));
    }

    private int getSerializedSize() {
        int childrenSize =
                children.stream().mapToInt(TrainedNode::getSerializedSize).sum();
        return Integer.BYTES + Double.BYTES + 1 + (splitter == null ? 0 : splitter.getSerializedSize()) + childrenSize;
    }

    private void writeTo(ByteBuffer buffer) {
        buffer.putInt(size.sampledRowCount()).putDouble(size.rowsPerSampledRow());
        if (splitter == null) {
            buffer.put((byte) (needsLargerSample ? KIND_UNDECIDED : KIND_UNSPLIT));
            return;
        }
        splitter.writeTo(buffer.put((byte) KIND_SPLIT));
        children.forEach(child -> child.writeTo(buffer));
    }

    private static TrainedNode readFrom(ByteBuffer buffer) {
        RowCountEstimate size = new RowCountEstimate(buffer.getInt(), buffer.getDouble());
        int kind = buffer.get();
        if (kind != KIND_SPLIT) {
            return createUnsplit(size, kind == KIND_UNDECIDED);
        }
        Splitter splitter = Splitter.readFrom(buffer);
        List<TrainedNode> children = new ArrayList<>();
        while (children.size() < splitter.getChildCount()) {
            children.add(readFrom(buffer));
        }
        return new TrainedNode(splitter, children, size, false);
    }
}
