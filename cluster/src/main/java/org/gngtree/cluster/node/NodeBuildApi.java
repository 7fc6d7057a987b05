package org.gngtree.cluster.node;

import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildApi;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.lease.ReadLease;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildProfiler;
import org.jspecify.annotations.Nullable;

/** A node's implementation of {@link BuildApi}. */
final class NodeBuildApi implements BuildApi {
    private final NodeContext node;
    private final ReadLease lease;
    private final CatalogClient catalogClient;
    private final WriteRequests writes;
    private final BuildProfiler profiler;

    NodeBuildApi(NodeContext node, ReadLease lease, BuildProfiler profiler) {
        this.node = node;
        this.lease = lease;
        this.catalogClient = node.catalogClient();
        this.writes = new WriteRequests(node);
        this.profiler = profiler;
    }

    @Override
    public BuildStatus submitBuild(String dataset, BuildRequest request, @Nullable String idempotencyKey) {
        BuildCommands.checkRequest(request);

        checkFeatureLevel(request.plan());
        String key = writes.resolveKey(idempotencyKey);
        BuildCommands.SubmitBuild command = BuildCommands.SubmitBuild.fromRequest(
                key, dataset, request, node.scheduler().getEpochMillis());
        long buildId = writes.submitRequest(
                key,
                _ -> command,
                "build",
                dataset,
                command.seed(),
                command.leafSize(),
                command.partitionCount(),
                command.plan().withoutDefaults());
        return node.getCatalog().requireBuild(buildId).toStatus();
    }

    private void checkFeatureLevel(@Nullable ExecutionPlan plan) {
        if (plan != null
                && plan.standbyFilter() != null
                && catalogClient.readLatest().resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "plan.standby_filter needs feature level 2; omit it, or run 'gngtree cluster finalize-upgrade' first");
        }
    }

    @Override
    public BuildStatus getBuild(long buildId) {
        return catalogClient.readLatest().requireBuild(buildId).toStatus();
    }

    @Override
    public BuildProfile getBuildProfile(long buildId) {
        lease.awaitValidity();
        return profiler.collectProfile(buildId);
    }

    @Override
    public List<BuildStatus> listBuilds() {
        return catalogClient.readLatest().builds().values().stream()
                .map(Build::toStatus)
                .toList();
    }

    @Override
    public BuildStatus cancelBuild(long buildId, @Nullable String idempotencyKey) {
        Command command =
                new BuildCommands.FinishBuild(buildId, BuildState.CANCELLED, Build.Outcome.createUncommitted(null));
        writes.submitRequest(
                idempotencyKey,
                key -> new RequestCommands.ApplyOnce("cancel/" + key, "cancelling build " + buildId, command),
                "cancel",
                buildId);
        return node.getCatalog().requireBuild(buildId).toStatus();
    }
}
