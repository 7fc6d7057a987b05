package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * Selects the rows to delete.
 *
 * @param filter required; one that passes every row without a test is refused
 * @param dryRun whether to count the rows without deleting them
 */
public record DeletionRequest(
        @Nullable Filter filter, @Nullable Boolean dryRun) {}
