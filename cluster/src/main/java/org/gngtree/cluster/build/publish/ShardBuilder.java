package org.gngtree.cluster.build.publish;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.shuffle.Shuffle;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.PatchTransfer;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.ShardRows;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Builds one shard on a worker: pulls its rows, builds its subtrees, writes its files and replicates the index file. */
public final class ShardBuilder {
    private final NodeContext node;
    private final BlobStore store;
    private final Shuffle shuffle;
    private final BuildRecorder recorder;
    private final ShardBlockPool blockPool;
    private final ShardStorer.Services storerServices;

    public ShardBuilder(
            NodeContext node,
            Workspaces workspaces,
            BlobStore store,
            BlobTransfer transfer,
            BlobReplicator replicator,
            PatchTransfer patches,
            CodebookStore codebooks,
            Shuffle shuffle,
            BuildRecorder recorder,
            VersionLoader versionLoader) {

        this.node = node;
        this.store = store;
        this.shuffle = shuffle;
        this.recorder = recorder;
        blockPool = new ShardBlockPool(node.memory(), node.getTaskSlotCount(), node.workCounters());
        versionLoader.setMemoryReleaser(blockPool::dropBlocks);
        storerServices = new ShardStorer.Services(
                node, store, transfer, replicator, patches, codebooks, recorder, versionLoader);
        workspaces.registerHandler(ShardRequest.METHOD, this::handleRequest);
    }

    /** Releases the row blocks of earlier shards as far as other work needs their memory. Call it every few seconds. */
    public void trimBlocks() {
        blockPool.trimBlocks();
    }

    /**
     * Has {@code worker} build a shard of {@code plan}. The levels of {@code tree} must be published.
     *
     * @param expectedBlob the file to reproduce on that worker alone; null for a new, replicated shard
     */
    public ShardResult requestShard(
            String worker,
            BuildJob job,
            UpperTree tree,
            ShardPlan plan,
            int shardIndex,
            PullHints hints,
            @Nullable ParentShard parent,
            @Nullable Blob expectedBlob) {
        int[] treeNodeIds = plan.getTreeNodeIds(shardIndex);
        List<NodeSpec> specs =
                Arrays.stream(treeNodeIds).mapToObj(tree::getSpec).toList();
        return node.peers()
                .callNode(
                        worker,
                        ShardRequest.METHOD,
                        new ShardRequest(
                                job,
                                tree.getLevels().size(),
                                shardIndex,
                                treeNodeIds,
                                specs,
                                hints,
                                parent,
                                expectedBlob));
    }

    private ShardResult handleRequest(Workspace workspace, ShardRequest request) {
        StoredShards stored = workspace.getStageState(
                StoredShards.class, () -> new StoredShards(new Memoizer<>(), new ConcurrentHashMap<>()));
        Memoizer<Integer, ShardResult> results = stored.results;
        results.findValue(request.shardIndex())
                .filter(previous -> !store.checkBlob(previous.blob(), Scheduler.WorkClass.DISK))
                .ifPresent(previous -> results.removeKeys(index -> index == request.shardIndex()));
        // A new leader restores only the lost replicas. If it asks again, that has failed.
        Reply lastReply = stored.replies.remove(request.shardIndex());
        if (lastReply != null
                && !lastReply.leader.equals(request.job().sender())
                && request.expectedBlob() == null
                && results.findValue(request.shardIndex()).isPresent()) {
            return stored.recordReply(request, lastReply.result);
        }
        try (ShardStorer storer = new ShardStorer(storerServices, workspace.getInput(), request)) {
            ShardResult result = results.getValue(
                    request.shardIndex(),
                    () -> storer.storeShard(
                            blockPool,
                            rows -> pullRows(workspace, request, rows),
                            rows -> buildSubtrees(workspace, request, rows)));
            return request.expectedBlob() == null
                    ? stored.recordReply(
                            request, new ShardResult(storer.replicateIndex(result.blob()), result.summary()))
                    : result;
        }
    }

    private <T> T recordStep(ShardRequest request, String step, Supplier<T> work) {
        return recorder.recordSpan(request.getOwnerId(), step + " shard " + request.shardIndex(), work);
    }

    private void pullRows(Workspace workspace, ShardRequest request, ShardRows rows) {
        recordStep(request, "Pull", () -> {
            shuffle.announcePulls(workspace, request.hints().queuedShards());
            shuffle.pullSubtrees(
                    workspace,
                    request.job(),
                    request.levelCount(),
                    request.treeNodeIds(),
                    BitSet.valueOf(request.hints().emptyPartitions()),
                    rows);
            return true;
        });
    }

    private List<Subtree> buildSubtrees(Workspace workspace, ShardRequest request, ShardRows rows) {
        List<Integer> indexes =
                IntStream.range(0, request.specs().size()).boxed().toList();
        return recordStep(
                request,
                "Build",
                () -> node.tasks()
                        .mapParallel(
                                indexes,
                                node.scheduler().getCoreCount(),
                                index -> node.scheduler()
                                        .runWork(
                                                Scheduler.WorkClass.BACKGROUND,
                                                () -> rows.buildSubtree(
                                                        workspace.getInput().parameters(), index))));
    }

    /** The shards that this worker has stored for one build, by index. */
    private record StoredShards(Memoizer<Integer, ShardResult> results, Map<Integer, Reply> replies)
            implements Workspace.StageState {
        ShardResult recordReply(ShardRequest request, ShardResult result) {
            replies.put(request.shardIndex(), new Reply(request.job().sender(), result));
            return result;
        }
    }

    /** {@code result} has the replicas of which {@code leader} was told. */
    private record Reply(String leader, ShardResult result) {}
}
