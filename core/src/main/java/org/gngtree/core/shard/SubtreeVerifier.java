package org.gngtree.core.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.gngtree.core.tree.UpperTree;

/**
 * Checks one stored subtree from its rows. Every row must lie in the box and id range of its leaf and of every ancestor, and
 * in the subtree's region as the file and the manifest have it. Every splitter from the root of the upper tree down must
 * assign it to that leaf. Counts and the hash must equal their recomputed values.
 */
final class SubtreeVerifier {
    private final UpperTree upperTree;
    private final IndexSubtree subtree;
    private final RowBlock rows;
    private final Consumer<String> reporter;
    private final RowBlock leafRows;

    /** The indexes of {@link #rows} with ascending ids in each leaf that has been checked. */
    private final int[] rowOrder;

    private final Deque<Assignment> assignments = new ArrayDeque<>();
    private final Deque<Bounds> enclosingBounds = new ArrayDeque<>();

    /** @param rows the rows of the subtree in index order */
    SubtreeVerifier(UpperTree upperTree, IndexSubtree subtree, RowBlock rows, Consumer<String> reporter) {
        this.upperTree = upperTree;
        this.subtree = subtree;
        this.rows = rows;
        this.reporter = reporter;
        this.rowOrder = new int[rows.getRowCount()];
        this.leafRows = new RowBlock(upperTree.getDimension(), 0);
    }

    /** Reports all problems, and returns the subtree with recomputed boxes and hashes. */
    Subtree verifySubtree(int treeNodeId, SubtreeSummary expected) throws CorruptDataException {
        for (int child = treeNodeId; child != UpperTree.ROOT_NODE_ID; child = upperTree.getParentNodeId(child)) {
            int parent = upperTree.getParentNodeId(child);
            Splitter splitter = Objects.requireNonNull(upperTree.getSplitter(parent));
            assignments.add(new Assignment(
                    "upper node " + parent, splitter, Arrays.binarySearch(upperTree.getChildNodeIds(parent), child)));
        }
        NodeSpec spec = upperTree.getSpec(treeNodeId);
        enclosingBounds.add(new Bounds("the manifest", expected.region().box(), spec.minId(), spec.maxId()));
        TreeNode root = verifyNode(subtree.getRoot(), "root");
        checkBall("the manifest", expected.region());
        checkBall("node root", subtree.getRegion());
        if (!Arrays.equals(root.hash(), expected.hash())) {
            reporter.accept("the hash differs from the manifest's");
        }
        List<TreeNode> leaves = root.getLeaves();
        checkCount("the row count", root.rowCount(), expected.rowCount());
        checkCount("the leaf count", leaves.size(), expected.leafCount());
        checkCount(
                "the maximum leaf size",
                leaves.stream().mapToInt(TreeNode::rowCount).max().orElseThrow(),
                expected.maxLeafSize());
        return new Subtree(root, rows, rowOrder);
    }

    private TreeNode verifyNode(IndexNode node, String path) throws CorruptDataException {
        enclosingBounds.addLast(new Bounds("node " + path, node.box(), node.minId(), node.maxId()));
        TreeNode recomputed = node.isLeaf() ? verifyLeaf(node, path) : verifyInnerNode(node, path);
        enclosingBounds.removeLast();
        return recomputed;
    }

    private TreeNode verifyInnerNode(IndexNode node, String path) throws CorruptDataException {
        int childRowCount =
                node.children().stream().mapToInt(IndexNode::rowCount).sum();
        if (childRowCount != node.rowCount()) {
            throw new CorruptDataException(
                    "node %s has %d rows, but its children have %d".formatted(path, node.rowCount(), childRowCount));
        }
        Splitter splitter = Objects.requireNonNull(node.splitter());
        List<TreeNode> children = new ArrayList<>();
        for (IndexNode child : node.children()) {
            int minChildIndex = children.isEmpty() ? 0 : children.getLast().childIndex() + 1;
            if (child.childIndex() < minChildIndex || child.childIndex() >= splitter.getChildCount()) {
                throw new CorruptDataException("node %s has child %d, expected %d to %d"
                        .formatted(path, child.childIndex(), minChildIndex, splitter.getChildCount() - 1));
            }
            assignments.addLast(new Assignment("node " + path, splitter, child.childIndex()));
            children.add(verifyNode(child, path + "/" + child.childIndex()));
            assignments.removeLast();
        }
        return TreeNode.createInnerNode(node.childIndex(), splitter, children);
    }

    private TreeNode verifyLeaf(IndexNode leaf, String path) {
        int rowCount = leaf.rowCount();
        if (rowCount > upperTree.getParameters().leafSize()) {
            reporter.accept("leaf %s has %d rows, above the leaf size %d"
                    .formatted(path, rowCount, upperTree.getParameters().leafSize()));
        }
        int firstRow = leaf.firstRow() - subtree.getRoot().firstRow();
        leafRows.clear();
        int[] sortedRows = IntStream.range(firstRow, firstRow + rowCount)
                .boxed()
                .sorted(Comparator.comparingLong(rows::getId))
                .mapToInt(Integer::intValue)
                .toArray();
        System.arraycopy(sortedRows, 0, rowOrder, firstRow, rowCount);
        leafRows.addRows(rows, sortedRows, 0, rowCount);
        long[] ids = leafRows.getIds();
        if (IntStream.range(1, rowCount).anyMatch(row -> ids[row] <= ids[row - 1])) {
            reporter.accept("leaf " + path + " has a repeated id");
        }
        TreeNode recomputed = TreeNode.createLeaf(leaf.childIndex(), rows, firstRow, rowCount);
        enclosingBounds.forEach(bounds -> checkBounds(bounds, recomputed.box(), path));
        assignments.forEach(assignment -> checkAssignment(assignment, path));
        return recomputed;
    }

    private void checkBall(String owner, Region region) {
        if (!(region.extendBall(rows).radius() <= region.radius())) {
            reporter.accept("a row is outside the ball of " + owner);
        }
    }

    private void checkBounds(Bounds bounds, Hyperbox rowBox, String path) {
        boolean inBox = IntStream.range(0, leafRows.getDimension())
                .allMatch(axis -> bounds.box.lower()[axis] <= rowBox.lower()[axis]
                        && rowBox.upper()[axis] <= bounds.box.upper()[axis]);
        if (!inBox) {
            reporter.accept("leaf %s has a row outside the box of %s".formatted(path, bounds.owner));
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

    private void checkCount(String name, int actual, int expected) {
        if (actual != expected) {
            reporter.accept("%s is %d, expected %d".formatted(name, actual, expected));
        }
    }

    /** One step of the path to the current leaf. */
    private record Assignment(String owner, Splitter splitter, int childIndex) {}

    private record Bounds(String owner, Hyperbox box, long minId, long maxId) {}
}
