package org.gngtree.cluster.build.publish;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about the transfers of a shard. It only saves time.
 *
 * @param emptyPartitions a bit for each partition that has no row of the shard
 * @param queuedShards the tree node ids of this shard and of those that the same worker is likely to build next, or empty
 * @param slowWorkers should get no replica of the shard; null below feature level 2
 */
public record PullHints(
        byte[] emptyPartitions,
        List<int[]> queuedShards,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> slowWorkers) {
    public static final PullHints NONE = new PullHints(new byte[0], List.of(), null);

    public PullHints withSlowWorkers(@Nullable List<String> workers) {
        return new PullHints(emptyPartitions, queuedShards, workers);
    }
}
