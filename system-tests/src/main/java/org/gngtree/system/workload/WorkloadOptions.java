package org.gngtree.system.workload;

import java.time.Duration;
import java.util.Random;
import org.gngtree.system.history.RowBatch;

/**
 * What every workload needs to know.
 *
 * @param initialRows the generated rows that the dataset starts with; their seed also selects the clients' choices
 * @param probeCount the number of distinct query vectors, which bounds the cost of the checker's scan
 * @param writeTimeout how long one attempt to write or verify may take
 * @param settleTimeout how long a build that the workload waits for may take, and how long the final calls may take
 */
public record WorkloadOptions(
        String dataset,
        int dimension,
        RowBatch initialRows,
        int queryClientCount,
        double queriesPerSecond,
        int probeCount,
        Duration writeTimeout,
        Duration settleTimeout) {
    public WorkloadOptions {
        if (queryClientCount < 1) {
            throw new IllegalArgumentException("the query client count must be positive, got " + queryClientCount);
        }
    }

    Random createRandom(String clientName) {
        return new Random(initialRows.seed() ^ clientName.hashCode());
    }
}
