package org.gngtree.core.search;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link ScopedQuery}.
 *
 * @param hits null if the task was cancelled
 */
public record SearchResult(@Nullable Hits hits, SearchCounts counts) {}
