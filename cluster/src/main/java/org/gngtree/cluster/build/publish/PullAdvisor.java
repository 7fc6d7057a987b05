package org.gngtree.cluster.build.publish;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gngtree.cluster.build.shuffle.OccupancyIndex;
import org.gngtree.cluster.dispatch.TaskSpec;
import org.gngtree.core.shard.ShardPlan;

/** Creates the {@link PullHints} of a build's shards on the leader. Immutable. */
public final class PullAdvisor {
    private static final int MAX_QUEUED_SHARD_COUNT = 32;

    private final ShardPlan plan;
    private final OccupancyIndex occupancy;

    /** The shard indexes in the order in which the dispatcher starts them. */
    private final Map<String, List<Integer>> queuesByWorker;

    /** {@code announcedTasks} are the shards whose preferred worker should prefetch small replies. */
    public PullAdvisor(ShardPlan plan, OccupancyIndex occupancy, List<TaskSpec> announcedTasks) {
        this.plan = plan;
        this.occupancy = occupancy;
        queuesByWorker = announcedTasks.stream()
                .filter(task -> task.preferredWorker() != null)
                .sorted(Comparator.comparingLong(TaskSpec::weight).reversed())
                .collect(Collectors.groupingBy(
                        TaskSpec::preferredWorker, Collectors.mapping(TaskSpec::index, Collectors.toList())));
    }

    public PullHints createHints(String worker, int shardIndex) {
        return new PullHints(
                occupancy.findEmptyPartitions(plan.getTreeNodeIds(shardIndex)).toByteArray(),
                queuesByWorker.getOrDefault(worker, List.of()).stream()
                        .dropWhile(index -> index != shardIndex)
                        .limit(MAX_QUEUED_SHARD_COUNT)
                        .map(plan::getTreeNodeIds)
                        .toList(),
                null);
    }
}
