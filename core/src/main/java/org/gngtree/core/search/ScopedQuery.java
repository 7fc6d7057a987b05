package org.gngtree.core.search;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/**
 * One query on some open shards.
 *
 * @param bound for a kNN query, rows with a greater squared distance are omitted; other queries ignore it
 * @param shouldCancel is tested before each segment and after at most 32 compared rows
 * @param route null if only the subtrees' own regions exclude them
 * @param rowMasks the rows that can be hits; a shard without an entry is searched whole
 */
public record ScopedQuery(
        List<ShardIndex> shards,
        Query query,
        double bound,
        Predicate<SearchCounts> shouldCancel,
        @Nullable Route route,
        Map<ShardIndex, RowMask> rowMasks) {
    public ScopedQuery(List<ShardIndex> shards, Query query, double bound, Predicate<SearchCounts> shouldCancel) {
        this(shards, query, bound, shouldCancel, null, Map.of());
    }

    /** Returns a task that is never cancelled. */
    public static ScopedQuery create(List<ShardIndex> shards, Query query, double bound) {
        return new ScopedQuery(shards, query, bound, _ -> false);
    }

    /**
     * Returns this task with the same answer, searching only the subtrees that the upper tree does not exclude.
     *
     * @param shardIndexes the indexes of this task's shards in the manifest of {@code router}; the shards must be in that order
     */
    public ScopedQuery withRouter(ShardRouter router, BitSet shardIndexes) {
        if (shardIndexes.cardinality() != shards.size()) {
            throw new IllegalArgumentException(
                    "got %d shard indexes, expected %d".formatted(shardIndexes.cardinality(), shards.size()));
        }
        return new ScopedQuery(shards, query, bound, shouldCancel, new Route(router, shardIndexes), rowMasks);
    }

    /** Returns this task with the answer of a full scan of the rows that {@code masks} do not exclude. */
    public ScopedQuery withRowMasks(Map<ShardIndex, RowMask> masks) {
        for (ShardIndex shard : shards) {
            RowMask mask = masks.get(shard);
            if (mask != null && mask.getShardRowCount() != shard.getRowCount()) {
                throw new IllegalArgumentException("a mask covers %d rows, but its shard has %d"
                        .formatted(mask.getShardRowCount(), shard.getRowCount()));
            }
        }
        return new ScopedQuery(shards, query, bound, shouldCancel, route, masks);
    }

    /** Returns the mask of {@code shards.get(shard)}, or null if all its rows are searched. */
    @Nullable
    RowMask findRowMask(int shard) {
        return rowMasks.isEmpty() ? null : rowMasks.get(shards.get(shard));
    }

    /** The parameters of {@link #withRouter}. */
    public record Route(ShardRouter router, BitSet shardIndexes) {}
}
