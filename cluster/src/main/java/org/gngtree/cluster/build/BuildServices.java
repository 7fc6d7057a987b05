package org.gngtree.cluster.build;

import java.util.concurrent.Semaphore;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildProfiler;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.VersionLoader;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ManifestCache;

/** The build components of a node. Every node has them: workers serve their requests, and the leader sends them. */
public final class BuildServices {
    final NodeContext node;
    final BlobStore store;
    final BlobTransfer transfer;
    final BlobReplicator replicator;
    final ManifestCache manifests;
    final VersionLoader versionLoader;
    final Workspaces workspaces;
    final ReduceTree reduceTree;
    final LevelTrainer levelTrainer;
    final ShardBuilder shardBuilder;
    final BuildRecorder recorder;
    final BuildProfiler profiler;

    public BuildServices(
            NodeContext node,
            BlobStore store,
            BlobTransfer transfer,
            BlobReplicator replicator,
            ManifestCache manifests,
            VersionLoader versionLoader,
            BuildRecorder recorder,
            BuildProfiler profiler) {
        this.recorder = recorder;
        this.profiler = profiler;
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.replicator = replicator;
        this.manifests = manifests;
        this.versionLoader = versionLoader;
        workspaces = new Workspaces(node, store);
        workspaces.registerHandler(
                SharedValues.READ_PIECE,
                (workspace, request) -> workspace.getValues().readPiece(request));
        Semaphore memoryPermits = new Semaphore(node.getTaskSlotCount(), true);
        RowExchange rowExchange = new RowExchange(node, workspaces);
        reduceTree = new ReduceTree(node, workspaces, recorder);
        levelTrainer = new LevelTrainer(node, workspaces, reduceTree, rowExchange, memoryPermits, recorder);
        shardBuilder =
                new ShardBuilder(node, workspaces, replicator, rowExchange, memoryPermits, recorder, versionLoader);
    }

    /** Frees the memory and the scratch files of builds that have ended. */
    public void discardUnusedWorkspaces() {
        workspaces.discardUnusedWorkspaces();
    }
}
