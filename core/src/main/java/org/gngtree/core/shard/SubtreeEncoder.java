package org.gngtree.core.shard;

import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.Region;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Derives what search needs from a {@link Subtree}: balls, id ranges, repeated rows and codes. */
final class SubtreeEncoder {
    private final RowBlock rows;
    private final byte[] codes;
    private final ShardNode root;
    private long rowChecksum;

    SubtreeEncoder(Subtree subtree) {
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

    long getRowChecksum() {
        return rowChecksum;
    }

    private ShardNode encodeNode(TreeNode node) {
        return node.isLeaf() ? encodeLeaf(node) : encodeInnerNode(node);
    }

    /** Makes all passes over a leaf's rows together, while they are in the cache. */
    private ShardNode encodeLeaf(TreeNode leaf) {
        int firstRow = leaf.firstRow();
        int rowCount = leaf.rowCount();
        int bytesPerRow = LeafCodes.getBytesPerRow(rows.getDimension());
        Region region = Region.encloseRows(rows, firstRow, rowCount, leaf.box());
        LeafCodes.encodeRows(rows, firstRow, rowCount, leaf.box(), codes, firstRow * bytesPerRow);
        rowChecksum += RowChecksum.sumRows(rows, firstRow, rowCount);
        return new ShardNode(
                leaf.childIndex(),
                firstRow,
                rowCount,
                rows.getIds()[firstRow],
                rows.getIds()[firstRow + rowCount - 1],
                region,
                Checksums.computeCrc(codes, firstRow * bytesPerRow, rowCount * bytesPerRow),
                RepeatedRow.find(rows, firstRow, rowCount),
                List.of());
    }

    private ShardNode encodeInnerNode(TreeNode node) {
        List<ShardNode> children =
                node.children().stream().map(this::encodeNode).toList();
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
