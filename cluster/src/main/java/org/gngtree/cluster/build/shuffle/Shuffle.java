package org.gngtree.cluster.build.shuffle;

import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ReduceTree;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.tree.UpperTree;

/** Moves the rows of a build between workers. */
public final class Shuffle {
    private final RowExchange exchange;
    private final ReduceTree<SortTask.Arguments, InputChecksum> sorter;

    public Shuffle(NodeContext node, BlobStore store, Workspaces workspaces, BuildRecorder recorder) {
        exchange = new RowExchange(node, store, workspaces);
        PeerConnector connector = new PeerConnector(node);
        sorter = new ReduceTree<>(node, workspaces, recorder, new SortTask(exchange));
        workspaces.addStartListener(_ -> connector.openConnections());
    }

    /**
     * Sorts all partitions by shard, and returns the input's checksums. No pull starts earlier, because hundreds of waiting
     * calls delay the slowest sort; see journal/stragglers.md.
     */
    public InputChecksum sortPartitions(Workspace workspace, BuildJob job, UpperTree tree, ShardPlan plan) {
        if (plan.getShardCount() == 0) {
            return InputChecksum.EMPTY;
        }
        return sorter.reduceAll(
                workspace, job, new SortTask.Arguments(tree.getLevels().size()));
    }

    /** Adds the sample of each of the open {@code treeNodeIds} to {@code collector}. */
    public void pullSamples(
            Workspace workspace, BuildJob job, int levelCount, int[] treeNodeIds, RowSegments.Collector collector) {
        PullRequest request =
                new PullRequest(job, levelCount, workspace.getInput().listPartitionIndexes(), treeNodeIds);
        exchange.pullRows(workspace, PullKind.SAMPLE, request, collector::addSegments);
    }

    /** Adds the rows of a shard to {@code collector}. */
    public void pullShard(
            Workspace workspace, BuildJob job, int levelCount, int shardIndex, RowSegments.Collector collector) {
        PullRequest request =
                new PullRequest(job, levelCount, workspace.getInput().listPartitionIndexes(), new int[] {shardIndex});
        exchange.pullRows(workspace, PullKind.SHARD, request, collector::addSegments);
    }
}
