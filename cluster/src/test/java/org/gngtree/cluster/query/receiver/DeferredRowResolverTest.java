package org.gngtree.cluster.query.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.query.DeferredRows;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.query.receiver.ShardQueryDispatcher.Part;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.junit.jupiter.api.Test;

/** The squared distance of a row equals its id. */
class DeferredRowResolverTest {
    private static final List<ShardQuery> SHARD_QUERIES = List.of(
            new ShardQuery(new Query.Knn(new float[1], 2), 100, new BitSet()),
            new ShardQuery(new Query.Radius(new float[1], 20, -1, 10), Double.POSITIVE_INFINITY, new BitSet()));

    private final List<Part> deliveredParts = new ArrayList<>();
    private final DeferredRowResolver resolver = new DeferredRowResolver(SHARD_QUERIES, deliveredParts::add);
    private final List<List<InputRows.Request>> rounds = new ArrayList<>();

    /** The bound of the kNN query is 5, from one delivered and one kept hit. */
    @Test
    void measuresTheRowsWithinTheBoundInOneRound() {
        resolver.addReply(
                List.of(createPart(0, 0, 5), createPart(1, 0, 1)),
                List.of(
                        new DeferredRows(0, new long[] {6, 7}, new double[] {5, 6}),
                        new DeferredRows(1, new long[] {20, 21}, new double[] {19, 19})));
        resolver.addReply(List.of(createPart(0, 1, 9)), List.of(new DeferredRows(0, new long[] {3}, new double[] {2})));

        assertThat(resolver.tryResolveRows(_ -> createHits(4), this::measureRows))
                .isTrue();

        assertThat(rounds).hasSize(1);
        assertThat(rounds.getFirst()).map(InputRows.Request::ids).containsExactly(new long[] {6, 3}, new long[] {20, 21
        });
        assertThat(deliveredParts)
                .map(part -> part.result().hits())
                .containsExactly(createHits(3, 5), createHits(9), createHits(1, 20));
    }

    @Test
    void measuredRowBeyondTheBoundOfItsShardQueryIsNoHit() {
        resolver.addReply(
                List.of(createPart(0, 0, 5)), List.of(new DeferredRows(0, new long[] {101}, new double[] {99})));

        resolver.tryResolveRows(_ -> createHits(), this::measureRows);

        assertThat(deliveredParts).map(part -> part.result().hits()).containsExactly(createHits(5));
    }

    @Test
    void unavailableRowLeavesOnlyTheIncompleteShardsToSearchAgain() {
        Part completePart = createPart(1, 3, 1);
        resolver.addReply(
                List.of(createPart(0, 2, 5), completePart),
                List.of(new DeferredRows(0, new long[] {3}, new double[] {2})));

        assertThat(resolver.tryResolveRows(_ -> createHits(), _ -> {
                    throw new ApiException(ErrorCode.UNAVAILABLE, "the chunk is lost");
                }))
                .isFalse();

        assertThat(deliveredParts).containsExactly(completePart);
        assertThat(resolver.listPendingShardQueries())
                .map(pending -> pending.shards().stream().toArray())
                .containsExactly(new int[] {2}, new int[0]);
    }

    private static Part createPart(int queryIndex, int shard, long id) {
        ShardQuery shardQuery = SHARD_QUERIES.get(queryIndex).withShards(BitSet.valueOf(new long[] {1L << shard}));
        return new Part(queryIndex, shardQuery, "worker", new SearchResult(createHits(id), new SearchCounts()));
    }

    private static Hits createHits(long... ids) {
        return new Hits(ids, Arrays.stream(ids).asDoubleStream().toArray());
    }

    private List<double[]> measureRows(List<InputRows.Request> requests) {
        rounds.add(requests);
        return requests.stream()
                .map(request -> Arrays.stream(request.ids()).asDoubleStream().toArray())
                .toList();
    }
}
