package org.gngtree.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The labels and attributes of one chunk, as lists with one value per row. Their JSON form has at most {@link
 * ImportSession#MAX_CHUNK_BYTES}, where an escape sequence counts as one byte.
 *
 * @param attributes a list for each attribute column of the import. A value is null, a string, or an integer, which may
 *     also be a decimal string. A date is a {@link java.time.LocalDate} or a string of the form YYYY-MM-DD.
 */
public record ChunkColumns(
        @Nullable List<String> labels, @Nullable Map<String, List<@Nullable Object>> attributes) {
    /** The upper limit of the size in UTF-8 of one label or other string. */
    public static final int MAX_LABEL_BYTES = 1024;
}
