package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * Selects rows, and gives them new labels or attributes.
 *
 * @param filter required; one that passes every row without a test is refused
 * @param set required: the new values by column, such as {@code {"person": "p8", "enrolled": null}}. {@code label} names the label
 * @param dryRun whether to count the rows without changing them
 */
public record UpdateRequest(
        @Nullable Filter filter,
        @Nullable ColumnValues set,
        @Nullable Boolean dryRun) {}
