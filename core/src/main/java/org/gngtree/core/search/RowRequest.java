package org.gngtree.core.search;

import org.gngtree.core.shard.ShardIndex;

/**
 * The rows of one shard whose exact distance a query needs. There is at least one. The arrays must not be modified.
 *
 * @param rowIndexes ascending
 * @param ids the id of each row
 * @param lowerBounds at most the squared distance of each row
 * @param roundRowCount about the rows that all requests of this round need from the shard
 */
public record RowRequest(
        Query query, ShardIndex shard, int[] rowIndexes, long[] ids, double[] lowerBounds, int roundRowCount) {}
