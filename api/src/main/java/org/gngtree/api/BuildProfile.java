package org.gngtree.api;

import java.util.List;
import java.util.Map;

/**
 * What each reachable node did during a build. Times are seconds from the start of the earliest span.
 *
 * @param incompleteWorkers the workers whose spans are missing wholly or in part, as after a restart or without a reply
 */
public record BuildProfile(long buildId, List<Span> phases, List<Node> nodes, List<String> incompleteWorkers) {
    /** An interval of work, such as a phase or one step of a shard. */
    public record Span(String name, double startSeconds, double durationSeconds) {}

    /** The work of one node, and its resource usage by phase. */
    public record Node(String name, NodeRole role, Map<String, Usage> phases, List<Span> spans) {}

    /**
     * The resources that a node used in an interval.
     *
     * @param cpuSeconds the processor time of its process, queries included
     * @param idleSeconds the time for which the processors of its machine were idle, averaged over them
     * @param sentBytes training, shuffle and replication bytes that it sent to other nodes
     */
    public record Usage(double cpuSeconds, double idleSeconds, long sentBytes, long receivedBytes) {}

    /** The mean and the maximum of each figure over the workers, and the worker that was idle least. */
    public record PhaseUsage(Usage mean, Usage max, String busiestWorker) {}
}
