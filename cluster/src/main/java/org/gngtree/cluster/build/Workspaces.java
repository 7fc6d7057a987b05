package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.storage.BlobStore;

/** The workspaces of this node. One is discarded once it is unused and its build has ended or gone quiet. */
final class Workspaces {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration REPAIR_IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final NodeContext node;
    private final BlobStore store;
    private final Map<BuildKey, Entry> entries = new LinkedHashMap<>();

    Workspaces(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
    }

    /** Serves {@code method} with the workspace of each request's build. */
    <Q extends BuildJob.Request, R> void registerHandler(RpcMethod<Q, R> method, BiFunction<Workspace, Q, R> handler) {
        node.rpc()
                .registerHandler(
                        method, request -> useWorkspace(request.job(), workspace -> handler.apply(workspace, request)));
    }

    <T> T useWorkspace(BuildJob job, Function<Workspace, T> action) {
        Catalog catalog = node.catalogClient().awaitRevision(job.revision());
        if (!job.repair() && !catalog.isOwnerActive(job.key().id())) {
            throw new ApiException(ErrorCode.CONFLICT, "build " + job.key().id() + " has ended");
        }
        if (!catalog.getBuildKey(job.key().id()).equals(job.key())) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "build " + job.key().id() + " has another input in the catalog of " + node.getName());
        }
        Entry entry;
        synchronized (this) {
            entry = entries.computeIfAbsent(job.key(), key -> new Entry(new Workspace(node, store, catalog, key.id())));
            entry.userCount++;
            entry.isRepair |= job.repair();
        }
        try {
            return action.apply(entry.workspace);
        } finally {
            synchronized (this) {
                entry.userCount--;
                entry.lastUseNanoTime = node.scheduler().getNanoTime();
            }
        }
    }

    void discardUnusedWorkspaces() {
        List<Workspace> discarded = new ArrayList<>();
        synchronized (this) {
            entries.entrySet()
                    .removeIf(entry -> isExpired(entry.getKey().id(), entry.getValue())
                            && discarded.add(entry.getValue().workspace));
        }
        discarded.forEach(workspace -> workspace.getShuffleStore().deleteFiles());
    }

    private boolean isExpired(long buildId, Entry entry) {
        if (entry.userCount > 0) {
            return false;
        }
        if (entry.isRepair) {
            return node.tasks().hasElapsed(entry.lastUseNanoTime, REPAIR_IDLE_TIMEOUT);
        }
        // A build that has yielded to another one must free its memory and scratch files.
        return !node.getCatalog().isOwnerActive(buildId)
                || node.getCatalog()
                        .findProgressingBuild()
                        .filter(build -> build.id() != buildId)
                        .isPresent()
                || node.tasks().hasElapsed(entry.lastUseNanoTime, IDLE_TIMEOUT);
    }

    private static final class Entry {
        private final Workspace workspace;
        private int userCount;
        private boolean isRepair;
        private long lastUseNanoTime;

        Entry(Workspace workspace) {
            this.workspace = workspace;
        }
    }
}
