package org.gngtree.core.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.BatchedTrainer;
import org.gngtree.core.gng.HashSample;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.StableTrainer;
import org.gngtree.core.gng.TreeParameters;
import org.jspecify.annotations.Nullable;

/**
 * Builds the tree below one node from all of its rows, on the calling thread. The rows are partitioned in place, so
 * the additional memory is about {@link #WORKING_BYTES_PER_ROW}.
 */
public final class SubtreeBuilder {
    public static final int WORKING_BYTES_PER_ROW = 12;

    private final TreeParameters parameters;
    private final RowBlock rows;
    private final int[] rowOrder;
    private final RowPartitioner partitioner;
    private final HashSample sample;

    private SubtreeBuilder(TreeParameters parameters, RowBlock rows, int[] rowOrder) {
        this.parameters = parameters;
        this.rows = rows;
        this.rowOrder = rowOrder;
        this.sample = new HashSample(parameters, rows.getDimension());
        this.partitioner = new RowPartitioner(rows, rowOrder);
    }

    /**
     * Builds the subtree of {@code spec}. The result does not depend on the order of {@code rows}.
     *
     * @param rows reordered in place and referenced by the result, so the caller must not modify the block afterwards
     * @throws IllegalArgumentException if the row count or the id range differs from {@code spec}, or a row repeats
     */
    public static Subtree build(TreeParameters parameters, NodeSpec spec, RowBlock rows) {
        int rowCount = rows.getRowCount();
        if (rowCount == 0 || rowCount != spec.rowCount()) {
            throw new IllegalArgumentException("a subtree needs at least one row and the " + spec.rowCount()
                    + " rows of its spec, got " + rowCount);
        }
        return build(parameters, spec, rows, 0);
    }

    /** Builds the subtree of {@code spec} from its rows at {@code firstRow}. It accesses no other row, so subtrees can share a block. */
    public static Subtree build(TreeParameters parameters, NodeSpec spec, RowBlock rows, int firstRow) {
        int rowCount = Math.toIntExact(spec.rowCount());
        Objects.checkFromIndexSize(firstRow, rowCount, rows.getRowCount());
        SubtreeBuilder builder = new SubtreeBuilder(parameters, rows, RowGroups.createRange(firstRow, rowCount));
        IdRange range = builder.findIdRange(0, rowCount);
        if (range.minId() != spec.minId() || range.maxId() != spec.maxId()) {
            throw new IllegalArgumentException("row ids span " + range.minId() + " to " + range.maxId() + ", expected "
                    + spec.minId() + " to " + spec.maxId());
        }
        return new Subtree(builder.buildNode(0, spec, 0, null, true), rows, builder.rowOrder);
    }

    /**
     * Builds a node whose rows {@code leaf} has already received, unless it is null.
     *
     * @param mayBeStable false if an ancestor had too few sampled rows for stable training
     */
    private TreeNode buildNode(
            int childIndex, NodeSpec spec, int firstRow, @Nullable LeafAccumulator leaf, boolean mayBeStable) {
        int rowCount = (int) spec.rowCount();
        int[] sampledRows = mayBeStable && !spec.splitById() && rowCount >= sample.getMinRowCount()
                ? sample.selectRows(rows.getIds(), rowOrder, firstRow, firstRow + rowCount, sample.getRankLimit())
                : new int[0];
        // The upper tree splits a stable node before it knows the row count, so the leaf size must not prevent that
        // split.
        Splitter splitter = StableTrainer.train(parameters, spec.depth(), rows, sampledRows);
        if (splitter == null && (rowCount <= parameters.leafSize() || spec.minId() == spec.maxId())) {
            LeafAccumulator completeLeaf = leaf != null ? leaf : accumulateLeaf(firstRow, firstRow + rowCount);
            IdSorter.sortById(rows.getIds(), rowOrder, firstRow, spec);
            return completeLeaf.toLeaf(childIndex, firstRow);
        }
        if (splitter == null) {
            splitter = BatchedTrainer.train(parameters, spec, rows, rowOrder, firstRow, firstRow + rowCount);
        }
        boolean childMayBeStable = spec.splitById() ? mayBeStable : sampledRows.length >= sample.getMinRowCount();
        LeafAccumulator[] leaves = createLeaves(splitter.getChildCount(), rowCount);
        int[] starts = partitioner.partition(splitter, firstRow, firstRow + rowCount, leaves);
        List<TreeNode> children = new ArrayList<>();
        for (int child = 0; child < splitter.getChildCount(); child++) {
            if (starts[child] < starts[child + 1]) {
                IdRange range = findIdRange(starts[child], starts[child + 1]);
                NodeSpec childSpec =
                        spec.createChild(child, starts[child + 1] - starts[child], range.minId(), range.maxId());
                children.add(buildNode(
                        child, childSpec, starts[child], leaves == null ? null : leaves[child], childMayBeStable));
            }
        }
        return TreeNode.createInnerNode(childIndex, splitter, children);
    }

    /** Returns an accumulator per child, or null if the average child is too large to be a leaf. */
    private LeafAccumulator @Nullable [] createLeaves(int childCount, int rowCount) {
        if (rowCount > (long) childCount * parameters.leafSize()) {
            return null;
        }
        LeafAccumulator[] leaves = new LeafAccumulator[childCount];
        for (int child = 0; child < childCount; child++) {
            leaves[child] = new LeafAccumulator(rows.getDimension());
        }
        return leaves;
    }

    private LeafAccumulator accumulateLeaf(int start, int end) {
        LeafAccumulator leaf = new LeafAccumulator(rows.getDimension());
        for (int position = start; position < end; ) {
            int runLength = RowBlock.measureRun(rowOrder, position, end);
            leaf.addRows(rows, rowOrder[position], runLength);
            position += runLength;
        }
        return leaf;
    }

    private IdRange findIdRange(int startRow, int endRow) {
        long[] ids = rows.getIds();
        long minId = Long.MAX_VALUE;
        long maxId = Long.MIN_VALUE;
        for (int row = startRow; row < endRow; row++) {
            minId = Math.min(minId, ids[rowOrder[row]]);
            maxId = Math.max(maxId, ids[rowOrder[row]]);
        }
        return new IdRange(minId, maxId);
    }

    private record IdRange(long minId, long maxId) {}
}
