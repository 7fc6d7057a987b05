package org.gngtree.cluster.build.source;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.shard.ShardPlan;

/** Consecutive rows of the row file of a shard, including those that are no longer live. */
record RowFileSlice(int shardIndex, int firstRow, int rowCount) {
    private static final int MAX_BYTES = 32 << 20;

    /** Cuts each shard of {@code plan} into equal slices. */
    static List<RowFileSlice> sliceShards(ShardPlan plan, int dimension) {
        List<RowFileSlice> slices = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < plan.getShardCount(); shardIndex++) {
            long rowCount = plan.getRowCount(shardIndex);
            long sliceCount = Math.ceilDiv(rowCount, MAX_BYTES / (dimension * Float.BYTES));
            for (long slice = 0; slice < sliceCount; slice++) {
                int start = (int) (rowCount * slice / sliceCount);
                slices.add(new RowFileSlice(shardIndex, start, (int) (rowCount * (slice + 1) / sliceCount) - start));
            }
        }
        return slices;
    }
}
