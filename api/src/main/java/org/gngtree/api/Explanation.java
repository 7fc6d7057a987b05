package org.gngtree.api;

/**
 * The work behind one answer.
 *
 * @param prunedRowCount the rows of the version that a box or a ball excluded together with their leaf
 * @param filteredRowCount the rows whose codes were scanned
 * @param comparedRowCount the rows that the codes did not exclude, which were read and compared exactly
 * @param readCount the reads of rows from shard files
 * @param shardCount the shards that were searched
 * @param workerCount the workers whose replies make up the answer
 */
public record Explanation(
        long prunedRowCount,
        long filteredRowCount,
        long comparedRowCount,
        long readCount,
        int shardCount,
        int workerCount) {}
