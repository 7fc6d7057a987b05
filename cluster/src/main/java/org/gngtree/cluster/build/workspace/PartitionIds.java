package org.gngtree.cluster.build.workspace;

import org.gngtree.cluster.build.source.Partition;
import org.gngtree.core.data.ChunkIds;

/** Converts between the row indexes of a partition and its ids, which may have gaps. */
public record PartitionIds(Partition partition, ChunkIds chunkIds) {
    public long getId(int row) {
        return partition.chunk().findFirstLiveId() + chunkIds.getOffset(partition.firstRow() + row);
    }

    /** Returns the index of the partition's row with {@code id}. */
    int findRow(long id) {
        return chunkIds.findRow((int) (id - partition.chunk().findFirstLiveId())) - partition.firstRow();
    }
}
