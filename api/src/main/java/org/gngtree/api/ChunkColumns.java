package org.gngtree.api;

import java.util.AbstractList;
import java.util.Iterator;
import java.util.LinkedHashMap;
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

    /** Returns these columns after {@link AttributeScalars#encodeValue}, without which NaN would be sent as a string. */
    public ChunkColumns normalizeValues() {
        if (attributes == null) {
            return this;
        }
        Map<String, List<@Nullable Object>> normalized = new LinkedHashMap<>();
        attributes.forEach((name, values) -> normalized.put(name, viewNormalized(values)));
        return new ChunkColumns(labels, normalized);
    }

    /** The command's lists decode each value on access, and a copy would take several times their memory. */
    private static List<@Nullable Object> viewNormalized(List<@Nullable Object> values) {
        return new AbstractList<@Nullable Object>() {
            @Override
            public @Nullable Object get(int index) {
                return AttributeScalars.encodeValue(values.get(index));
            }

            @Override
            public Iterator<@Nullable Object> iterator() {
                return values.stream()
                        .<@Nullable Object>map(AttributeScalars::encodeValue)
                        .iterator();
            }

            @Override
            public int size() {
                return values.size();
            }
        };
    }
}
