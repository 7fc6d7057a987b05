package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * One group of rows in a {@link CandidateList}.
 *
 * @param value a {@link Long} or a {@link String}, as in {@link Answer#attributes}; a list of those or null for each
 *     column if {@link GroupBy#isList}
 * @param score the number of vectors that have a row of the group among their k nearest
 * @param matches if requested, the pairs of vector index and row id, ordered by vector index and then by distance and id
 */
public record Candidate(Object value, int score, long @Nullable [][] matches) {}
