package org.gngtree.cluster.edit;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.CorrectedRows;
import org.gngtree.core.attributes.PayloadDecoder;
import org.gngtree.core.attributes.PayloadEncoder;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Corrections in the order of their commits, of which the last wins in each column. They form a tree whose nodes have the union of their
 * ids, so a row that is not corrected costs one lookup per file, and any other one a logarithmic number. Immutable.
 */
public final class Corrections {
    public static final Corrections NONE = new Corrections(null, Map.of(), List.of());

    private static final int FAN_OUT = 16;

    /** Null for a root that only concatenates its children. */
    private final @Nullable IdSet ids;

    private final Map<String, AttributeColumn> values;
    private final List<Corrections> children;

    private Corrections(@Nullable IdSet ids, Map<String, AttributeColumn> values, List<Corrections> children) {
        this.ids = ids;
        this.values = values;
        this.children = children;
    }

    static Corrections fromSections(List<EditSection> sections) {
        List<Corrections> level = sections.stream()
                .flatMap(section -> Stream.ofNullable(section.correction()))
                .filter(correction -> !correction.pendingIds().isEmpty())
                .map(correction -> new Corrections(correction.pendingIds(), correction.values(), List.of()))
                .toList();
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

    static Corrections concatenateAll(List<Corrections> parts) {
        List<Corrections> children =
                parts.stream().filter(part -> !part.isEmpty()).toList();
        return children.size() == 1 ? children.getFirst() : new Corrections(null, Map.of(), children);
    }

    public boolean isEmpty() {
        return values.isEmpty() && children.isEmpty();
    }

    /** Passes the new values of row {@code id} to {@code destination}, as those of its row {@code row}. */
    public void resolveRow(long id, int row, CorrectedRows.Builder destination) {
        Map<String, AttributeColumn> found = collectValues(id, null);
        if (found != null) {
            found.forEach((key, value) -> destination.setValue(row, key, value));
        }
    }

    /** Returns the new values for a table of {@code rowCount} rows, whose ids {@code idFunction} returns. */
    public CorrectedRows resolveRows(int rowCount, IntToLongFunction idFunction) {
        CorrectedRows.Builder rows = new CorrectedRows.Builder();
        for (int row = 0; row < rowCount && !isEmpty(); row++) {
            resolveRow(idFunction.applyAsLong(row), row, rows);
        }
        return rows.buildRows();
    }

    /** Returns the {@code columns} of the rows {@code rowIds} with the new values. */
    public Map<String, AttributeColumn> correctColumns(Map<String, AttributeColumn> columns, long[] rowIds) {
        return resolveRows(rowIds.length, row -> rowIds[row]).applyTo(columns, rowIds.length);
    }

    /** Corrects the payloads of {@code rows}, which encode {@code columns}, and returns the change of their {@link AttributeChecksum}. */
    public long correctPayloads(RowBlock rows, List<ColumnSelector> columns) {
        int[] indexes = resolveRows(rows.getRowCount(), rows::getId).listRows();
        if (indexes.length == 0) {
            return 0;
        }
        long[] rowIds = Arrays.stream(indexes).mapToLong(rows::getId).toArray();
        Map<String, AttributeColumn> stored = PayloadDecoder.decodeColumns(columns, rows, indexes);
        Map<String, AttributeColumn> corrected = correctColumns(stored, rowIds);
        ByteBuffer payloads = new PayloadEncoder(columns, corrected, indexes.length).encodePayloads();
        for (int row : indexes) {
            rows.requirePayloads().readPayloads(row, 1, payloads);
        }
        return AttributeChecksum.sumColumns(corrected, rowIds) - AttributeChecksum.sumColumns(stored, rowIds);
    }

    /** Returns {@code earlier} with the values of this subtree, or null while no correction has {@code id}. */
    private @Nullable Map<String, AttributeColumn> collectValues(
            long id, @Nullable Map<String, AttributeColumn> earlier) {
        if (ids != null && !ids.containsId(id)) {
            return earlier;
        }
        Map<String, AttributeColumn> found = earlier;
        if (!values.isEmpty()) {
            found = found == null ? new HashMap<>() : found;
            found.putAll(values);
        }
        for (int index = 0; index < children.size(); index++) {
            found = children.get(index).collectValues(id, found);
        }
        return found;
    }
}
