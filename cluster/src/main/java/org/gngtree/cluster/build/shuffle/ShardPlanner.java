package org.gngtree.cluster.build.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildInput;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.dispatch.TaskSpec;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.shard.ShardAncestry;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.MoveCosts;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.core.shuffle.SubtreeOrder;
import org.gngtree.core.shuffle.SubtreePlacement;
import org.gngtree.core.shuffle.WorkerShares;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the subtrees of a build among the workers, and each worker's among shards, by their speeds. See journal/subtree-placement.md
 * and journal/speed-placement.md.
 */
public final class ShardPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(ShardPlanner.class);

    private static final int SCATTERED_REGION_COUNT = 8;
    private static final int LOGGED_SHARE_COUNT = 8;

    /** A worker with a lower weight gets no standby replicas, which would take most of its time. */
    private static final double MIN_STANDBY_WEIGHT = 0.7;

    /** One in this many workers can be spared replicas for its weight, and as many as laggards. Each replica that one saves costs others nine times as much. */
    private static final int WORKERS_PER_SPARED_WORKER = 20;

    private final NodeContext node;
    private final WorkerShares shares;
    private final BuildInput input;
    private final RowAssignment assignment;
    private final Supplier<@Nullable BuildSources> sourceSupplier;

    /** {@code sourceSupplier} returns the latest sources of the build. */
    public ShardPlanner(
            NodeContext node,
            WorkerShares shares,
            BuildInput input,
            RowAssignment assignment,
            Supplier<@Nullable BuildSources> sourceSupplier) {
        this.node = node;
        this.shares = shares;
        this.input = input;
        this.assignment = assignment;
        this.sourceSupplier = sourceSupplier;
    }

    /** Returns the workers that should build shards now. A live holder is replaced for being slow, unless that has happened to most. */
    public List<String> listBuilders() {
        List<String> workers = node.peers().listTargetWorkers();
        BuildSources sources = sourceSupplier.get();
        Set<String> replacedHolders = sources == null ? Set.of() : sources.listReplacedHolders();
        List<String> timelyWorkers = workers.stream()
                .filter(worker -> !replacedHolders.contains(worker))
                .toList();
        return timelyWorkers.size() >= Math.max(Catalog.MAX_REPLICA_COUNT, workers.size() / 2 + 1)
                ? timelyWorkers
                : workers;
    }

    /** Returns the layout for the current {@link #listBuilders builders}, or throws if there are none. */
    public ShardLayout createLayout(UpperTree tree, ShardAncestry ancestry) {
        List<String> workers = listBuilders();
        if (workers.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        shares.addSamples(measurePass());
        int[] treeNodeIds = SubtreeOrder.sortByProximity(tree);
        int[] subtreeByNodeId = new int[tree.getTreeNodeCount()];
        IntStream.range(0, treeNodeIds.length).forEach(subtree -> subtreeByNodeId[treeNodeIds[subtree]] = subtree);
        double[] weights = computeWeights(workers);
        SubtreePlacement placement = new SubtreePlacement(
                Arrays.stream(treeNodeIds)
                        .mapToLong(treeNodeId -> tree.getSpec(treeNodeId).rowCount())
                        .toArray(),
                weights,
                input.computeLoadLimit(workers.size()));
        for (int worker = 0; worker < workers.size(); worker++) {
            NodeStatistics counts = assignment.decodeCounts(workers.get(worker));
            for (int treeNodeId : counts.listTreeNodeIds()) {
                placement.addLocalRows(subtreeByNodeId[treeNodeId], worker, counts.getRowCount(treeNodeId));
            }
        }
        int regionCount = input.plan().placement() == ExecutionPlan.Placement.SCATTERED ? SCATTERED_REGION_COUNT : 1;
        int[] workerBySubtree = placement.placeSubtrees(regionCount);
        // A shard lists its subtrees in the tree's own order.
        int[] storedNodeIds = tree.getSubtreeNodeIds();
        RowGroups groups = RowGroups.sort(
                Arrays.stream(storedNodeIds)
                        .map(treeNodeId -> workerBySubtree[subtreeByNodeId[treeNodeId]])
                        .toArray(),
                workers.size(),
                storedNodeIds,
                0);
        List<int[]> shards = new ArrayList<>();
        List<String> builders = new ArrayList<>();
        for (int worker = 0; worker < workers.size(); worker++) {
            int[] ownNodeIds =
                    Arrays.copyOfRange(groups.getRowIndexes(), groups.getStart(worker), groups.getStart(worker + 1));
            shards.addAll(ancestry.packSubtrees(ownNodeIds, input.subtreeRowLimit()));
            builders.addAll(Collections.nCopies(shards.size() - builders.size(), workers.get(worker)));
        }
        ShardPlan plan = ShardPlan.fromShards(tree, shards);
        LOG.info(
                "Planned {} shards that move {} rows; the smallest shares in percent are {}",
                shards.size(),
                assignment.countRows(plan, builders).movedRowCount(),
                sortByWeight(weights)
                        .limit(LOGGED_SHARE_COUNT)
                        .map(index -> workers.get(index) + "=" + Math.round(100 * weights[index]))
                        .toList());
        return ShardLayout.fromPlan(plan, builders);
    }

    /** Returns the task of each shard, weighted by its {@link MoveCosts cost} on its element of {@code builders}, which is empty without a layout. */
    public List<TaskSpec> createTasks(ShardPlan plan, List<String> builders) {
        long[] localCounts = Arrays.copyOf(assignment.countLocalRows(plan, builders), plan.getShardCount());
        return IntStream.range(0, plan.getShardCount())
                .mapToObj(index -> new TaskSpec(
                        index,
                        MoveCosts.computeBuildCost(plan.getRowCount(index), localCounts[index]),
                        builders.isEmpty() ? null : builders.get(index),
                        null))
                .toList();
    }

    /** Returns the function from the dispatcher's current laggards to the workers that should get no standby replica. */
    public UnaryOperator<List<String>> createSlowWorkerSelector() {
        recordExcludedWorkers();
        // A worker that is avoided now may become a target during the build.
        List<String> workers = node.getCatalog().listAcceptingWorkers().stream()
                .filter(worker -> !node.catalogClient().hasHeartbeatTimedOut(worker))
                .toList();
        double[] weights = computeWeights(workers);
        int maxCount = Math.ceilDiv(workers.size(), WORKERS_PER_SPARED_WORKER);
        List<String> slowWorkers = sortByWeight(weights)
                .filter(index -> weights[index] < MIN_STANDBY_WEIGHT)
                .limit(maxCount)
                .map(workers::get)
                .toList();
        return laggards -> Stream.concat(laggards.stream().limit(maxCount), slowWorkers.stream())
                .distinct()
                .toList();
    }

    /** Adds the dispatcher's {@code samples} of all shards to the shares of later builds, with the rows that each worker has sent as planned. */
    public void recordThroughputs(ShardPlan plan, List<String> builders, Map<String, WorkerShares.Sample> samples) {
        long[] localCounts = assignment.countLocalRows(plan, builders);
        Map<String, Long> keptCounts = new HashMap<>();
        IntStream.range(0, localCounts.length)
                .forEach(index -> keptCounts.merge(builders.get(index), localCounts[index], Long::sum));
        Map<String, WorkerShares.Sample> totals = new HashMap<>(samples);
        totals.replaceAll((worker, sample) -> new WorkerShares.Sample(
                sample.work()
                        + MoveCosts.EXPORT_COST
                                * (assignment.getClusteredRowCount(worker) - keptCounts.getOrDefault(worker, 0L)),
                sample.seconds()));
        shares.addSamples(totals);
        recordExcludedWorkers();
    }

    /** They have no rows in the next build, which would otherwise take them for new workers. */
    private void recordExcludedWorkers() {
        Set<String> builders = Set.copyOf(listBuilders());
        node.peers().listTargetWorkers().stream()
                .filter(worker -> !builders.contains(worker))
                .forEach(shares::markSlow);
    }

    /** Returns the indexes of {@code weights} from the smallest weight up. */
    private static Stream<Integer> sortByWeight(double[] weights) {
        return IntStream.range(0, weights.length).boxed().sorted(Comparator.comparingDouble(index -> weights[index]));
    }

    private double[] computeWeights(List<String> workers) {
        return shares.computeWeights(
                workers,
                workers.stream().mapToDouble(assignment::getClusteredRowCount).toArray(),
                input.computeLoadLimit(workers.size()));
    }

    private Map<String, WorkerShares.Sample> measurePass() {
        Map<String, Member> members = node.getCatalog().members();
        Map<String, WorkerShares.Sample> samples = new HashMap<>();
        assignment.getWorkers().forEach((worker, summary) -> {
            Member member = members.get(worker);
            if (member != null) {
                samples.put(
                        worker,
                        new WorkerShares.Sample(
                                (double) summary.readRowCount(), summary.readNanos() / 1e9 / member.taskSlotCount()));
            }
        });
        return samples;
    }
}
