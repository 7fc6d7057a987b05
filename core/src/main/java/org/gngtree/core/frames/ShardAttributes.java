package org.gngtree.core.frames;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.FilterTable;
import org.gngtree.core.attributes.PayloadEncoder;
import org.gngtree.core.attributes.PayloadSize;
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
     * Gives rows their payloads again, and returns their {@link AttributeChecksum}. {@code block} has the ids of the ascending row
     * indexes {@code rows}.
     *
     * @param selectors the dataset's columns, which must include those of the shard
     */
    public long attachPayloads(int[] rows, List<ColumnSelector> selectors, RowBlock block) throws IOException {
        long checksum = 0;
        for (int index = 0; index < rows.length; ) {
            int subtreeIndex = findSubtreeIndex(rows[index]);
            IndexSubtree subtree = shard.getSubtrees().get(subtreeIndex);
            Map<String, SubtreeColumn> stored = openColumns(subtreeIndex);
            int[] segmentEnds = subtree.getSegmentEnds();
            for (int segment = 0; segment < segmentEnds.length; segment++) {
                int firstRow = subtree.getRoot().firstRow() + (segment == 0 ? 0 : segmentEnds[segment - 1]);
                int endRow = subtree.getRoot().firstRow() + segmentEnds[segment];
                int start = index;
                while (index < rows.length && rows[index] < endRow) {
                    index++;
                }
                if (index > start && !stored.isEmpty()) {
                    Map<String, AttributeColumn> values = decodeRows(
                            stored,
                            segment,
                            Arrays.stream(rows, start, index)
                                    .map(row -> row - firstRow)
                                    .toArray());
                    checksum += AttributeChecksum.sumColumns(values, Arrays.copyOfRange(block.getIds(), start, index));
                    new PayloadEncoder(selectors, values, index - start).attachPayloads(block, start);
                }
            }
        }
        return checksum;
    }

    /** Returns the decoded size of {@code rowCount} rows from {@code firstRow} on, rounded up to whole segments. It copies no value. */
    public PayloadSize measureRows(int firstRow, int rowCount) throws IOException {
        PayloadSize size = PayloadSize.EMPTY;
        for (int index = findSubtreeIndex(firstRow); index <= findSubtreeIndex(firstRow + rowCount - 1); index++) {
            int start = firstRow - shard.getSubtrees().get(index).getRoot().firstRow();
            size = size.addRows(openColumns(index).values().stream()
                    .map(column -> column.measureRows(start, start + rowCount))
                    .reduce(PayloadSize.EMPTY, PayloadSize::addValues));
        }
        return size;
    }

    /** Returns the {@link AttributeChecksum} of the values that the frames of a subtree hold. */
    public long computeChecksum(int subtreeIndex) throws IOException {
        IndexSubtree subtree = shard.getSubtrees().get(subtreeIndex);
        Map<String, SubtreeColumn> stored = openColumns(subtreeIndex);
        int[] segmentEnds = subtree.getSegmentEnds();
        long checksum = 0;
        for (int segment = 0; segment < segmentEnds.length && !stored.isEmpty(); segment++) {
            int segmentRow = segment == 0 ? 0 : segmentEnds[segment - 1];
            checksum += AttributeChecksum.sumColumns(
                    decodeRows(
                            stored,
                            segment,
                            IntStream.range(0, segmentEnds[segment] - segmentRow)
                                    .toArray()),
                    shard.getIds(subtree.getRoot().firstRow() + segmentRow, segmentEnds[segment] - segmentRow));
        }
        return checksum;
    }

    private Map<String, SubtreeColumn> openColumns(int subtreeIndex) throws IOException {
        Map<String, SubtreeColumn> stored = new HashMap<>();
        for (String name : shard.listColumnNames()) {
            SubtreeColumn column = openColumn(name, subtreeIndex);
            if (column != null) {
                stored.put(name, column);
            }
        }
        return stored;
    }

    private static Map<String, AttributeColumn> decodeRows(Map<String, SubtreeColumn> stored, int segment, int[] rows) {
        Map<String, AttributeColumn> values = new HashMap<>();
        stored.forEach((name, column) -> values.put(name, column.decodeRows(segment, rows)));
        return values;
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
}
