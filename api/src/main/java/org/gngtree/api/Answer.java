package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/** The complete result of a query, ordered by (distance, id). A box answer has no distances and is ordered by id. */
public record Answer(long version, long[] ids, double @Nullable [] squaredDistances, double elapsedSeconds) {}
