package org.gngtree.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of an {@link OrphanedFile}.
 *
 * @param rowCount the number of rows in the whole file
 */
public record OrphanedRows(int rowCount, List<Row> rows) {
    /** One row, with the fields that its kind of file stores. */
    public record Row(
            @Nullable Long id,
            float @Nullable [] vector,
            @Nullable String label,
            @Nullable Map<String, @Nullable Object> attributes) {}
}
