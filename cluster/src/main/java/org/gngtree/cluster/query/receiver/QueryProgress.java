package org.gngtree.cluster.query.receiver;

import java.util.BitSet;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Explanation;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.ShardRouter;

/** What the receiving node knows of one query's answer so far. Used by one thread at a time. */
final class QueryProgress {
    /** Each further seed step searches this many times the rows of the steps before it. */
    private static final int SEED_GROWTH = 8;

    private final Query query;
    private final double initialBound;
    private final ShardQueryDispatcher dispatcher;
    private final HitAccumulator accumulator;
    private final SearchCounts counts = new SearchCounts();

    private final BitSet searchedShards = new BitSet();
    private final BitSet deferredShards = new BitSet();

    /** The hits that workers had found in the deferred shards when they cancelled. */
    private long deferredHitCount;

    QueryProgress(Query query, double initialBound, ShardQueryDispatcher dispatcher, RequestMemory memory) {
        this.initialBound = initialBound;
        this.dispatcher = dispatcher;
        this.query = query;
        this.accumulator = new HitAccumulator(query, memory);
    }

    void addPart(ShardQueryDispatcher.Part part) {
        Hits hits = part.result().hits();
        if (hits == null && query instanceof Query.Knn) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the search timed out on " + part.worker());
        }
        if (hits == null) {
            deferredShards.or(part.shardQuery().shards());
            deferredHitCount += part.result().counts().getHitCount();
            return;
        }

        searchedShards.or(part.shardQuery().shards());

        counts.addCounts(part.result().counts());
        accumulator.addHits(hits);
    }

    /** Returns a shard query for the next nearest shards if this is a kNN query without a bound, unless they are most of the version. */
    ShardQuery createWiderSeedQuery(ShardRouter router) {
        long rowCount = SEED_GROWTH * router.countRows(searchedShards);
        boolean needsSeeds = query instanceof Query.Knn
                && getBound() == Double.POSITIVE_INFINITY
                && 2 * rowCount < router.getRowCount();
        return new ShardQuery(
                query,
                getBound(),
                needsSeeds ? router.selectNearestShards(query, searchedShards, rowCount, getBound()) : new BitSet());
    }

    /** Returns a shard query for the next nearest shards within the bound of a kNN query, whose hits are likely to lower that bound. */
    ShardQuery createRefiningSeedQuery(ShardRouter router) {
        double bound = getBound();
        long rowCount = bound < Double.POSITIVE_INFINITY && query instanceof Query.Knn
                ? SEED_GROWTH * router.getRowCount() / router.getShardCount()
                : 0;
        return new ShardQuery(query, bound, router.selectNearestShards(query, searchedShards, rowCount, bound));
    }

    /**
     * Returns {@link #createRefiningSeedQuery} with all other remaining shards of its workers, which then need no second call. It has no
     * shards unless at least {@code minShardCount} remain.
     */
    ShardQuery createNearestWorkerQuery(ShardRouter router, int minShardCount) {
        ShardQuery remaining = createRemainingShardQuery(router);
        return remaining.withShards(
                remaining.shards().cardinality() < minShardCount
                        ? new BitSet()
                        : dispatcher.selectShardsOfSameWorkers(
                                createRefiningSeedQuery(router).shards(), remaining.shards()));
    }

    private double getBound() {
        return Math.min(initialBound, getHits().getBound(query));
    }

    /** Returns the shard query for the shards that are not searched yet and that the hits so far do not exclude. */
    ShardQuery createRemainingShardQuery(ShardRouter router) {
        double bound = getBound();
        BitSet shards = router.selectShards(query, bound);
        shards.andNot(searchedShards);
        return new ShardQuery(query, bound, shards);
    }

    Query getQuery() {
        return query;
    }

    boolean hasDeferredShards() {
        return !deferredShards.isEmpty();
    }

    /** Returns the shards whose search a worker has cancelled, which the caller must search again. */
    BitSet takeDeferredShards() {
        BitSet shards = (BitSet) deferredShards.clone();
        deferredShards.clear();
        deferredHitCount = 0;
        return shards;
    }

    /** Returns a lower bound of the size of the answer. */
    int getHitCount() {
        return (int) Math.min(query.getMaxHitCount(), accumulator.getHitCount() + deferredHitCount);
    }

    Hits getHits() {
        return accumulator.getHits();
    }

    Explanation createExplanation(long versionRowCount) {
        return new Explanation(
                Math.max(0, versionRowCount - counts.getFilteredRowCount()),
                counts.getFilteredRowCount(),
                counts.getComparedRowCount(),
                counts.getReadCount(),
                searchedShards.cardinality(),
                dispatcher.countWorkers(searchedShards),
                dispatcher.getSteps());
    }
}
