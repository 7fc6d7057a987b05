package org.gngtree.cluster.build.shuffle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.shard.ShardAncestry;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.shuffle.SubtreePlacement;
import org.gngtree.core.shuffle.WorkerShares;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Divides the subtrees of a build among the workers, and each worker's among shards. See journal/subtree-placement.md. */
public final class ShardPlanner {
    private static final int SCATTERED_REGION_COUNT = 8;

    /** The pass measures a worker's speed only if it read for this long. */
    private static final Duration MIN_MEASURED_DURATION = Duration.ofSeconds(1);

    private ShardPlanner() {}

    /** Returns the layout for the workers that accept tasks now, or throws if there are none. */
    public static ShardLayout createLayout(
            NodeContext node, BuildInput input, UpperTree tree, RowAssignment assignment, ShardAncestry ancestry) {
        List<String> workers = node.peers().listTargetWorkers();
        if (workers.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        int[] treeNodeIds = tree.getSubtreeNodeIds();
        int[] subtreeByNodeId = new int[tree.getTreeNodeCount()];
        IntStream.range(0, treeNodeIds.length).forEach(subtree -> subtreeByNodeId[treeNodeIds[subtree]] = subtree);
        SubtreePlacement placement = new SubtreePlacement(
                Arrays.stream(treeNodeIds)
                        .mapToLong(treeNodeId -> tree.getSpec(treeNodeId).rowCount())
                        .toArray(),
                computeWeights(node.getCatalog(), workers, assignment, input.computeLoadLimit(workers.size())));
        for (int worker = 0; worker < workers.size(); worker++) {
            NodeStatistics counts = assignment.decodeCounts(workers.get(worker));
            for (int treeNodeId : counts.listTreeNodeIds()) {
                placement.addLocalRows(subtreeByNodeId[treeNodeId], worker, counts.getRowCount(treeNodeId));
            }
        }
        int regionCount = input.plan().placement() == ExecutionPlan.Placement.SCATTERED ? SCATTERED_REGION_COUNT : 1;
        RowGroups groups = RowGroups.sort(placement.placeSubtrees(regionCount), workers.size(), treeNodeIds, 0);
        List<int[]> shards = new ArrayList<>();
        List<String> builders = new ArrayList<>();
        for (int worker = 0; worker < workers.size(); worker++) {
            int[] ownNodeIds =
                    Arrays.copyOfRange(groups.getRowIndexes(), groups.getStart(worker), groups.getStart(worker + 1));
            shards.addAll(ancestry.packSubtrees(ownNodeIds, input.subtreeRowLimit()));
            builders.addAll(Collections.nCopies(shards.size() - builders.size(), workers.get(worker)));
        }
        return ShardLayout.fromPlan(ShardPlan.fromShards(tree, shards), builders);
    }

    private static double[] computeWeights(
            Catalog catalog, List<String> workers, RowAssignment assignment, double loadLimit) {
        double[] speeds = workers.stream()
                .mapToDouble(worker -> measureSpeed(
                        catalog.members().get(worker), assignment.getWorkers().get(worker)))
                .toArray();
        double[] heldRowCounts = workers.stream()
                .map(worker -> assignment.getWorkers().get(worker))
                .mapToDouble(summary -> summary == null ? 0 : summary.clusteredRowCount())
                .toArray();
        return WorkerShares.computeWeights(speeds, heldRowCounts, loadLimit);
    }

    /** Returns rows per nanosecond, or 0 if that is unknown. */
    private static double measureSpeed(@Nullable Member member, @Nullable WorkerSummary summary) {
        return member == null || summary == null || summary.readNanos() < MIN_MEASURED_DURATION.toNanos()
                ? 0
                : (double) summary.readRowCount() * member.taskSlotCount() / summary.readNanos();
    }
}
