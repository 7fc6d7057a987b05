package org.gngtree.core.shard;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Writes one subtree of an index file. */
final class IndexSubtreeWriter {
    private static final int CENTRE_SAMPLE_ROW_COUNT = 512;

    private final Subtree subtree;
    private final long[] ids;
    private long rowChecksum;

    IndexSubtreeWriter(Subtree subtree) {
        this.subtree = subtree;
        ids = new long[subtree.root().rowCount()];
        Arrays.setAll(ids, row -> subtree.rows().getIds()[subtree.rowOrder()[row]]);
    }

    /** Writes frames with the {@link IndexNode}s, the {@link IdColumn}, and the float32 centre and float64 radius of the ball. */
    SubtreeSummary writeFrames(SectionWriter writer) throws IOException {
        IndexNode root = convertNode(subtree.root());
        writer.writeFrame(root.toBytes());
        writer.writeFrame(IdColumn.encodeIds(root, ids).getBytes());
        RowBlock rows = new RowBlock(subtree.rows().getDimension(), 0);
        Region region = createRegion();
        List<TreeNode> leaves = subtree.root().getLeaves();
        for (TreeNode leaf : leaves) {
            region = region.extendBall(subtree.copyRows(leaf, rows));
            rowChecksum += RowChecksum.sumRows(rows);
        }
        writer.writeFrame(encodeBall(region));
        int maxLeafSize = leaves.stream().mapToInt(TreeNode::rowCount).max().orElseThrow();
        return new SubtreeSummary(subtree.root().hash(), root.rowCount(), leaves.size(), maxLeafSize, region);
    }

    /** Returns the {@link RowChecksum} of the rows that {@link #writeFrames} wrote. */
    long getRowChecksum() {
        return rowChecksum;
    }

    private static byte[] encodeBall(Region region) {
        return Buffers.encode(region.centre().length * Float.BYTES + Double.BYTES, buffer -> {
            Buffers.putFloats(buffer, region.centre());
            buffer.putDouble(region.radius());
        });
    }

    private IndexNode convertNode(TreeNode node) {
        List<IndexNode> children =
                node.children().stream().map(this::convertNode).toList();
        return new IndexNode(
                node.childIndex(),
                node.firstRow(),
                node.rowCount(),
                children.stream().mapToLong(IndexNode::minId).min().orElse(ids[node.firstRow()]),
                children.stream().mapToLong(IndexNode::maxId).max().orElse(ids[node.firstRow() + node.rowCount() - 1]),
                node.box(),
                node.splitter(),
                children);
    }

    /**
     * Returns the subtree's region with a ball that does not cover all rows yet. Its centre is the mean of a leaf, the mean
     * of a sample in a split by id, or else the weighted mean of the splitter's centres. Stored manifests depend on this choice.
     */
    private Region createRegion() {
        TreeNode root = subtree.root();
        Splitter splitter = root.splitter();
        if (splitter == null || splitter.isSplitById()) {
            return Region.encloseRows(
                    subtree.sampleRows(root, splitter == null ? root.rowCount() : CENTRE_SAMPLE_ROW_COUNT), root.box());
        }
        float[] centres = splitter.getCentres();
        double[] sums = new double[subtree.rows().getDimension()];
        for (TreeNode child : root.children()) {
            for (int axis = 0; axis < sums.length; axis++) {
                sums[axis] += (double) centres[child.childIndex() * sums.length + axis] * child.rowCount();
            }
        }
        return Region.createAtMean(root.box(), sums, root.rowCount());
    }
}
