package org.gngtree.core.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.Region;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Derives what search needs from a {@link Subtree}: balls, id ranges, repeated rows and codes. Writes each leaf's rows on the way. */
final class SubtreeEncoder {
    private final RowBlock rows;
    private final RowEncoder rowEncoder;
    private final byte[] recordSizes;
    private final byte[] codes;
    private final ShardNode root;
    private int leafCount;
    private long rowChecksum;

    SubtreeEncoder(Subtree subtree, RowEncoder rowEncoder) throws IOException {
        this.rowEncoder = rowEncoder;
        recordSizes = new byte[subtree.root().getLeaves().size() * Integer.BYTES];
        rows = subtree.rows();
        codes = new byte[rows.getRowCount() * LeafCodes.getBytesPerRow(rows.getDimension())];
        root = encodeNode(subtree.root());
    }

    ShardNode getRoot() {
        return root;
    }

    /** Returns the codes of all leaves in row order. */
    byte[] getCodes() {
        return codes;
    }

    /** Returns the int32 record size of each leaf. */
    byte[] getRecordSizes() {
        return recordSizes;
    }

    long getRowChecksum() {
        return rowChecksum;
    }

    private ShardNode encodeNode(TreeNode node) throws IOException {
        return node.isLeaf() ? encodeLeaf(node) : encodeInnerNode(node);
    }

    /** Makes all passes over a leaf's rows together, while they are in the cache. */
    private ShardNode encodeLeaf(TreeNode leaf) throws IOException {
        int firstRow = leaf.firstRow();
        int rowCount = leaf.rowCount();
        int bytesPerRow = LeafCodes.getBytesPerRow(rows.getDimension());
        Region region = Region.encloseRows(rows, firstRow, rowCount, leaf.box());
        LeafCodes.encodeRows(rows, firstRow, rowCount, leaf.box(), codes, firstRow * bytesPerRow);
        rowChecksum += RowChecksum.sumRows(rows, firstRow, rowCount);
        ShardNode node = new ShardNode(
                leaf.childIndex(),
                firstRow,
                rowCount,
                rows.getIds()[firstRow],
                rows.getIds()[firstRow + rowCount - 1],
                region,
                Checksums.computeCrc(codes, firstRow * bytesPerRow, rowCount * bytesPerRow),
                RepeatedRow.find(rows, firstRow, rowCount),
                List.of());
        int recordSize = rowEncoder.writeRows(rows, node, codes, firstRow * bytesPerRow);
        Buffers.wrap(recordSizes).putInt(leafCount++ * Integer.BYTES, recordSize);
        return node;
    }

    private ShardNode encodeInnerNode(TreeNode node) throws IOException {
        List<ShardNode> children = new ArrayList<>();
        for (TreeNode child : node.children()) {
            children.add(encodeNode(child));
        }
        double[] sums = new double[rows.getDimension()];
        long minId = Long.MAX_VALUE;
        long maxId = Long.MIN_VALUE;
        for (ShardNode child : children) {
            Arrays.setAll(sums, axis -> sums[axis] + (double) child.region().centre()[axis] * child.rowCount());
            minId = Math.min(minId, child.minId());
            maxId = Math.max(maxId, child.maxId());
        }
        Region region = extendBall(Region.createPoint(node.box(), sums, node.rowCount()), children);
        return new ShardNode(
                node.childIndex(), node.firstRow(), node.rowCount(), minId, maxId, region, 0, null, children);
    }

    /** Extends the ball to the farthest row of {@code nodes}, skipping nodes whose own ball is already inside. */
    private Region extendBall(Region initial, List<ShardNode> nodes) {
        Region region = initial;
        for (ShardNode node : nodes) {
            if (node.region().computeEnclosingRadius(region.centre()) > region.radius()) {
                region = node.isLeaf()
                        ? region.extendBall(rows, node.firstRow(), node.rowCount())
                        : extendBall(region, node.children());
            }
        }
        return region;
    }
}
