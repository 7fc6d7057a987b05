package org.gngtree.cluster.build;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.gngtree.cluster.build.publish.CodebookStore;
import org.gngtree.cluster.build.publish.ShardBuilder;
import org.gngtree.cluster.build.shuffle.Shuffle;
import org.gngtree.cluster.build.source.HolderReport;
import org.gngtree.cluster.build.source.SourceChooser;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.build.source.SourcePlanner;
import org.gngtree.cluster.build.train.CheckpointStore;
import org.gngtree.cluster.build.train.LevelTrainer;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildProfiler;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.cluster.storage.PatchTransfer;
import org.gngtree.core.shuffle.WorkerShares;

/** The build components of a node. Every node has them: workers serve their requests, and the leader sends them. */
public final class BuildServices {
    final NodeContext node;

    final BlobTransfer transfer;
    final BlobReplicator replicator;
    final ManifestCache manifests;
    final EditCache edits;
    final VersionLoader versionLoader;
    final Workspaces workspaces;
    final SourceChooser sourceChooser;
    final Shuffle shuffle;
    final CheckpointStore checkpoints;
    final CodebookStore codebooks;
    final LevelTrainer levelTrainer;
    final ShardBuilder shardBuilder;
    final BuildRecorder recorder;
    final BuildProfiler profiler;
    final WorkerShares workerShares = new WorkerShares();
    private final List<SourcePlanner> sourcePlanners = new CopyOnWriteArrayList<>();

    public BuildServices(
            SourceFiles files,
            BlobTransfer transfer,
            BlobReplicator replicator,
            VersionLoader versionLoader,
            BuildRecorder recorder,
            BuildProfiler profiler) {
        this.recorder = recorder;
        this.profiler = profiler;
        this.node = files.node();
        BlobStore store = files.store();

        this.transfer = transfer;
        this.replicator = replicator;
        this.manifests = files.manifests();
        this.edits = files.edits();
        this.versionLoader = versionLoader;
        workspaces = new Workspaces(files);
        sourceChooser = new SourceChooser(files, () -> BuildSizing.computeMaxTaskBytes(node));
        shuffle = new Shuffle(node, store, workspaces, recorder);
        levelTrainer = new LevelTrainer(files, workspaces, recorder, workerShares);
        checkpoints = new CheckpointStore(node.scheduler(), transfer, replicator);
        codebooks = new CodebookStore(files, transfer, replicator);
        shardBuilder = new ShardBuilder(
                node,
                workspaces,
                store,
                transfer,
                replicator,
                new PatchTransfer(node, store, transfer, replicator),
                codebooks,
                shuffle,
                recorder,
                versionLoader);
    }

    /** Passes the reports to {@code planner} until it is removed. The builds of two terms can overlap. */
    void addSourcePlanner(SourcePlanner planner) {
        sourcePlanners.add(planner);
    }

    void removeSourcePlanner(SourcePlanner planner) {
        sourcePlanners.remove(planner);
    }

    /** Serves {@link HolderReport#METHOD}. */
    public long handleHolderReport(Leadership leadership, HolderReport report) {
        sourcePlanners.forEach(planner -> planner.handleReport(report));
        return leadership.getCatalog().revision();
    }

    /** Frees the memory and the scratch files of builds that have ended. */
    public void discardUnusedWorkspaces() {
        workspaces.discardUnusedWorkspaces();
        shardBuilder.trimBlocks();
        levelTrainer.discardObsoleteSamples(node.getCatalog());
    }
}
