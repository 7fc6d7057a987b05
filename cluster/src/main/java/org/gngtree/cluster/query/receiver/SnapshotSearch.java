package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.gngtree.api.Explanation;
import org.gngtree.api.QueryPlan;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.tail.TailSearch;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ShardRouter;
import org.jspecify.annotations.Nullable;

/** The searches of one request, which share a snapshot, a deadline and an admission. Thread-safe. */
public final class SnapshotSearch {
    private final Scheduler scheduler;
    private final Snapshot snapshot;
    private final @Nullable VersionIndex versionIndex;
    private final @Nullable TailSearch tail;
    private final Deadline deadline;
    private final QueryAdmission admission;

    SnapshotSearch(
            Scheduler scheduler,
            Snapshot snapshot,
            @Nullable VersionIndex versionIndex,
            @Nullable TailSearch tail,
            Deadline deadline,
            QueryAdmission admission) {
        this.scheduler = scheduler;
        this.snapshot = snapshot;
        this.versionIndex = versionIndex;
        this.tail = tail;
        this.deadline = deadline;
        this.admission = admission;
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    /** Runs {@code steps}, which search for {@code queries}, as one admitted request. */
    public void runAdmitted(List<Query> queries, Runnable steps) {
        // The other half of the timeout remains for the search.
        Duration maxWait =
                Duration.ofNanos(Math.min(QueryAdmission.MAX_WAIT.toNanos(), deadline.getRemainingNanos() / 2));
        if (queries.stream().allMatch(Query.Knn.class::isInstance)) {
            admission.runKnnSearch(maxWait, deadline, steps);
        } else {
            admission.runInteractiveSearch(maxWait, deadline, steps);
        }
    }

    /** Returns the hits of a batch of kNN queries up to the squared distance {@code bound}. Call it within {@link #runAdmitted}. */
    public List<Hits> findNeighbours(List<Query> queries, double bound, RequestMemory memory) {
        return searchQueries(queries, bound, QueryPlan.DEFAULT, Runnable::run, memory).hits;
    }

    /** Admits one batch, and returns the complete result of each query. */
    Results searchQueries(List<Query> queries, QueryPlan plan, RequestMemory memory) {
        return searchQueries(queries, Double.POSITIVE_INFINITY, plan, steps -> runAdmitted(queries, steps), memory);
    }

    private Results searchQueries(
            List<Query> queries, double bound, QueryPlan plan, Consumer<Runnable> admitter, RequestMemory memory) {
        Results indexed = searchVersion(queries, bound, plan, admitter, memory);
        if (tail == null) {
            return indexed;
        }
        TailSearch.Result merged = tail.searchQueries(queries, bound, indexed.hits, memory);
        return new Results(merged.hits(), index -> merged.extendExplanation(index, indexed.explainer.apply(index)));
    }

    private Results searchVersion(
            List<Query> queries, double bound, QueryPlan plan, Consumer<Runnable> admitter, RequestMemory memory) {
        if (versionIndex == null) {
            return new Results(
                    queries.stream().map(query -> Hits.merge(query, List.of())).toList(),
                    _ -> new Explanation(0, 0, 0, 0, 0, 0, List.of()));
        }
        ShardRouter router = versionIndex.router;
        List<QueryProgress> results = new DistributedSearch(
                        scheduler,
                        deadline,
                        versionIndex.dispatcherFactory.apply(memory),
                        snapshot.findPagingVersion(),
                        admitter,
                        memory)
                .searchQueries(router, queries, bound, plan);
        return new Results(
                results.stream().map(QueryProgress::getHits).toList(),
                index -> results.get(index).createExplanation(router.getRowCount()));
    }

    /** The way to the shards of the snapshot's version. */
    record VersionIndex(ShardRouter router, Function<RequestMemory, ShardQueryDispatcher> dispatcherFactory) {}

    /** The answers to a batch, and their explanations by query index. */
    record Results(List<Hits> hits, IntFunction<Explanation> explainer) {}
}
