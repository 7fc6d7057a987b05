package org.gngtree.cluster.build.shuffle;

import java.util.List;
import org.gngtree.cluster.build.workspace.BuildJob;

/**
 * A request for rows of {@code partitions}.
 *
 * @param keys the tree node ids of a sample request, or the index of a shard
 */
record PullRequest(BuildJob job, int levelCount, List<Integer> partitions, int[] keys) implements BuildJob.Request {
    PullRequest forwardFrom(String sender, List<Integer> newPartitions) {
        return new PullRequest(job.forwardFrom(sender), levelCount, newPartitions, keys);
    }
}
