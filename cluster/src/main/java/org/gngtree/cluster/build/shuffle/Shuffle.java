package org.gngtree.cluster.build.shuffle;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.build.source.SourcePlanner;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.ReduceTree;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.shuffle.ShardRows;
import org.gngtree.core.tree.Level;

/** Assigns the rows of a build to its subtrees, and moves them to the workers that build those. See journal/bucketed-shuffle.md. */
public final class Shuffle {
    private final NodeContext node;
    private final ReduceTree<Integer, RowAssignment> sorter;
    private final SubtreePuller puller;
    private final ReplacementScanner scanner;
    private final RowFileSorter rowFileSorter;

    public Shuffle(NodeContext node, BlobStore store, Workspaces workspaces, BuildRecorder recorder) {
        this.node = node;
        RunStores stores = new RunStores(node, store);
        sorter = new ReduceTree<>(node, workspaces, recorder, new SortTask(node, stores));
        puller = new SubtreePuller(node, new SubtreeSource(node, workspaces, stores));
        BatchSorter batchSorter = new BatchSorter(node, stores, recorder);
        scanner = new ReplacementScanner(node, workspaces, batchSorter);
        rowFileSorter = new RowFileSorter(node, workspaces, batchSorter);
        PeerConnector connector = new PeerConnector(node);
        workspaces.addStartListener(connector::openConnections);
    }

    /**
     * Has the workers read all partitions of {@code job} once, and sort the rows by their node below {@code levels}. The leader remembers the
     * last result. No pull starts earlier, because hundreds of waiting calls delay the slowest sort; see journal/stragglers.md.
     */
    public RowAssignment assignRows(Workspace workspace, BuildJob job, List<Level> levels, SourcePlanner planner) {
        workspace.getValues().publishLevels(levels);
        Memoizer<PassKey, RowAssignment> results =
                workspace.getStageState(Passes.class, () -> new Passes(new Memoizer<>())).results;
        PassKey key = new PassKey(levels.size(), job.sourceGeneration(), planner);
        results.removeKeys(other -> !other.equals(key));
        return results.getValue(key, () -> runPass(workspace, job, levels.size(), planner));
    }

    /** The dispatcher of the chunk slices also runs the scan for the replacements, so that idle replicas relieve the peers of a lost worker. */
    private RowAssignment runPass(Workspace workspace, BuildJob job, int levelCount, SourcePlanner planner) {
        CompletableFuture<Boolean> scanEnd = new CompletableFuture<>();
        planner.monitorScan(job.sourceGeneration(), () -> scanEnd);
        try {
            if (workspace.getSources(job).listPartitionIndexes().isEmpty()) {
                return RowAssignment.EMPTY;
            }
            return sorter.reduceAll(workspace, job, levelCount, dispatch -> {
                var _ = dispatch.whenComplete((_, _) -> scanEnd.complete(true));
                rowFileSorter.sortRowFiles(workspace, job, levelCount, planner);
            });
        } finally {
            scanEnd.complete(true);
        }
    }

    /** Has the workers start to sort the replacements that the generation of {@code job} has added, and tells {@code planner} the end. */
    public void startScan(BuildJob job, int levelCount, SourcePlanner planner) {
        planner.monitorScan(job.sourceGeneration(), () -> scanner.startScan(job, levelCount));
    }

    /**
     * Adds the rows of the subtrees {@code treeNodeIds} to {@code collector}. A partition that has not been sorted is sorted on demand.
     *
     * @param emptyPartitions the indexes of partitions that have none of these rows
     */
    public void pullSubtrees(
            Workspace workspace,
            BuildJob job,
            int levelCount,
            int[] treeNodeIds,
            BitSet emptyPartitions,
            ShardRows collector) {
        // The sources fetch the levels from this node.
        workspace.getValues().getLevels(job, levelCount);
        List<Integer> partitions = workspace.getSources(job).listPartitionIndexes().stream()
                .filter(index -> !emptyPartitions.get(index))
                .toList();
        try {
            puller.pullRows(
                    workspace,
                    new SubtreeRequest(job.forwardFrom(node.getName()), levelCount, partitions, treeNodeIds, null),
                    collector);
        } finally {
            ReplyPrefetcher.getInstance(node, workspace).removeShard(treeNodeIds);
        }
        ReplyPrefetcher.getInstance(node, workspace).prefetchNextShard(job.forwardFrom(node.getName()));
    }

    /** Lets the following pulls share their calls. Each of {@code shards} has the tree node ids of a later {@link #pullSubtrees} on this worker. */
    public void announcePulls(Workspace workspace, List<int[]> shards) {
        ReplyPrefetcher.getInstance(node, workspace).addShards(shards);
    }

    /** {@code planner} belongs to one term, and the workspace outlives that. See journal/K910-pass-of-an-earlier-term.md. */
    private record PassKey(int levelCount, int sourceGeneration, SourcePlanner planner) {}

    private record Passes(Memoizer<PassKey, RowAssignment> results) implements Workspace.StageState {}
}
