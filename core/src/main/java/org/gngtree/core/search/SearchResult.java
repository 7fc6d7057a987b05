package org.gngtree.core.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link ScopedQuery}.
 *
 * @param hits null if the task was cancelled
 */
public record SearchResult(@Nullable Hits hits, SearchCounts counts) {
    /** Returns the result of {@code query} on the rows of both results, which must be disjoint. It is cancelled if either is. */
    public SearchResult mergeWith(Query query, SearchResult other) {
        SearchCounts sum = new SearchCounts();
        sum.addCounts(counts);
        sum.addCounts(other.counts);
        return new SearchResult(
                hits == null || other.hits == null ? null : Hits.merge(query, List.of(hits, other.hits)), sum);
    }
}
