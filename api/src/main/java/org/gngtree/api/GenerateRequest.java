package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * Describes synthetic rows. The default dimension is 64. {@code sorted} stores the rows in cluster order. With {@code firstRow}, they are the last
 * {@code count} of {@code firstRow + count} rows, and so continue an earlier generation instead of repeating it.
 */
public record GenerateRequest(
        @JsonProperty(required = true) long count,
        @JsonProperty(required = true) String distribution,
        @JsonProperty(required = true) long seed,
        @Nullable Integer dimension,
        @Nullable Boolean sorted,
        @Nullable Long firstRow) {
    public GenerateRequest(
            long count, String distribution, long seed, @Nullable Integer dimension, @Nullable Boolean sorted) {
        this(count, distribution, seed, dimension, sorted, null);
    }
}
