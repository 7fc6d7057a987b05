package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.TreeHash;
import org.gngtree.core.tree.UpperTree;

/**
 * Checks one stored subtree from its rows. Every row must lie in the box, ball and id range of its leaf, of every ancestor
 * and of the manifest's region, and every splitter from the root of the upper tree down must assign it to that leaf. Codes,
 * repeated rows, counts and the hash must equal their recomputed values.
 */
final class SubtreeVerifier {
    private final UpperTree upperTree;
    private final StoredSubtree subtree;
    private final ByteBuffer splitters;
    private final Consumer<String> reporter;
    private final RecordReader reader = new RecordReader();
    private final RowBlock leafRows;
    private final Deque<Assignment> assignments = new ArrayDeque<>();
    private final Deque<Bounds> enclosingBounds = new ArrayDeque<>();
    private long rowChecksum;
    private int leafIndex;

    /** @param splitters the inner nodes' splitters in depth-first order */
    SubtreeVerifier(UpperTree upperTree, StoredSubtree subtree, ByteBuffer splitters, Consumer<String> reporter) {
        this.upperTree = upperTree;
        this.subtree = subtree;
        this.splitters = splitters;
        this.reporter = reporter;
        this.leafRows = new RowBlock(upperTree.getDimension(), 0);
    }

    /** Reports all problems and returns the subtree's row checksum. */
    long verifySubtree(int treeNodeId, SubtreeSummary expected) throws IOException {
        for (int child = treeNodeId; child != UpperTree.ROOT_NODE_ID; child = upperTree.getParentNodeId(child)) {
            int parent = upperTree.getParentNodeId(child);
            Splitter splitter = Objects.requireNonNull(upperTree.getSplitter(parent));
            assignments.add(new Assignment(
                    "upper node " + parent, splitter, Arrays.binarySearch(upperTree.getChildNodeIds(parent), child)));
        }
        ProjectedCodes projectedCodes = subtree.getProjectedCodes();
        if (projectedCodes != null && !projectedCodes.getProjection().isValid()) {
            reporter.accept("the projection can lengthen a vector");
        }
        NodeSpec spec = upperTree.getSpec(treeNodeId);
        enclosingBounds.add(new Bounds("the manifest", expected.region(), spec.minId(), spec.maxId()));
        SubtreeSummary actual =
                SubtreeSummary.summarizeSubtree(subtree.getRoot(), verifyNode(subtree.getRoot(), "root"));
        if (!Arrays.equals(actual.hash(), expected.hash())) {
            reporter.accept("the hash differs from the manifest's");
        }
        checkCount("the row count", actual.rowCount(), expected.rowCount());
        checkCount("the leaf count", actual.leafCount(), expected.leafCount());
        checkCount("the maximum leaf size", actual.maxLeafSize(), expected.maxLeafSize());
        return rowChecksum;
    }

    private byte[] verifyNode(ShardNode node, String path) throws IOException {
        enclosingBounds.addLast(new Bounds("node " + path, node.region(), node.minId(), node.maxId()));
        byte[] hash = node.isLeaf() ? verifyLeaf(node, path) : verifyInnerNode(node, path);
        enclosingBounds.removeLast();
        return hash;
    }

    private byte[] verifyInnerNode(ShardNode node, String path) throws IOException {
        int childRowCount =
                node.children().stream().mapToInt(ShardNode::rowCount).sum();
        if (childRowCount != node.rowCount()) {
            throw new CorruptDataException(
                    "node %s has %d rows, but its children have %d".formatted(path, node.rowCount(), childRowCount));
        }
        Splitter splitter = Splitter.readFrom(splitters);
        Map<Integer, byte[]> childHashes = new HashMap<>();
        for (ShardNode child : node.children()) {
            assignments.addLast(new Assignment("node " + path, splitter, child.childIndex()));
            if (childHashes.put(child.childIndex(), verifyNode(child, path + "/" + child.childIndex())) != null) {
                reporter.accept("node %s has child %d twice".formatted(path, child.childIndex()));
            }
            assignments.removeLast();
        }
        return TreeHash.hashInnerNode(splitter, childHashes::get);
    }

    private byte[] verifyLeaf(ShardNode leaf, String path) throws IOException {
        int rowCount = leaf.rowCount();
        if (rowCount > upperTree.getParameters().leafSize()) {
            reporter.accept("leaf %s has %d rows, above the leaf size %d"
                    .formatted(path, rowCount, upperTree.getParameters().leafSize()));
        }
        StoredSubtree.CodeSlice codes = subtree.loadCodes(leaf, null);
        readLeafRows(leaf, subtree.openRows(leaf, codes));
        long[] ids = leafRows.getIds();
        if (IntStream.range(1, rowCount).anyMatch(row -> ids[row] <= ids[row - 1])) {
            reporter.accept("the ids of leaf " + path + " do not ascend");
        }
        Hyperbox rowBox = Hyperbox.ofRows(leafRows, 0, rowCount);
        enclosingBounds.forEach(bounds -> checkBounds(bounds, rowBox, path));
        assignments.forEach(assignment -> checkAssignment(assignment, path));
        checkCodes(leaf, codes, path);
        ProjectedCodes projectedCodes = subtree.getProjectedCodes();
        if (projectedCodes != null && !projectedCodes.matchesLeaf(leafIndex++, leafRows)) {
            reporter.accept("the projected codes of leaf " + path + " differ from its rows");
        }
        if (!Objects.equals(leaf.repeatedRow(), RepeatedRow.find(leafRows))) {
            reporter.accept("the repeated row of leaf " + path + " differs from its rows");
        }
        long leafChecksum = RowChecksum.sumRows(leafRows);
        rowChecksum += leafChecksum;
        return TreeHash.hashLeaf(rowCount, leafChecksum, leaf.region().box());
    }

    private void readLeafRows(ShardNode leaf, LeafRows rows) throws IOException {
        leafRows.clear();
        float[] values = new float[leafRows.getDimension()];
        RowDecoder decoder = new RowDecoder(values.length);
        int endRow = leaf.firstRow() + leaf.rowCount();
        for (int row = leaf.firstRow(); row < endRow; ) {
            int loadEnd = row + Math.min(endRow - row, rows.getMaxLoadCount());
            rows.loadRows(reader, row, loadEnd);
            for (; row < loadEnd; row++) {
                leafRows.addRow(rows.decodeRow(reader, decoder, row, values), values, 0);
            }
        }
    }

    private void checkBounds(Bounds bounds, Hyperbox rowBox, String path) {
        Region region = bounds.region;
        boolean inBox = IntStream.range(0, leafRows.getDimension())
                .allMatch(axis -> region.box().lower()[axis] <= rowBox.lower()[axis]
                        && rowBox.upper()[axis] <= region.box().upper()[axis]);
        if (!inBox) {
            reporter.accept("leaf %s has a row outside the box of %s".formatted(path, bounds.owner));
        }
        if (!(region.extendBall(leafRows).radius() <= region.radius())) {
            reporter.accept("leaf %s has a row outside the ball of %s".formatted(path, bounds.owner));
        }
        if (leafRows.getIds()[0] < bounds.minId || leafRows.getIds()[leafRows.getRowCount() - 1] > bounds.maxId) {
            reporter.accept("leaf %s has a row outside the id range of %s".formatted(path, bounds.owner));
        }
    }

    private void checkAssignment(Assignment assignment, String path) {
        int[] childIndexes = assignment.splitter.assignRows(leafRows, 0, leafRows.getRowCount());
        for (int row = 0; row < childIndexes.length; row++) {
            if (childIndexes[row] != assignment.childIndex) {
                reporter.accept("row %d of leaf %s is in child %d of %s, but is assigned to child %d"
                        .formatted(
                                leafRows.getIds()[row],
                                path,
                                assignment.childIndex,
                                assignment.owner,
                                childIndexes[row]));
                return;
            }
        }
    }

    private void checkCodes(ShardNode leaf, StoredSubtree.CodeSlice actual, String path) {
        byte[] expected = new byte[leaf.rowCount() * LeafCodes.getBytesPerRow(leafRows.getDimension())];
        LeafCodes.encodeRows(leafRows, leaf.region().box(), expected, 0);
        if (!Arrays.equals(
                actual.codes(), actual.offset(), actual.offset() + expected.length, expected, 0, expected.length)) {
            reporter.accept("the codes of leaf " + path + " differ from its rows");
        }
    }

    private void checkCount(String name, int actual, int expected) {
        if (actual != expected) {
            reporter.accept("%s is %d, expected %d".formatted(name, actual, expected));
        }
    }

    /** One step of the path to the current leaf. */
    private record Assignment(String owner, Splitter splitter, int childIndex) {}

    private record Bounds(String owner, Region region, long minId, long maxId) {}
}
