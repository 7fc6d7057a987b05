package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of a shard in one block, with a range for each subtree, and drops those of other tree nodes. Local and cluster builds reuse
 * that block for the next shard. Not thread-safe, except that different subtrees can be built at once.
 */
public final class ShardRows {
    private final List<NodeSpec> specs;
    private final RowBlock block;
    private final RowSegments.Decoder decoder;

    /** Each tree node id in the high half, and its index in {@link #specs} in the low half; ascending. */
    private final long[] sortedKeys;

    private final int[] firstRows;

    /** The rows that each subtree has received, including those beyond its range. */
    private final int[] rowCounts;

    private LongPredicate payloadReserver = _ -> true;
    private long payloadBytes;
    private boolean hasAllPayloads = true;

    /** Null until {@link #startDroppingDuplicates}. */
    private @Nullable IdSet collectedIds;

    /** The rows of the block that {@link #addUniqueRows} has added, as long as they are exempt from {@link #collectedIds}. */
    private final BitSet uniqueRows = new BitSet();

    private boolean exemptsUniqueRows = true;

    /** {@code specs} describes each of {@code treeNodeIds}. {@code block} must be empty, and should have the capacity for {@link #countRows}. */
    public ShardRows(int[] treeNodeIds, List<NodeSpec> specs, RowBlock block) {
        this.specs = specs;
        this.block = block;
        decoder = new RowSegments.Decoder(block.getDimension());
        sortedKeys = new long[treeNodeIds.length];
        firstRows = new int[treeNodeIds.length];
        rowCounts = new int[treeNodeIds.length];
        for (int index = 0; index < treeNodeIds.length; index++) {
            sortedKeys[index] = ((long) treeNodeIds[index] << Integer.SIZE) | index;
            firstRows[index] = block.reserveRows(getCapacity(index));
        }
        Arrays.sort(sortedKeys);
    }

    /**
     * Calls {@code reserver} with the size of all payloads before they grow to it. Once it has refused, rows are only counted, and
     * {@link #hasAllPayloads} is false.
     */
    public ShardRows reservePayloadsWith(LongPredicate reserver) {
        payloadReserver = reserver;
        return this;
    }

    public boolean hasAllPayloads() {
        return hasAllPayloads;
    }

    /** Returns the size of the payloads that have arrived, including refused ones. */
    public long getPayloadBytes() {
        return payloadBytes;
    }

    public static int countRows(List<NodeSpec> specs) {
        return Math.toIntExact(specs.stream().mapToLong(NodeSpec::rowCount).sum());
    }

    /** From now on, drops each row whose id has been collected. Those of {@link #addUniqueRows} count only if {@code includesUniqueRows}. */
    public void startDroppingDuplicates(boolean includesUniqueRows) {
        if (collectedIds != null && !(includesUniqueRows && exemptsUniqueRows)) {
            return;
        }
        if (includesUniqueRows) {
            exemptsUniqueRows = false;
            uniqueRows.clear();
        }
        IdSet ids = new IdSet(block.getRowCount() - uniqueRows.cardinality());
        for (int index = 0; index < firstRows.length; index++) {
            int endRow = firstRows[index] + Math.min(rowCounts[index], getCapacity(index));
            for (int row = uniqueRows.nextClearBit(firstRows[index]);
                    row < endRow;
                    row = uniqueRows.nextClearBit(row + 1)) {
                ids.addId(block.getId(row));
            }
        }
        collectedIds = ids;
    }

    /** Adds the rows of all remaining {@link RowSegments} of {@code buffer}. */
    public void addSegments(ByteBuffer buffer) {
        while (buffer.hasRemaining()) {
            addRows(decoder.decodeBlock(buffer), decoder.getTreeNodeIds(), 0);
        }
    }

    /** Adds {@code rows}, of which row i belongs to {@code treeNodeIds[offset + i]}. */
    public void addRows(RowBlock rows, int[] treeNodeIds, int offset) {
        addRows(rows, treeNodeIds, offset, false);
    }

    /** Like {@link #addRows}, for rows that arrive only once even while others repeat. Checking an id costs several times as much as copying its row. */
    public void addUniqueRows(RowBlock rows, int[] treeNodeIds, int offset) {
        addRows(rows, treeNodeIds, offset, exemptsUniqueRows);
    }

    private void addRows(RowBlock rows, int[] treeNodeIds, int offset, boolean isExempt) {
        for (int start = 0, end = 1; start < rows.getRowCount(); start = end++) {
            while (end < rows.getRowCount() && treeNodeIds[offset + end] == treeNodeIds[offset + start]) {
                end++;
            }
            addRange(rows, start, end, treeNodeIds[offset + start], isExempt);
        }
    }

    /** Adds the rows from {@code start} below {@code end} of {@code rows} to the subtree {@code treeNodeId}. */
    public void addRange(RowBlock rows, int start, int end, int treeNodeId) {
        addRange(rows, start, end, treeNodeId, false);
    }

    private void addRange(RowBlock rows, int start, int end, int treeNodeId, boolean isExempt) {
        int position = Arrays.binarySearch(sortedKeys, (long) treeNodeId << Integer.SIZE);
        position = position >= 0 ? position : -position - 1;
        if (position == sortedKeys.length || sortedKeys[position] >>> Integer.SIZE != treeNodeId) {
            return;
        }
        int index = (int) sortedKeys[position];
        if (isExempt) {
            int firstRow = Math.min(rowCounts[index], getCapacity(index));
            uniqueRows.set(
                    firstRows[index] + firstRow,
                    firstRows[index] + Math.min(firstRow + end - start, getCapacity(index)));
        }
        if (isExempt || collectedIds == null) {
            appendRows(rows, start, end - start, index);
            return;
        }
        for (int row = start; row < end; row++) {
            if (collectedIds.addId(rows.getId(row))) {
                appendRows(rows, row, 1, index);
            }
        }
    }

    /** Builds the subtree {@code specs.get(index)} in its range of the block, and throws unless exactly its row count has arrived. */
    public Subtree buildSubtree(TreeParameters parameters, int index) {
        if (rowCounts[index] != getCapacity(index) || !hasAllPayloads) {
            throw new IllegalStateException(
                    "the shuffle delivered " + rowCounts[index] + " rows for " + specs.get(index));
        }
        return SubtreeBuilder.build(parameters, specs.get(index), block, firstRows[index]);
    }

    private void appendRows(RowBlock rows, int firstRow, int rowCount, int index) {
        int copiedCount = Math.min(rowCount, getCapacity(index) - rowCounts[index]);
        if (copiedCount > 0) {
            int targetRow = firstRows[index] + rowCounts[index];
            payloadBytes += rows.countPayloadBytes(firstRow, copiedCount);
            hasAllPayloads = hasAllPayloads && payloadReserver.test(payloadBytes);
            if (hasAllPayloads) {
                block.copyRows(rows, firstRow, targetRow, copiedCount);
            } else {
                // Duplicates are recognized by these ids.
                System.arraycopy(rows.getIds(), firstRow, block.getIds(), targetRow, copiedCount);
            }
        }
        rowCounts[index] += rowCount;
    }

    private int getCapacity(int index) {
        return Math.toIntExact(specs.get(index).rowCount());
    }
}
