package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.dispatch.TaskDispatcher;
import org.gngtree.cluster.dispatch.TaskSpec;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;

/**
 * The leader's side of a pass: it has a {@link TaskDispatcher} run batches of chunk slices on the workers that have their files, and records
 * the new owner of each that another replica has taken over. The results stay with the {@link PassRunner}s. See journal/one-dispatcher.md.
 */
final class PassDispatcher {
    private final NodeContext node;
    private final PartitionTask<?, ?> task;
    private final PassRunner<?, ?> runner;

    PassDispatcher(NodeContext node, PartitionTask<?, ?> task, PassRunner<?, ?> runner) {
        this.node = node;
        this.task = task;
        this.runner = runner;
    }

    /** Returns early if a batch cannot be run. The collection of the results then computes the missing ones, or reports the cause. Throws if the build has ended. */
    void dispatchBatches(Workspace workspace, BuildJob job, byte[] arguments) {
        List<Batch> batches = createBatches(workspace, job);
        Map<Integer, String> newOwners = new TreeMap<>();
        TaskDispatcher<String> dispatcher = new TaskDispatcher<>(
                node,
                this::listReadingWorkers,
                /* allowsStealing= */ true,
                (worker, index) -> {
                    Batch batch = batches.get(index);
                    runner.requestBatch(worker, !worker.equals(batch.holders.owner), job, arguments, batch.partitions);
                    return worker;
                },
                (index, worker) -> {
                    if (!worker.equals(batches.get(index).holders.owner)) {
                        batches.get(index).partitions.forEach(partition -> newOwners.put(partition, worker));
                    }
                });
        SourcePlan sources = workspace.getSources(job);
        List<TaskSpec> specs = IntStream.range(0, batches.size())
                .mapToObj(index -> {
                    Batch batch = batches.get(index);
                    return new TaskSpec(
                            index,
                            sources.countMaxRows(batch.partitions),
                            batch.holders.owner,
                            batch.holders.sortedReplicas);
                })
                .toList();
        Tasks.tryAction(
                "Dispatching " + task.getName(),
                () -> dispatcher.runSpecs(specs, () -> {
                    job.checkActive(node.getCatalog());
                    workspace.getRowSources().checkCurrent(job.sourceGeneration());
                }));
        job.checkActive(node.getCatalog());
        workspace.getOwners().recordMoves(newOwners);
    }

    /** A worker that is draining or low on space still reads its files. */
    private List<String> listReadingWorkers() {
        return node.getCatalog().listWorkers().stream()
                .filter(worker -> !node.peers().isAvoided(worker))
                .toList();
    }

    private List<Batch> createBatches(Workspace workspace, BuildJob job) {
        SourcePlan sources = workspace.getSources(job);
        Function<Integer, List<String>> replicaOrder = workspace.getOwners().loadReplicaOrder(job);
        Map<Holders, List<Integer>> groups = new LinkedHashMap<>();
        for (int index : sources.listPartitionIndexes()) {
            List<String> replicas =
                    sources.isClustered(index) ? List.of() : omitReplacedHolders(sources, replicaOrder.apply(index));
            if (!replicas.isEmpty()) {
                groups.computeIfAbsent(
                                new Holders(
                                        replicas.getFirst(),
                                        replicas.stream().sorted().toList()),
                                _ -> new ArrayList<>())
                        .add(index);
            }
        }
        long rowCount = chooseRowCount(workspace.getInput(), sources);
        long maxTaskBytes = BuildSizing.computeMaxTaskBytes(node);
        List<Batch> batches = new ArrayList<>();
        groups.forEach(
                (holders, partitions) -> PartitionBatches.cutBatches(workspace, job, partitions, rowCount, maxTaskBytes)
                        .forEach(batch -> batches.add(new Batch(holders, batch))));
        return batches;
    }

    /**
     * A scan reads rows so fast that the leader could not send one call per sort slot. Its batches are therefore larger, unless a worker of
     * release 0.5.0, which does not split them, can take part.
     */
    private long chooseRowCount(BuildInput input, SourcePlan sources) {
        long totalRowCount = sources.countMaxRows(sources.listPartitionIndexes());
        int workerCount = listReadingWorkers().size();
        long rowCount = PartitionBatches.chooseRowCount(node, input, totalRowCount, workerCount);
        return sources.hasRowFiles() && node.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                ? Math.max(rowCount, PartitionBatches.computeEvenRowCount(totalRowCount, workerCount))
                : rowCount;
    }

    /** A replaced holder is often slow, so it takes over no batch. */
    private static List<String> omitReplacedHolders(SourcePlan sources, List<String> replicas) {
        return replicas.stream()
                .filter(worker -> worker.equals(replicas.getFirst()) || !sources.isReplacedHolder(worker))
                .toList();
    }

    /** The workers that can read a partition, of which {@code owner} is preferred. */
    private record Holders(String owner, List<String> sortedReplicas) {}

    private record Batch(Holders holders, List<Integer> partitions) {}
}
