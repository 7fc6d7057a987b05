package org.gngtree.cluster.query.worker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.gngtree.cluster.query.DeferredRows;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.search.SearchResult;

/** Collects the {@link DeferredRows} of one reply. Thread-safe. */
final class DeferredRowCollector {
    /** Adds at most 64 KiB to an interactive reply. */
    static final int MAX_ROW_COUNT = 4096;

    private final List<ShardQuery> shardQueries;
    private final List<DeferredRows> deferredRows = new ArrayList<>();
    private int remainingRowCount;

    DeferredRowCollector(List<ShardQuery> shardQueries, int maxRowCount) {
        this.shardQueries = shardQueries;
        remainingRowCount = maxRowCount;
    }

    /** Defers all of {@code requests}, or returns false if they exceed the limit. */
    synchronized boolean tryDeferRequests(Collection<RowRequest> requests) {
        int rowCount =
                requests.stream().mapToInt(request -> request.ids().length).sum();
        if (rowCount > remainingRowCount) {
            return false;
        }
        remainingRowCount -= rowCount;
        IdentityHashMap<Query, Integer> indexesByQuery = new IdentityHashMap<>();
        for (int index = 0; index < shardQueries.size(); index++) {
            indexesByQuery.put(shardQueries.get(index).query(), index);
        }
        for (RowRequest request : requests) {
            int queryIndex = Objects.requireNonNull(indexesByQuery.get(request.query()));
            deferredRows.add(new DeferredRows(queryIndex, request.ids(), request.lowerBounds()));
        }
        return true;
    }

    /** Returns the deferred rows of the shard queries whose {@code results} are not cancelled. */
    synchronized List<DeferredRows> listRows(List<SearchResult> results) {
        deferredRows.removeIf(rows -> results.get(rows.queryIndex()).hits() == null);
        return List.copyOf(deferredRows);
    }
}
