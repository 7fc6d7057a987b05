package org.gngtree.cluster.tail;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.config.FeatureLevels;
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

    /** Returns the error of the query. No build is submitted that would undo a rollback, or repeat one that has failed or was cancelled. */
    private ApiException requestBuild(Snapshot snapshot, String problem) {
        Catalog catalog = snapshot.catalog();
        String dataset = snapshot.dataset().name();
        Optional<Build> lastBuild = catalog.builds().values().stream()
                .filter(build -> build.specification().dataset().equals(dataset)
                        && build.id() >= snapshot.dataset().findFirstBuildId())
                .reduce((_, later) -> later);
        if (lastBuild.isPresent()
                && lastBuild.get().state().isFinal()
                && lastBuild.get().id() != snapshot.version().buildId()) {
            return new ApiException(ErrorCode.CONFLICT, problem + "submit a build");
        }
        Optional<Long> activeBuildId =
                lastBuild.filter(build -> !build.state().isFinal()).map(Build::id);
        // Feature level 1 has no provisional versions, and a query must not retire another.
        boolean hasLevel2 = catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        if (activeBuildId.isEmpty() && !hasLevel2 && snapshot.dataset().isRetentionFull()) {
            return new ApiException(ErrorCode.CONFLICT, problem + "submit a build");
        }
        var command = BuildCommands.SubmitBuild.fromRequest(
                "unindexed/" + snapshot.generation() + "/" + snapshot.version().number(),
                dataset,
                lastBuild
                        .map(Build::specification)
                        .map(last -> new BuildRequest(last.seed(), null, last.leafSize(), last.plan()))
                        .orElse(new BuildRequest(null, null, null)),
                node.scheduler().getEpochMillis());
        long buildId = activeBuildId.orElseGet(
                () -> node.catalogClient().submitCommand(hasLevel2 ? command.markProvisional() : command));
        // The key can denote a build that has ended before the dataset's first file was imported.
        Build build = node.getCatalog().builds().get(buildId);
        if (build == null || (build.state().isFinal() && build.version() == null)) {
            return new ApiException(ErrorCode.CONFLICT, problem + "submit a build");
        }
        return new ApiException(ErrorCode.UNAVAILABLE, problem + "retry when build " + buildId + " has committed");
    }
}
