package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** Describes synthetic rows. The default dimension is 64. {@code sorted} stores the rows in cluster order. */
public record GenerateRequest(
        @JsonProperty(required = true) long count,
        @JsonProperty(required = true) String distribution,
        @JsonProperty(required = true) long seed,
        @Nullable Integer dimension,
        @Nullable Boolean sorted) {}
