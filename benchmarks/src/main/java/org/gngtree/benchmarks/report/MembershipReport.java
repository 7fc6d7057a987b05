package org.gngtree.benchmarks.report;

/**
 * What polls of the cluster's status showed during the load. A change that is reverted between two polls is missed.
 *
 * @param workerDownCount how often the leader declared a live worker down
 */
public record MembershipReport(int workerDownCount, int leaderChangeCount, int failedPollCount) {}
