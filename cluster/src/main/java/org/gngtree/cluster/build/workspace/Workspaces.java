package org.gngtree.cluster.build.workspace;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;

/** The workspaces of this node. One is discarded once it is unused and its build has ended or gone quiet. */
public final class Workspaces {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration REPAIR_IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final NodeContext node;
    private final SourceFiles files;
    private final Map<Key, Entry> entries = new LinkedHashMap<>();
    private final List<Consumer<Workspace>> startListeners = new ArrayList<>();

    public Workspaces(SourceFiles files) {
        this.node = files.node();
        this.files = files;
        registerHandler(
                SharedValues.READ_PIECE,
                (workspace, request) -> workspace.getValues().readPiece(request));
        registerHandler(
                ValueBroadcast.PUSH_PIECE,
                (workspace, piece) -> workspace.getValues().broadcast.receivePiece(piece));
    }

    /** Has {@code listener}, which must not block, called whenever this node starts to work on a running build. */
    public synchronized void addStartListener(Consumer<Workspace> listener) {
        startListeners.add(listener);
    }

    /** Serves {@code method} with the workspace of each request's build. */
    public <Q extends BuildJob.Request, R> void registerHandler(
            RpcMethod<Q, R> method, BiFunction<Workspace, Q, R> handler) {
        node.rpc()
                .registerHandler(
                        method, request -> useWorkspace(request.job(), workspace -> handler.apply(workspace, request)));
    }

    public <T> T useWorkspace(BuildJob job, Function<Workspace, T> action) {
        Catalog catalog = node.catalogClient().awaitRevision(job.revision());
        job.checkActive(catalog);
        if (!catalog.getBuildKey(job.key().id()).equals(job.key())) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "build " + job.key().id() + " has another input in the catalog of " + node.getName());
        }
        Entry entry;
        synchronized (this) {
            entry = entries.computeIfAbsent(
                    new Key(
                            job.key(),
                            catalog.findHistoryId(),
                            countCompactions(catalog, job.key().id())),
                    _ -> new Entry(createWorkspace(catalog, job)));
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

    public void discardUnusedWorkspaces() {
        List<Workspace> discarded = new ArrayList<>();
        synchronized (this) {
            entries.entrySet()
                    .removeIf(entry -> isExpired(entry.getKey().build.id(), entry.getValue())
                            && discarded.add(entry.getValue().workspace));
        }
        discarded.forEach(Workspace::discardState);
    }

    private Workspace createWorkspace(Catalog catalog, BuildJob job) {
        Workspace workspace = new Workspace(
                files, job.key().id(), BuildInput.fromCatalog(catalog, job.key().id()));
        if (!job.repair()) {
            startListeners.forEach(listener -> listener.accept(workspace));
        }
        return workspace;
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

    /** Returns a number that changes when the chunks of build {@code buildId} may have been replaced. */
    public static long countCompactions(Catalog catalog, long buildId) {
        return catalog.requireDataset(
                        catalog.requireBuild(buildId).specification().dataset())
                .input()
                .edits()
                .compactionCount();
    }

    /** After a forced recovery, a partition index of the same build can denote other rows. A compaction during a repair replaces their files. */
    private record Key(BuildKey build, String historyId, long compactionCount) {}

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
