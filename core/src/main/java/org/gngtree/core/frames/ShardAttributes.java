package org.gngtree.core.frames;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.FilterTable;
import org.gngtree.core.attributes.PayloadEncoder;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ColumnFrames;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.ShardColumn;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/** The labels and attributes in the frames of a shard, by row index. It loads each column at most once. Not thread-safe. */
public final class ShardAttributes implements FilterTable {
    private final ShardIndex shard;
    private final ColumnLoader loader;
    private final Map<String, ShardColumn> columns = new HashMap<>();

    /** The format of {@code shard} must have columns. */
    public ShardAttributes(ShardIndex shard, ColumnLoader loader) {
        if (!shard.getFormat().hasColumns()) {
            throw new IllegalArgumentException("an index of format " + shard.getFormat() + " has no attributes");
        }
        this.shard = shard;
        this.loader = loader;
    }

    /** Loads {@code selectors} now, so that later calls for them do not block. Returns this instance. */
    public ShardAttributes loadColumns(List<ColumnSelector> selectors) throws IOException {
        for (ColumnSelector selector : selectors) {
            loadColumn(selector.key());
        }
        return this;
    }

    @Override
    public int countRows() {
        return shard.getRowCount();
    }

    @Override
    public BitSet selectRows(Condition condition) throws IOException {
        long[] words = new long[Math.ceilDiv(countRows(), Long.SIZE)];
        BitSet nullRows = new BitSet();
        for (int index = 0; index < shard.getSubtrees().size(); index++) {
            IndexSubtree subtree = shard.getSubtrees().get(index);
            int firstRow = subtree.getRoot().firstRow();
            SubtreeColumn column = openColumn(condition.getColumn().key(), index);
            if (column != null) {
                column.selectRows(condition, words, firstRow);
            } else if (condition.acceptsNull()) {
                nullRows.set(firstRow, firstRow + subtree.getRoot().rowCount());
            }
        }
        BitSet rows = BitSet.valueOf(words);
        rows.or(nullRows);
        return rows;
    }

    /** Returns the values of the row indexes {@code rows}, which may be in any order. */
    public AttributeColumn readValues(ColumnSelector selector, int[] rows) throws IOException {
        @Nullable SubtreeColumn[] opened = new SubtreeColumn[shard.getSubtrees().size()];
        ColumnBuilder values = new ColumnBuilder(selector.type());
        for (int row : rows) {
            int index = findSubtreeIndex(row);
            SubtreeColumn column = opened[index] == null ? openColumn(selector.key(), index) : opened[index];
            opened[index] = column;
            if (column == null) {
                values.addNull();
            } else {
                column.readValue(row - shard.getSubtrees().get(index).getRoot().firstRow(), values);
            }
        }
        return values.buildColumn();
    }

    /**
     * Gives the rows of a subtree their payloads again. {@code block} has these rows in index order from {@code firstRow} on.
     *
     * @param selectors the dataset's columns, which must include those of the subtree
     */
    public void attachPayloads(int subtreeIndex, List<ColumnSelector> selectors, RowBlock block, int firstRow)
            throws IOException {
        visitSegments(
                subtreeIndex,
                (segmentRow, rowCount, values) ->
                        new PayloadEncoder(selectors, values, rowCount).attachPayloads(block, firstRow + segmentRow));
    }

    /** Returns the {@link AttributeChecksum} of the values that the frames of a subtree hold. */
    public long computeChecksum(int subtreeIndex) throws IOException {
        int firstRow = shard.getSubtrees().get(subtreeIndex).getRoot().firstRow();
        long[] sum = {0};
        visitSegments(subtreeIndex, (segmentRow, rowCount, values) -> {
            sum[0] += AttributeChecksum.sumColumns(values, shard.getIds(firstRow + segmentRow, rowCount));
        });
        return sum[0];
    }

    private void visitSegments(int subtreeIndex, SegmentVisitor visitor) throws IOException {
        Map<String, SubtreeColumn> stored = new HashMap<>();
        for (String name : shard.listColumnNames()) {
            SubtreeColumn column = openColumn(name, subtreeIndex);
            if (column != null) {
                stored.put(name, column);
            }
        }
        int[] segmentEnds = shard.getSubtrees().get(subtreeIndex).getSegmentEnds();
        for (int segment = 0; segment < segmentEnds.length && !stored.isEmpty(); segment++) {
            Map<String, AttributeColumn> values = new HashMap<>();
            for (Map.Entry<String, SubtreeColumn> column : stored.entrySet()) {
                values.put(column.getKey(), column.getValue().decodeSegment(segment));
            }
            int segmentRow = segment == 0 ? 0 : segmentEnds[segment - 1];
            visitor.visitSegment(segmentRow, segmentEnds[segment] - segmentRow, values);
        }
    }

    private int findSubtreeIndex(int row) {
        int low = 0;
        for (int high = shard.getSubtrees().size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (shard.getSubtrees().get(middle).getRoot().firstRow() <= row) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private @Nullable SubtreeColumn openColumn(String name, int subtreeIndex) throws IOException {
        ColumnFrames frames = loadColumn(name).findFrames(subtreeIndex);
        return frames == null
                ? null
                : new SubtreeColumn(
                        frames, shard.getSubtrees().get(subtreeIndex).getSegmentEnds());
    }

    private ShardColumn loadColumn(String name) throws IOException {
        ShardColumn column = columns.get(name);
        if (column == null) {
            column = loader.loadColumn(name);
            columns.put(name, column);
        }
        return column;
    }

    /** Supplies the frames of a column, as {@link ShardIndex#readColumn} does. */
    @FunctionalInterface
    public interface ColumnLoader {
        ShardColumn loadColumn(String name) throws IOException;
    }

    @FunctionalInterface
    private interface SegmentVisitor {
        /** {@code firstRow} counts from the subtree's first row. */
        void visitSegment(int firstRow, int rowCount, Map<String, AttributeColumn> values);
    }
}
