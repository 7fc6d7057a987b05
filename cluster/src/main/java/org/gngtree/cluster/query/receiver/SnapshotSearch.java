package org.gngtree.cluster.query.receiver;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gngtree.api.QueryPlan;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ShardRouter;

/** The searches of one request, which share a snapshot, a deadline and an admission. Thread-safe. */
public final class SnapshotSearch {
    private final Scheduler scheduler;
    private final Snapshot snapshot;
    private final ShardRouter router;
    private final Deadline deadline;
    private final QueryAdmission admission;
    private final Function<RequestMemory, ShardQueryDispatcher> dispatcherFactory;

    SnapshotSearch(
            Scheduler scheduler,
            Snapshot snapshot,
            ShardRouter router,
            Deadline deadline,
            QueryAdmission admission,
            Function<RequestMemory, ShardQueryDispatcher> dispatcherFactory) {
        this.scheduler = scheduler;
        this.snapshot = snapshot;
        this.router = router;
        this.deadline = deadline;
        this.admission = admission;
        this.dispatcherFactory = dispatcherFactory;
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
        return searchQueries(queries, bound, QueryPlan.DEFAULT, Runnable::run, memory).stream()
                .map(QueryProgress::getHits)
                .toList();
    }

    /** Admits one batch, and returns the complete result of each query. */
    List<QueryProgress> searchQueries(List<Query> queries, QueryPlan plan, RequestMemory memory) {
        return searchQueries(queries, Double.POSITIVE_INFINITY, plan, steps -> runAdmitted(queries, steps), memory);
    }

    long getRowCount() {
        return router.getRowCount();
    }

    private List<QueryProgress> searchQueries(
            List<Query> queries, double bound, QueryPlan plan, Consumer<Runnable> admitter, RequestMemory memory) {
        return new DistributedSearch(
                        scheduler,
                        deadline,
                        dispatcherFactory.apply(memory),
                        snapshot.version().number(),
                        admitter,
                        memory)
                .searchQueries(router, queries, bound, plan);
    }
}
