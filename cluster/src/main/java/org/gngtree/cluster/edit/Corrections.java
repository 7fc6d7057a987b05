package org.gngtree.cluster.edit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.FilterTable;
import org.gngtree.core.attributes.PayloadDecoder;
import org.gngtree.core.attributes.PayloadEncoder;
import org.gngtree.core.attributes.PayloadSize;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Corrections in the order of their commits, of which the last wins in each column. Each value is stored once, however many rows have it.
 * They form a tree whose nodes have the union of their ids, so a lookup takes a logarithmic number of steps per file. Immutable.
 */
public final class Corrections {
    public static final Corrections NONE = new Corrections(null, Map.of(), List.of());

    private static final int FAN_OUT = 16;

    /** Null for a root that only concatenates its children. */
    private final @Nullable IdSet ids;

    private final Map<String, AttributeColumn> values;
    private final List<Corrections> children;

    /** The columns that this subtree corrects, by key. */
    private final Map<String, AttributeType> types = new HashMap<>();

    private Corrections(@Nullable IdSet ids, Map<String, AttributeColumn> values, List<Corrections> children) {
        this.ids = ids;
        this.values = values;
        this.children = children;
        values.forEach((key, value) -> types.put(key, value.type()));
        children.forEach(child -> types.putAll(child.types));
    }

    static Corrections fromSections(List<EditSection> sections) {
        return createTree(sections.stream()
                .flatMap(section -> Stream.ofNullable(section.correction()))
                .filter(correction -> !correction.pendingIds().isEmpty())
                .map(correction -> new Corrections(correction.pendingIds(), correction.values(), List.of()))
                .toList());
    }

    /** Unites no ids, so it is cheap enough for the few rows of an answer. */
    static Corrections concatenateAll(List<Corrections> parts) {
        List<Corrections> children = parts.stream()
                .flatMap(part -> part.ids == null ? part.children.stream() : Stream.of(part))
                .toList();
        return children.size() == 1 ? children.getFirst() : new Corrections(null, Map.of(), children);
    }

    private static Corrections createTree(List<Corrections> nodes) {
        List<Corrections> level = nodes;
        while (level.size() > 1) {
            level = level.stream()
                    .gather(Gatherers.windowFixed(FAN_OUT))
                    .map(group -> new Corrections(
                            IdSet.uniteSets(group.stream()
                                    .map(child -> Objects.requireNonNull(child.ids))
                                    .toList()),
                            Map.of(),
                            group))
                    .toList();
        }
        return concatenateAll(level);
    }

    /** Returns these corrections followed by {@code correction}. */
    public Corrections appendCorrection(EditSection.Correction correction) {
        return concatenateAll(List.of(this, new Corrections(correction.pendingIds(), correction.values(), List.of())));
    }

    public boolean isEmpty() {
        return types.isEmpty();
    }

    /** Returns an upper bound of the size of the corrected columns of {@code chunk}, without their stored strings. A null takes space too. */
    public long estimateBytes(Chunk chunk) {
        long byteCount = 0;
        for (Map.Entry<String, AttributeType> column : types.entrySet()) {
            TextSize text = measureText(column.getKey(), chunk);
            if (text.rowCount > 0) {
                int rowBytes = column.getValue() == AttributeType.STRING ? Integer.BYTES : Long.BYTES;
                byteCount += (long) chunk.rowCount() * rowBytes + text.byteCount;
            }
        }
        return byteCount;
    }

    /** Returns the new value of column {@code key} in row {@code id} as a column of one row, or null if no correction sets it. */
    public @Nullable AttributeColumn findValue(long id, String key) {
        if ((ids != null && !ids.containsId(id)) || !types.containsKey(key)) {
            return null;
        }
        AttributeColumn value = values.get(key);
        for (int index = children.size() - 1; value == null && index >= 0; index--) {
            value = children.get(index).findValue(id, key);
        }
        return value;
    }

    /** Returns the size of the new values of the rows {@code rowIds}. */
    public PayloadSize measureValues(long[] rowIds) {
        Corrections tree = uniteFiles();
        long totalBytes = 0;
        long maxRowBytes = 0;
        for (int row :
                tree.selectRows(rowIds.length, index -> rowIds[index]).stream().toArray()) {
            long rowBytes = 0;
            for (String key : types.keySet()) {
                AttributeColumn value = tree.findValue(rowIds[row], key);
                rowBytes += value == null ? 0 : value.countBytes();
            }
            totalBytes += rowBytes;
            maxRowBytes = Math.max(maxRowBytes, rowBytes);
        }
        return new PayloadSize(totalBytes, maxRowBytes);
    }

    /** Returns the corrected ones of {@code rowCount} rows, whose ids {@code idFunction} returns. It takes one lookup per row. */
    public BitSet selectRows(int rowCount, IntToLongFunction idFunction) {
        IdSet correctedIds = uniteFiles().ids;
        return correctedIds == null ? new BitSet() : correctedIds.selectRows(rowCount, idFunction);
    }

    /**
     * Returns a view of {@code table} with the new values. A condition is decided anew for the corrected rows, whatever {@code table} has pruned.
     *
     * @param rowSupplier returns {@link #selectRows} of the table; it is called only for a condition on a corrected column
     */
    public FilterTable applyTo(FilterTable table, IntToLongFunction idFunction, Supplier<BitSet> rowSupplier) {
        return new FilterTable() {
            @Override
            public int countRows() {
                return table.countRows();
            }

            @Override
            public BitSet selectRows(Condition condition) throws IOException {
                BitSet selected = table.selectRows(condition);
                if (types.containsKey(condition.getColumn().key())) {
                    uniteFiles().correctSelection(selected, condition, rowSupplier.get(), idFunction);
                }
                return selected;
            }
        };
    }

    /** Returns the {@code columns} of the rows {@code rowIds} with the new values. A column that they lack is null. It copies a value per row. */
    public Map<String, AttributeColumn> correctColumns(Map<String, AttributeColumn> columns, long[] rowIds) {
        Corrections tree = uniteFiles();
        Map<String, AttributeColumn> corrected = new TreeMap<>(columns);
        types.forEach((key, type) -> {
            if (Arrays.stream(rowIds).anyMatch(id -> tree.findValue(id, key) != null)) {
                corrected.put(key, tree.correctColumn(new ColumnSelector(key, type), columns.get(key), rowIds));
            }
        });
        return corrected;
    }

    /** Corrects the payloads of {@code rows}, which encode {@code columns}, and returns the change of their {@link AttributeChecksum}. */
    public long correctPayloads(RowBlock rows, List<ColumnSelector> columns) {
        Corrections tree = uniteFiles();
        int[] indexes =
                tree.selectRows(rows.getRowCount(), rows::getId).stream().toArray();
        if (indexes.length == 0) {
            return 0;
        }
        long[] rowIds = Arrays.stream(indexes).mapToLong(rows::getId).toArray();
        Map<String, AttributeColumn> stored = PayloadDecoder.decodeColumns(columns, rows, indexes);
        Map<String, AttributeColumn> corrected = tree.correctColumns(stored, rowIds);
        ByteBuffer payloads = new PayloadEncoder(columns, corrected, indexes.length).encodePayloads();
        for (int row : indexes) {
            rows.requirePayloads().readPayloads(row, 1, payloads);
        }
        return AttributeChecksum.sumColumns(corrected, rowIds) - AttributeChecksum.sumColumns(stored, rowIds);
    }

    /** Returns the same corrections with a root that has all ids, for lookups of many rows. */
    public Corrections uniteFiles() {
        return ids == null ? createTree(children) : this;
    }

    private TextSize measureText(String key, Chunk chunk) {
        long maxRowCount = ids == null ? chunk.rowCount() : ids.countIds(chunk.firstId(), chunk.getLastId());
        if (maxRowCount == 0 || !types.containsKey(key)) {
            return new TextSize(0, 0, 0);
        }
        AttributeColumn value = values.get(key);
        if (value != null) {
            return new TextSize(maxRowCount, maxRowCount * value.text().length, value.text().length);
        }
        long rowCount = 0;
        long byteCount = 0;
        int maxValueBytes = 0;
        for (Corrections child : children) {
            TextSize size = child.measureText(key, chunk);
            rowCount = Math.min(maxRowCount, rowCount + size.rowCount);
            byteCount += size.byteCount;
            maxValueBytes = Math.max(maxValueBytes, size.maxValueBytes);
        }
        return new TextSize(rowCount, Math.min(byteCount, rowCount * maxValueBytes), maxValueBytes);
    }

    private void correctSelection(BitSet selected, Condition condition, BitSet rows, IntToLongFunction idFunction) {
        IdentityHashMap<AttributeColumn, Boolean> decisions = new IdentityHashMap<>();
        Function<AttributeColumn, Boolean> test =
                value -> condition.selectValues(value, 1).get(0);
        rows.stream().forEach(row -> {
            AttributeColumn value =
                    findValue(idFunction.applyAsLong(row), condition.getColumn().key());
            if (value != null) {
                selected.set(row, decisions.computeIfAbsent(value, test));
            }
        });
    }

    private AttributeColumn correctColumn(ColumnSelector column, @Nullable AttributeColumn stored, long[] rowIds) {
        ColumnBuilder builder = new ColumnBuilder(column.type());
        for (int row = 0; row < rowIds.length; row++) {
            AttributeColumn value = findValue(rowIds[row], column.key());
            if (value != null) {
                builder.addRow(value, 0);
            } else if (stored != null) {
                builder.addRow(stored, row);
            } else {
                builder.addNull();
            }
        }
        return builder.buildColumn();
    }

    /** Upper bounds of the rows that have a new value in one column, of the size of those strings, and of the size of one. */
    private record TextSize(long rowCount, long byteCount, int maxValueBytes) {}
}
