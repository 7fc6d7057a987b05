package org.gngtree.core.search;

import java.util.List;
import java.util.function.Predicate;
import org.gngtree.core.shard.Shard;

/**
 * One query on some open shards.
 *
 * @param bound for a kNN query, rows with a greater squared distance are omitted; other queries ignore it
 * @param shouldCancel is tested before each subtree and after each leaf whose rows were read
 */
public record SearchTask(List<Shard> shards, Query query, double bound, Predicate<SearchCounts> shouldCancel) {
    /** Returns a task that is never cancelled. */
    public static SearchTask create(List<Shard> shards, Query query, double bound) {
        return new SearchTask(shards, query, bound, _ -> false);
    }
}
