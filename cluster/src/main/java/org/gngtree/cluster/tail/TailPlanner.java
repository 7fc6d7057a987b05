package org.gngtree.cluster.tail;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.AutomaticBuilds;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.core.attributes.RowFilter;

/** Opens the searches of unindexed rows on the receiving node, and turns a tail that exceeds the workers' memory into a build. Thread-safe. */
public final class TailPlanner {
    private final NodeContext node;
    private final WorkerLatencies latencies;
    private final ColumnSizes sizes;

    /** The last plan of each dataset. */
    private final Map<String, TailPlan> plans = new ConcurrentHashMap<>();

    /** {@code latencies} are those of the searches of shards on the same workers. */
    public TailPlanner(NodeContext node, WorkerLatencies latencies, EditCache edits) {
        this.sizes = new ColumnSizes(node, edits);
        this.node = node;
        this.latencies = latencies;
    }

    /** Returns the search of the unindexed rows of {@code snapshot}, unless it has none. It throws if they are too many. */
    public Optional<TailSearch> openSearch(Snapshot snapshot, RowFilter filter, Deadline deadline) {
        if (!snapshot.includesUnindexed()) {
            return Optional.empty();
        }
        TailPlan plan = plans.get(snapshot.dataset().name());
        if (plan == null || !plan.appliesTo(snapshot)) {
            plan = deadline.runWithDeadline(() -> new TailPlan(
                    snapshot,
                    node.settings().maxSubtreeBytes(),
                    chunk -> sizes.estimateColumnBytes(snapshot.catalog(), chunk)));
            plans.keySet().retainAll(node.getCatalog().datasets().keySet());
            plans.put(snapshot.dataset().name(), plan);
        }
        OptionalLong rowLimit = plan.findExceededRowLimit();
        if (rowLimit.isPresent()) {
            String problem = "dataset '" + snapshot.dataset().name() + "' has " + plan.countRows()
                    + " unindexed rows, and include_unindexed searches at most " + rowLimit.getAsLong()
                    + " on these workers; ";
            throw deadline.runWithDeadline(() -> requestBuild(snapshot, problem));
        }
        return plan.getSegments().isEmpty()
                ? Optional.empty()
                : Optional.of(new TailSearch(node, latencies, snapshot, plan, filter, deadline));
    }

    /** Returns the error of the query. */
    private ApiException requestBuild(Snapshot snapshot, String problem) {
        return AutomaticBuilds.requestBuild(
                        snapshot.catalog(),
                        snapshot.dataset(),
                        snapshot.version(),
                        node.scheduler().getEpochMillis(),
                        node.catalogClient()::submitCommand)
                .map(buildId -> node.getCatalog().builds().get(buildId))
                // The key can denote a build that has ended before the dataset's first file was imported.
                .filter(build -> !build.state().isFinal() || build.version() != null)
                .map(build -> new ApiException(
                        ErrorCode.UNAVAILABLE, problem + "retry when build " + build.id() + " has committed"))
                .orElseGet(() -> new ApiException(ErrorCode.CONFLICT, problem + "submit a build"));
    }
}
