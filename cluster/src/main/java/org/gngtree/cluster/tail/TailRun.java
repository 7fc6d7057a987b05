package org.gngtree.cluster.tail;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import org.gngtree.cluster.column.RowCollector;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.FilterTable;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.tree.SubtreeBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The live rows of a range of ids as of one edit revision, in memory: their vectors, their columns and an index in the format of a shard.
 * Later edits and filters become masks. Thread-safe.
 */
final class TailRun {
    private static final String INSTANCE_ID = "unindexed";
    private static final TreeParameters TREE_PARAMETERS = new TreeParameters(1, TreeParameters.DEFAULT_LEAF_SIZE);

    /** A row's three ids, its two positions, and its share of the tree. */
    private static final int ROW_OVERHEAD_BYTES = 32;

    /** The older ones serve requests that began before the last edits. */
    private static final int RETAINED_REVISION_COUNT = 8;

    private static final int RETAINED_MASK_COUNT = 8;

    private final IdRange range;
    private final long editRevision;
    private final RowBlock rows;
    private final Map<String, AttributeColumn> columns;
    private final ShardIndex index;

    /** Ascending. The index of a row in this array and in the columns is its <i>position</i>. */
    private final long[] ids;

    /** The position of each row of {@link #index}. */
    private final int[] positions;

    /** For each position, the index of its row in {@link #rows}, which the build has reordered. */
    private final int[] blockRows;

    /** The positions of the deleted rows, by edit revision. */
    private final NavigableMap<Long, BitSet> deletedRows = new ConcurrentSkipListMap<>();

    private final SequencedMap<SelectionKey, RowMask> masks = new LinkedHashMap<>();

    /** Builds the index, which takes seconds for a whole segment. {@code rows} has ascending ids, and at least one. */
    TailRun(IdRange range, long editRevision, RowBlock rows, Map<String, AttributeColumn> columns) throws IOException {
        this.range = range;
        this.editRevision = editRevision;
        this.rows = rows;
        this.columns = columns;
        int rowCount = rows.getRowCount();
        ids = Arrays.copyOf(rows.getIds(), rowCount);
        NodeSpec root = NodeSpec.createRoot(TREE_PARAMETERS, rowCount, rows.getId(0), rows.getId(rowCount - 1));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        IndexWriter.write(file, INSTANCE_ID, List.of(SubtreeBuilder.build(TREE_PARAMETERS, root, rows)));
        index = ShardIndex.open(new ArrayByteSource(file.toByteArray()), INSTANCE_ID);
        positions = Arrays.stream(index.getIds(0, rowCount))
                .mapToInt(this::findPosition)
                .toArray();
        blockRows = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            blockRows[findPosition(rows.getId(row))] = row;
        }
    }

    /** Returns the memory of one row without its columns. */
    static long estimateRowBytes(int dimension) {
        return (long) dimension * (Float.BYTES + 1) + ROW_OVERHEAD_BYTES;
    }

    IdRange getRange() {
        return range;
    }

    long getEditRevision() {
        return editRevision;
    }

    int getRowCount() {
        return rows.getRowCount();
    }

    ShardIndex getIndex() {
        return index;
    }

    long computeMemoryBytes() {
        return (long) rows.getValues().length * Float.BYTES
                + (long) rows.getRowCount() * 2 * (Long.BYTES + Integer.BYTES)
                + index.getMemoryBytes()
                + countColumnBytes();
    }

    long countColumnBytes() {
        return columns.values().stream().mapToLong(AttributeColumn::countBytes).sum();
    }

    /**
     * Returns the positions of the rows within {@code ranges} that remain at {@code revision}.
     *
     * @param deletedIdLoader returns the ids that were deleted after a revision, up to {@code revision}
     */
    BitSet selectLiveRows(List<IdRange> ranges, long revision, LongFunction<IdSet> deletedIdLoader) {
        BitSet live = new BitSet();
        ranges.forEach(selected -> live.set(findPosition(selected.firstId()), findPosition(selected.lastId() + 1)));
        Map.Entry<Long, BitSet> base =
                Objects.requireNonNullElse(deletedRows.floorEntry(revision), Map.entry(editRevision, new BitSet()));
        BitSet deleted = base.getValue();
        if (base.getKey() < revision) {
            deleted = (BitSet) deleted.clone();
            for (long id : deletedIdLoader.apply(base.getKey()).listIds(range.firstId(), range.lastId())) {
                deleted.set(findPosition(id), findPosition(id + 1));
            }
            deletedRows.put(revision, deleted);
            if (deletedRows.size() > RETAINED_REVISION_COUNT) {
                deletedRows.pollFirstEntry();
            }
        }
        live.andNot(deleted);
        return live;
    }

    /** Returns the mask of those of {@code liveRows} that pass {@code filter}, or nothing if that is every row. */
    Optional<RowMask> createMask(BitSet liveRows, RowFilter filter) throws IOException {
        if (filter.isUnconditional() && liveRows.cardinality() == getRowCount()) {
            return Optional.empty();
        }
        SelectionKey key = new SelectionKey(liveRows, filter.computeDigest());
        RowMask mask = findMask(key);
        if (mask == null) {
            BitSet matches = filter.selectRows(FilterTable.fromColumns(columns, getRowCount()));
            matches.and(liveRows);
            BitSet indexRows = new BitSet(positions.length);
            for (int row = 0; row < positions.length; row++) {
                if (matches.get(positions[row])) {
                    indexRows.set(row);
                }
            }
            mask = new RowMask(indexRows, positions.length);
            addMask(key, mask);
        }
        return Optional.of(mask);
    }

    double[] measureRows(RowRequest request) {
        double[] distances = new double[request.rowIndexes().length];
        for (int rank = 0; rank < distances.length; rank++) {
            distances[rank] = request.query()
                    .measureRow(
                            rows.getValues(), blockRows[positions[request.rowIndexes()[rank]]] * rows.getDimension());
        }
        return distances;
    }

    /** Appends the rows at the positions {@code selected} to {@code destination}. */
    void copyRows(BitSet selected, RowCollector destination) {
        destination.addRows(
                rows,
                selected.stream().map(position -> blockRows[position]).toArray(),
                columns,
                selected.stream().toArray());
    }

    private synchronized @Nullable RowMask findMask(SelectionKey key) {
        return masks.get(key);
    }

    private synchronized void addMask(SelectionKey key, RowMask mask) {
        masks.put(key, mask);
        if (masks.size() > RETAINED_MASK_COUNT) {
            masks.pollFirstEntry();
        }
    }

    /** Returns the position of the first row whose id is at least {@code id}. */
    private int findPosition(long id) {
        int position = Arrays.binarySearch(ids, id);
        return position >= 0 ? position : -position - 1;
    }

    private record SelectionKey(BitSet liveRows, String filterDigest) {}
}
