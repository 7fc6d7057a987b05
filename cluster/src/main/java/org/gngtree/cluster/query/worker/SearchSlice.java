package org.gngtree.cluster.query.worker;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.ShardRows;
import org.gngtree.cluster.rpc.SearchQueue;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.SharedScan;

/**
 * The tasks of a request that share one {@link SharedScan}. With row files it is one unit of work. Otherwise a unit of work
 * ends when it needs rows from the input chunks, and a virtual thread waits for them, so that no search thread does.
 */
final class SearchSlice {
    private final NodeContext node;
    private final SearchQueue queue;
    private final ShardRows rows;
    private final List<ScopedQuery> tasks;
    private List<SearchResult> results = List.of();

    SearchSlice(NodeContext node, SearchQueue queue, ShardRows rows, List<ScopedQuery> tasks) {
        this.node = node;
        this.queue = queue;
        this.rows = rows;
        this.tasks = tasks;
    }

    CompletableFuture<List<SearchResult>> startSearch() {
        return queue.startSearch(() -> advanceSearch(new SharedScan(tasks)))
                .thenCompose(suspension -> suspension.isEmpty()
                        ? CompletableFuture.completedFuture(results)
                        : node.tasks().forkTask(() -> finishSearch(suspension.get())));
    }

    private List<SearchResult> finishSearch(Suspension first) {
        for (Optional<Suspension> next = Optional.of(first); next.isPresent(); ) {
            SharedScan search = next.get().search;
            List<double[]> measurements = rows.completeRemotely(next.get().measurements);
            next = Tasks.joinUnwrapped(queue.startSearch(() -> {
                search.acceptMeasurements(measurements);
                return advanceSearch(search);
            }));
        }
        return results;
    }

    /** Runs {@code search} until it needs a row that no row file provides, or else sets {@link #results}. */
    private Optional<Suspension> advanceSearch(SharedScan search) {
        for (List<RowRequest> requests = search.findRowsToMeasure();
                !requests.isEmpty();
                requests = search.findRowsToMeasure()) {
            ShardRows.PartialMeasurements measurements = rows.measureLocally(requests);
            if (!measurements.isComplete()) {
                return Optional.of(new Suspension(search, measurements));
            }
            search.acceptMeasurements(measurements.values());
        }
        results = search.getResults();
        return Optional.empty();
    }

    private record Suspension(SharedScan search, ShardRows.PartialMeasurements measurements) {}
}
