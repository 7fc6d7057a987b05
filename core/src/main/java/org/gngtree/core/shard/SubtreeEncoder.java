package org.gngtree.core.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.ProjectedCodeEncoder;
import org.gngtree.core.filter.Projection;
import org.gngtree.core.filter.ProjectionTrainer;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.jspecify.annotations.Nullable;

/**
 * Derives what search needs from a {@link Subtree}: balls, id ranges, repeated rows and codes. Writes each leaf's rows on the
 * way. A row is read from memory once: all passes run on a copy of its leaf, which stays in the cache.
 */
final class SubtreeEncoder {
    private static final int SAMPLE_ROW_COUNT = 512;

    private final Subtree subtree;
    private final RowEncoder rowEncoder;
    private final RowBlock leafRows;
    private final byte[] recordSizes;
    private final byte[] codes;

    /** The regions of the current leaf's ancestors, whose balls cover the rows so far. */
    private final List<Region> ancestorRegions = new ArrayList<>();

    private final @Nullable ProjectedCodeEncoder projectedEncoder;
    private final ShardNode root;
    private int leafIndex;
    private long rowChecksum;

    SubtreeEncoder(Subtree subtree, RowEncoder rowEncoder) throws IOException {
        this.subtree = subtree;
        this.rowEncoder = rowEncoder;
        TreeNode rootNode = subtree.root();
        int leafCount = rootNode.getLeaves().size();
        leafRows = new RowBlock(subtree.rows().getDimension(), 0);
        recordSizes = new byte[leafCount * Integer.BYTES];
        codes = new byte[rootNode.rowCount() * LeafCodes.getBytesPerRow(leafRows.getDimension())];
        RowBlock sample = subtree.sampleRows(rootNode, SAMPLE_ROW_COUNT);
        Projection projection =
                ProjectionTrainer.trainProjection(sample, createRegion(rootNode).extendBall(sample));
        projectedEncoder =
                projection == null ? null : new ProjectedCodeEncoder(projection, rootNode.rowCount(), leafCount);
        root = encodeNode(rootNode);
    }

    ShardNode getRoot() {
        return root;
    }

    /** Returns the codes of all leaves in row order. */
    byte[] getCodes() {
        return codes;
    }

    /** Returns no bytes if there is no projection, or if a row outside the sample made the region too large for one. */
    byte[] getProjectedCodes() {
        return projectedEncoder != null && Projection.supportsRegion(root.region())
                ? projectedEncoder.toBytes()
                : new byte[0];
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

    /**
     * Loads a leaf into {@link #leafRows} and returns its region. An inner node's ball does not cover its rows yet. Its centre
     * needs no pass over them: it is the weighted mean of the splitter's centres, or the mean of a sample in a split by id.
     */
    private Region createRegion(TreeNode node) {
        if (node.isLeaf()) {
            return Region.encloseRows(subtree.copyRows(node, leafRows), node.box());
        }
        Splitter splitter = Objects.requireNonNull(node.splitter());
        if (splitter.isSplitById()) {
            return Region.encloseRows(subtree.sampleRows(node, SAMPLE_ROW_COUNT), node.box());
        }
        float[] centres = splitter.getCentres();
        double[] sums = new double[leafRows.getDimension()];
        for (TreeNode child : node.children()) {
            for (int axis = 0; axis < sums.length; axis++) {
                sums[axis] += (double) centres[child.childIndex() * sums.length + axis] * child.rowCount();
            }
        }
        return Region.createAtMean(node.box(), sums, node.rowCount());
    }

    private ShardNode encodeLeaf(TreeNode leaf) throws IOException {
        Region region = createRegion(leaf);
        extendAncestorBalls(region);
        int rowCount = leaf.rowCount();
        int bytesPerRow = LeafCodes.getBytesPerRow(leafRows.getDimension());
        int codeOffset = leaf.firstRow() * bytesPerRow;
        LeafCodes.encodeRows(leafRows, leaf.box(), codes, codeOffset, rowEncoder.startLeaf(leafRows, leaf.box()));
        rowChecksum += RowChecksum.sumRows(leafRows);
        ShardNode node = new ShardNode(
                leaf.childIndex(),
                leaf.firstRow(),
                rowCount,
                leafRows.getIds()[0],
                leafRows.getIds()[rowCount - 1],
                region,
                Checksums.computeCrc(codes, codeOffset, rowCount * bytesPerRow),
                RepeatedRow.find(leafRows),
                List.of());
        Buffers.wrap(recordSizes).putInt(leafIndex++ * Integer.BYTES, rowEncoder.writeRows(leafRows, node));
        if (projectedEncoder != null) {
            projectedEncoder.addLeaf(leafRows);
        }
        return node;
    }

    /** Skips the ancestors whose ball already contains the leaf's. */
    private void extendAncestorBalls(Region leafRegion) {
        for (int depth = 0; depth < ancestorRegions.size(); depth++) {
            Region region = ancestorRegions.get(depth);
            if (leafRegion.computeEnclosingRadius(region.centre()) > region.radius()) {
                ancestorRegions.set(depth, region.extendBall(leafRows));
            }
        }
    }

    private ShardNode encodeInnerNode(TreeNode node) throws IOException {
        ancestorRegions.add(createRegion(node));
        List<ShardNode> children = new ArrayList<>();
        long minId = Long.MAX_VALUE;
        long maxId = Long.MIN_VALUE;
        for (TreeNode child : node.children()) {
            children.add(encodeNode(child));
            minId = Math.min(minId, children.getLast().minId());
            maxId = Math.max(maxId, children.getLast().maxId());
        }
        return new ShardNode(
                node.childIndex(),
                node.firstRow(),
                node.rowCount(),
                minId,
                maxId,
                ancestorRegions.removeLast(),
                0,
                null,
                children);
    }
}
