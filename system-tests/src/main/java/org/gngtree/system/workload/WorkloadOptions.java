package org.gngtree.system.workload;

import java.time.Duration;

/**
 * The shape of a workload.
 *
 * @param dataset the name of a dataset that does not exist yet
 * @param clientCount all clients; {@link Workload#CONTROL_CLIENT_COUNT} of them write and poll, and the rest query
 * @param appendRowCount the mean size of each later import or generate request
 * @param probeCount the number of distinct query vectors, which bounds the cost of the checker's scan
 * @param writeInterval the mean pause between appends and between rounds of builds
 * @param writeTimeout how long one attempt to write or verify may take
 * @param settleTimeout how long the first build may take, and how long calls and builds may take after the run ends
 */
public record WorkloadOptions(
        String dataset,
        long seed,
        int clientCount,
        int dimension,
        long initialRowCount,
        int appendRowCount,
        int leafSize,
        double queriesPerSecond,
        int probeCount,
        Duration writeInterval,
        Duration writeTimeout,
        Duration settleTimeout) {
    public WorkloadOptions {
        if (clientCount <= Workload.CONTROL_CLIENT_COUNT) {
            throw new IllegalArgumentException(
                    "client count must exceed " + Workload.CONTROL_CLIENT_COUNT + ", got " + clientCount);
        }
    }
}
