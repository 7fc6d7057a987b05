package org.gngtree.cluster.build.publish;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.shuffle.Shuffle;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.TaskSlots;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.frames.FrameEncoder;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Builds one shard on a worker: pulls its rows, builds its subtrees, writes its files and replicates the index file. */
public final class ShardBuilder {
    private final NodeContext node;
    private final BlobStore store;
    private final BlobReplicator replicator;
    private final Shuffle shuffle;
    private final BuildRecorder recorder;
    private final VersionLoader versionLoader;

    public ShardBuilder(
            NodeContext node,
            Workspaces workspaces,
            BlobStore store,
            BlobReplicator replicator,
            Shuffle shuffle,
            BuildRecorder recorder,
            VersionLoader versionLoader) {

        this.node = node;
        this.store = store;
        this.replicator = replicator;
        this.shuffle = shuffle;
        this.recorder = recorder;
        this.versionLoader = versionLoader;
        workspaces.registerHandler(ShardRequest.METHOD, this::handleRequest);
    }

    /**
     * Has {@code worker} build a shard of the published {@code plan}.
     *
     * @param expectedBlob the file to reproduce on that worker alone; null for a new, replicated shard
     */
    public ShardResult requestShard(
            String worker, BuildJob job, UpperTree tree, ShardPlan plan, int shardIndex, @Nullable Blob expectedBlob) {
        int[] treeNodeIds = plan.getTreeNodeIds(shardIndex);
        List<NodeSpec> specs =
                Arrays.stream(treeNodeIds).mapToObj(tree::getSpec).toList();
        return node.peers()
                .callNode(
                        worker,
                        ShardRequest.METHOD,
                        new ShardRequest(job, tree.getLevels().size(), shardIndex, treeNodeIds, specs, expectedBlob));
    }

    private ShardResult handleRequest(Workspace workspace, ShardRequest request) {
        Memoizer<Integer, ShardResult> results = workspace
                .getStageState(StoredShards.class, () -> new StoredShards(new Memoizer<>()))
                .results();
        results.findValue(request.shardIndex())
                .filter(previous -> !store.checkBlob(previous.blob(), Scheduler.WorkClass.DISK))
                .ifPresent(previous -> results.removeKeys(index -> index == request.shardIndex()));
        long taskBytes = BuildSizing.estimateSubtreeBytes(
                        workspace.getInput().parameters(),
                        countRows(request),
                        workspace.getInput().dimension())
                + workspace.getInput().columns().estimateMemoryBytes(countRows(request));
        ShardResult result = results.getValue(
                request.shardIndex(),
                () -> TaskSlots.runInSlot(
                        node, MemoryPool.BUILD_TASKS, taskBytes, () -> buildShard(workspace, request)));
        if (request.expectedBlob() != null) {
            return result;
        }
        Blob replicated = recordStep(request, "Replicate", () -> replicator.replicateLocalBlob(result.blob()));
        return new ShardResult(replicated, result.summary());
    }

    private static long countRows(ShardRequest request) {
        return request.specs().stream().mapToLong(NodeSpec::rowCount).sum();
    }

    private <T> T recordStep(ShardRequest request, String step, Supplier<T> work) {
        return recorder.recordSpan(request.getOwnerId(), step + " shard " + request.shardIndex(), work);
    }

    private ShardResult buildShard(Workspace workspace, ShardRequest request) {
        BuildJob job = request.job();
        workspace.getValues().getLevels(job, request.levelCount());
        workspace.getValues().getShardMap(job);
        String name = job.key().getIndexName(request.shardIndex());
        long expectedBytes = BuildSizing.estimateIndexBytes(
                        workspace.getInput().parameters(),
                        countRows(request),
                        workspace.getInput().dimension())
                + workspace.getInput().columns().estimateEncodedBytes(countRows(request));
        Build build = node.getCatalog().requireBuild(job.key().id());
        try (TemporaryFile file = store.createTemporaryFile(expectedBytes);
                ShardFiles files =
                        new ShardFiles(store, build, name, expectedBytes, buildSubtrees(workspace, request))) {
            ShardSummary summary = recordStep(
                    request,
                    "Write",
                    () -> files.writeFiles(
                            file,
                            new FrameEncoder(workspace.getInput().columns().columns()),
                            node.memory()));
            Blob expectedBlob = request.expectedBlob();
            if (expectedBlob != null && !file.matchesBlob(expectedBlob)) {
                throw new IllegalStateException("the rebuilt index file " + name + " differs from the original");
            }
            if (expectedBlob == null) {
                versionLoader.markBuiltShard(name);
            }
            Blob blob = recordStep(request, "Sync", () -> {
                Blob index = file.commitAs(name);
                files.commitCacheFiles();
                return index;
            });
            return new ShardResult(blob, summary.toBytes());
        }
    }

    private List<Subtree> buildSubtrees(Workspace workspace, ShardRequest request) {
        List<RowBlock> blocks = request.specs().stream()
                .map(spec -> new RowBlock(workspace.getInput().dimension(), Math.toIntExact(spec.rowCount())))
                .toList();
        recordStep(request, "Pull", () -> {
            shuffle.pullShard(
                    workspace,
                    request.job(),
                    request.levelCount(),
                    request.shardIndex(),
                    new RowSegments.Collector(request.treeNodeIds(), blocks));
            return true;
        });

        List<Integer> indexes = IntStream.range(0, blocks.size()).boxed().toList();
        return recordStep(
                request,
                "Build",
                () -> node.tasks().mapParallel(indexes, node.scheduler().getCoreCount(), index -> {
                    NodeSpec spec = request.specs().get(index);
                    RowBlock rows = blocks.get(index);

                    if (rows.getRowCount() != spec.rowCount()) {
                        throw new IllegalStateException(
                                "the shuffle delivered " + rows.getRowCount() + " rows for " + spec);
                    }
                    return node.scheduler()
                            .runWork(
                                    Scheduler.WorkClass.BACKGROUND,
                                    () -> SubtreeBuilder.build(
                                            workspace.getInput().parameters(), spec, rows));
                }));
    }

    /** The shards that this worker has stored for one build, by index. */
    private record StoredShards(Memoizer<Integer, ShardResult> results) implements Workspace.StageState {}
}
