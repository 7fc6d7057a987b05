package org.gngtree.cluster.column;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.jspecify.annotations.Nullable;

/**
 * The labels and attributes of a chunk that starts at {@code firstId}, as its column file and the corrections that this lacks define them.
 * Not thread-safe.
 *
 * @param file null if the chunk has none
 */
public record CorrectedColumns(@Nullable ColumnFile file, long firstId, Corrections corrections) {
    public CorrectedColumns {
        corrections = corrections.uniteFiles();
    }

    /** Returns the values of the rows with the ascending {@code ids} by column key. It reads the stored values from the first to the last of them. */
    public Map<String, AttributeColumn> readValues(long[] ids) throws IOException {
        if (file == null || ids.length == 0) {
            return corrections.correctColumns(Map.of(), ids);
        }
        int[] rows = Arrays.stream(ids)
                .mapToInt(id -> file.getIds().findRow(Math.toIntExact(id - firstId)))
                .toArray();
        ColumnSet span = file.readColumns(rows[0], rows[rows.length - 1] + 1);
        ColumnSet stored = span.countRows() == rows.length
                ? span
                : span.copyRows(Arrays.stream(rows).map(row -> row - rows[0]).toArray());
        return corrections.correctColumns(stored.columns(), ids);
    }
}
