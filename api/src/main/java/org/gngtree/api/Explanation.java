package org.gngtree.api;

import java.util.List;

/**
 * The work behind one answer.
 *
 * @param prunedRowCount the rows of the version that a box or a ball excluded together with their leaf
 * @param filteredRowCount the rows whose codes were scanned
 * @param comparedRowCount the rows that the codes did not exclude, which were read and compared exactly
 * @param readCount the reads of rows from shard files
 * @param shardCount the shards that were searched
 * @param workerCount the workers that are the preferred replicas of those shards
 * @param steps the rounds of calls, which all queries of a batch share
 */
public record Explanation(
        long prunedRowCount,
        long filteredRowCount,
        long comparedRowCount,
        long readCount,
        int shardCount,
        int workerCount,
        List<Step> steps) {

    /**
     * One round of calls.
     *
     * @param name {@code seed}, {@code search}, {@code large} or {@code unindexed}
     * @param callCount the calls that the receiving node started, hedged and failed ones included
     * @param workerSeconds the longest time from the arrival of a call at a worker to the end of its search
     */
    public record Step(String name, double seconds, int callCount, double workerSeconds) {}
}
