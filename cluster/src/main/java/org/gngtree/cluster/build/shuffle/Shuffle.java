package org.gngtree.cluster.build.shuffle;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ReduceTree;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.tree.UpperTree;

/** Moves the rows of a build between workers, with the {@link ShufflePlan} that the build names. */
public final class Shuffle {
    private final NodeContext node;
    private final ShufflePlan pullPlan;
    private final ShufflePlan pushPlan;
    private final ShufflePlan twoHopPlan;
    private final ReduceTree<SortTask.Arguments, InputChecksum> sorter;

    public Shuffle(NodeContext node, BlobStore store, Workspaces workspaces, BuildRecorder recorder) {
        this.node = node;
        RowExchange exchange = new RowExchange(node, store, workspaces);
        PeerConnector connector = new PeerConnector(node);
        pullPlan = new PullShuffle(exchange, connector);
        pushPlan = new PushShuffle(node, store, workspaces, exchange, connector);
        twoHopPlan = new TwoHopShuffle(node, workspaces, exchange);
        sorter = new ReduceTree<>(node, workspaces, recorder, new SortTask(exchange, this::selectPlan));
        workspaces.addStartListener(workspace -> selectPlan(workspace).prepareWorker());
    }

    /**
     * Sorts all partitions by shard, and returns the input's checksums. No pull starts earlier, because hundreds of waiting
     * calls delay the slowest sort; see journal/stragglers.md.
     */
    public InputChecksum sortPartitions(Workspace workspace, BuildJob job, UpperTree tree, ShardPlan plan) {
        if (plan.getShardCount() == 0) {
            return InputChecksum.EMPTY;
        }
        List<String> builders = fixesBuilders(workspace) ? planBuilders(plan) : List.of();
        return sorter.reduceAll(
                workspace, job, new SortTask.Arguments(tree.getLevels().size(), builders));
    }

    /** Returns whether a shard should stay with the worker to which the dispatcher first gives it. */
    public boolean fixesBuilders(Workspace workspace) {
        return selectPlan(workspace).fixesBuilders();
    }

    /** Adds the sample of each of the open {@code treeNodeIds} to {@code collector}. */
    public void pullSamples(
            Workspace workspace, BuildJob job, int levelCount, int[] treeNodeIds, RowSegments.Collector collector) {
        PullRequest request =
                new PullRequest(job, levelCount, workspace.getInput().listPartitionIndexes(), treeNodeIds);
        selectPlan(workspace).pullRows(workspace, PullKind.SAMPLE, request, collector::addSegments);
    }

    /** Adds the rows of a shard to {@code collector}. */
    public void pullShard(
            Workspace workspace, BuildJob job, int levelCount, int shardIndex, RowSegments.Collector collector) {
        PullRequest request =
                new PullRequest(job, levelCount, workspace.getInput().listPartitionIndexes(), new int[] {shardIndex});
        selectPlan(workspace).pullRows(workspace, PullKind.SHARD, request, collector::addSegments);
    }

    private ShufflePlan selectPlan(Workspace workspace) {
        return switch (Objects.requireNonNullElse(workspace.getInput().plan().shuffle(), ExecutionPlan.Shuffle.PULL)) {
            case PULL -> pullPlan;
            case PUSH -> pushPlan;
            case TWO_HOP -> twoHopPlan;
        };
    }

    /** Returns the worker to which the dispatcher will give each shard. */
    private List<String> planBuilders(ShardPlan plan) {
        List<Integer> indexes = IntStream.range(0, plan.getShardCount()).boxed().toList();
        return indexes.stream()
                .map(TaskDispatcher.assignTasks(
                        indexes, plan::getRowCount, node.peers().listTargetWorkers())::get)
                .toList();
    }
}
