package org.gngtree.cluster.build;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.VersionLoader;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.ShardWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Builds one shard on a worker: pulls its rows, builds its subtrees, writes the file and replicates it. */
final class ShardBuilder {
    private static final RpcMethod<Request, Result> BUILD_SHARD = RpcMethod.define(
            "build.shard", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, Request.class, Result.class);

    private final NodeContext node;
    private final BlobReplicator replicator;
    private final RowExchange rowExchange;
    private final Semaphore memoryPermits;
    private final BuildRecorder recorder;
    private final VersionLoader versionLoader;

    ShardBuilder(
            NodeContext node,
            Workspaces workspaces,
            BlobReplicator replicator,
            RowExchange rowExchange,
            Semaphore memoryPermits,
            BuildRecorder recorder,
            VersionLoader versionLoader) {

        this.node = node;
        this.replicator = replicator;
        this.rowExchange = rowExchange;
        this.memoryPermits = memoryPermits;
        this.recorder = recorder;
        this.versionLoader = versionLoader;
        workspaces.registerHandler(BUILD_SHARD, this::handleRequest);
    }

    /**
     * Has {@code worker} build a shard of the published {@code plan}.
     *
     * @param expectedBlob the file to reproduce on that worker alone; null for a new, replicated shard
     */
    Result requestShard(
            String worker, BuildJob job, UpperTree tree, ShardPlan plan, int shardIndex, @Nullable Blob expectedBlob) {
        int[] treeNodeIds = plan.getTreeNodeIds(shardIndex);
        List<NodeSpec> specs =
                Arrays.stream(treeNodeIds).mapToObj(tree::getSpec).toList();
        return node.peers()
                .callNode(
                        worker,
                        BUILD_SHARD,
                        new Request(job, tree.getLevels().size(), shardIndex, treeNodeIds, specs, expectedBlob));
    }

    private Result handleRequest(Workspace workspace, Request request) {
        Memoizer<Integer, Result> results = workspace.getShardResults();
        results.findValue(request.shardIndex())
                .filter(previous -> !workspace.getStore().checkBlob(previous.blob(), Scheduler.WorkClass.DISK))
                .ifPresent(previous -> results.removeKeys(index -> index == request.shardIndex()));
        Result result = results.getValue(
                request.shardIndex(), () -> Tasks.runWithPermit(memoryPermits, () -> buildShard(workspace, request)));
        if (request.expectedBlob() != null) {
            return result;
        }
        Blob replicated = recordStep(request, "Replicate", () -> replicateShard(workspace, request, result.blob()));
        return new Result(replicated, result.summary());
    }

    private Blob replicateShard(Workspace workspace, Request request, Blob localBlob) {
        if (workspace.getPlan().replication() != ExecutionPlan.Replication.BUILD_ON_EACH) {
            return replicator.replicateLocalBlob(localBlob);
        }
        return replicator.replicateLocalBlob(
                localBlob,
                (target, blob) ->
                        node.peers().callNode(target, BUILD_SHARD, request.forwardFrom(node.getName(), blob)));
    }

    private <T> T recordStep(Request request, String step, Supplier<T> work) {
        return recorder.recordSpan(request.getOwnerId(), step + " shard " + request.shardIndex(), work);
    }

    private Result buildShard(Workspace workspace, Request request) {
        BuildJob job = request.job();
        workspace.getValues().getLevels(job, request.levelCount());
        workspace.getValues().getShardMap(job);
        String name = job.key().getShardName(request.shardIndex());
        long rowCount = request.specs().stream().mapToLong(NodeSpec::rowCount).sum();
        long expectedBytes =
                BuildSizing.estimateShardBytes(workspace.getParameters(), rowCount, workspace.getDimension());
        try (TemporaryFile file = workspace.getStore().createTemporaryFile(expectedBytes)) {
            List<Subtree> subtrees = buildSubtrees(workspace, request);
            ShardSummary summary = recordStep(
                    request,
                    "Write",
                    () -> file.writeContents(
                            Scheduler.WorkClass.BACKGROUND, output -> ShardWriter.write(output, name, subtrees)));
            Blob expectedBlob = request.expectedBlob();
            if (expectedBlob != null && !file.matchesBlob(expectedBlob)) {
                throw new IllegalStateException("the rebuilt shard " + name + " differs from the original");
            }
            if (expectedBlob == null) {
                versionLoader.markBuiltShard(name);
            }
            return new Result(recordStep(request, "Sync", () -> file.commitAs(name)), summary.toBytes());
        }
    }

    private List<Subtree> buildSubtrees(Workspace workspace, Request request) {
        List<RowBlock> blocks = request.specs().stream()
                .map(spec -> new RowBlock(workspace.getDimension(), Math.toIntExact(spec.rowCount())))
                .toList();
        recordStep(request, "Pull", () -> {
            rowExchange.pullShard(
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
                                    () -> SubtreeBuilder.build(workspace.getParameters(), spec, rows));
                }));
    }

    /** A stored shard and its encoded {@link ShardSummary}. */
    record Result(Blob blob, byte[] summary) {}

    private record Request(
            BuildJob job,
            int levelCount,
            int shardIndex,
            int[] treeNodeIds,
            List<NodeSpec> specs,
            @Nullable Blob expectedBlob)
            implements BuildJob.Request {
        Request forwardFrom(String sender, Blob builtBlob) {
            return new Request(job.forwardFrom(sender), levelCount, shardIndex, treeNodeIds, specs, builtBlob);
        }
    }
}
