package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/** Describes synthetic rows. The default dimension is 64. {@code sorted} stores the rows in cluster order. */
public record GenerateRequest(
        long count,
        String distribution,
        long seed,
        @Nullable Integer dimension,
        @Nullable Boolean sorted) {}
