package org.gngtree.cluster.query.receiver;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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

/**
 * Measures the {@link DeferredRows} of one step, after its last reply. The hits of all workers then exclude most candidates of a kNN query, and
 * the rest share one round of calls, which leaves the substitutes of a lost worker without extra messages. See journal/failover.md. Not thread-safe.
 */
final class DeferredRowResolver {
    private final List<ShardQuery> shardQueries;
    private final Consumer<Part> sink;
    private final Map<Integer, PendingQuery> pendingQueries = new TreeMap<>();

    DeferredRowResolver(List<ShardQuery> shardQueries, Consumer<Part> sink) {
        this.shardQueries = shardQueries;
        this.sink = sink;
    }

    /** Passes the complete {@code parts} of one reply to the sink, and keeps those that have {@code deferredRows}. */
    void addReply(List<Part> parts, List<DeferredRows> deferredRows) {
        BitSet incompleteQueries = new BitSet(0);
        for (DeferredRows rows : deferredRows) {
            incompleteQueries.set(rows.queryIndex());
            getPendingQuery(rows.queryIndex()).rows.add(rows);
        }
        for (Part part : parts) {
            if (incompleteQueries.get(part.queryIndex())) {
                getPendingQuery(part.queryIndex()).parts.add(part);
            } else {
                sink.accept(part);
            }
        }
    }

    /**
     * Measures the rows, and passes the kept parts to the sink. Returns false, and passes none, if a row is unavailable.
     *
     * @param hitsFunction returns the merged hits that the sink has received for a kNN query
     */
    boolean tryResolveRows(IntFunction<Hits> hitsFunction, Function<List<InputRows.Request>, List<double[]>> measurer) {
        if (pendingQueries.isEmpty()) {
            return true;
        }
        List<InputRows.Request> requests = pendingQueries.keySet().stream()
                .map(index -> createRequest(index, hitsFunction))
                .toList();
        List<double[]> distances;
        try {
            distances = measurer.apply(requests);
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.UNAVAILABLE) {
                throw error;
            }
            return false;
        }

        int requestIndex = 0;
        for (PendingQuery pending : pendingQueries.values()) {
            Hits measured = new Hits(requests.get(requestIndex).ids(), distances.get(requestIndex));
            pending.parts.set(0, addHits(pending.parts.getFirst(), measured));
            pending.parts.forEach(sink);
            requestIndex++;
        }
        return true;
    }

    /** Returns each shard query with only the shards of its kept parts. */
    List<ShardQuery> listPendingShardQueries() {
        List<ShardQuery> pending = shardQueries.stream()
                .map(shardQuery -> shardQuery.withShards(new BitSet()))
                .toList();
        pendingQueries.forEach((index, query) -> query.parts.forEach(
                part -> pending.get(index).shards().or(part.shardQuery().shards())));
        return pending;
    }

    private PendingQuery getPendingQuery(int queryIndex) {
        return pendingQueries.computeIfAbsent(queryIndex, _ -> new PendingQuery(new ArrayList<>(), new ArrayList<>()));
    }

    private InputRows.Request createRequest(int queryIndex, IntFunction<Hits> hitsFunction) {
        Query query = shardQueries.get(queryIndex).query();
        PendingQuery pending = getPendingQuery(queryIndex);
        List<Hits> knownHits = new ArrayList<>();
        if (query instanceof Query.Knn) {
            knownHits.add(hitsFunction.apply(queryIndex));
            pending.parts.forEach(
                    part -> knownHits.add(Objects.requireNonNull(part.result().hits())));
        }
        return new InputRows.Request(
                query, selectIds(pending.rows, Hits.merge(query, knownHits).getBound(query)));
    }

    private static Part addHits(Part part, Hits measured) {
        Query query = part.shardQuery().query();
        Hits withinBound = Hits.merge(query, part.shardQuery().bound(), List.of(measured));
        SearchResult result = part.result().mergeWith(query, new SearchResult(withinBound, new SearchCounts()));
        return new Part(part.queryIndex(), part.shardQuery(), part.worker(), result);
    }

    private static long[] selectIds(List<DeferredRows> parts, double bound) {
        return parts.stream()
                .flatMapToLong(rows -> IntStream.range(0, rows.ids().length)
                        .filter(index -> rows.lowerBounds()[index] <= bound)
                        .mapToLong(index -> rows.ids()[index]))
                .toArray();
    }

    private record PendingQuery(List<Part> parts, List<DeferredRows> rows) {}
}
