package org.gngtree.simulation.check;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Trace;

/** Counts the requests and replies between the leader and the other nodes during one build, heartbeats included. */
public final class LeaderTrafficMeter implements ClusterListener {
    private final SimulatedCluster cluster;
    private final SortedMap<String, Traffic> trafficByMethod = new TreeMap<>();
    private boolean measuring;

    public LeaderTrafficMeter(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Runs {@code build} and adds the leader's traffic during that time to the counters of the trace. */
    public void measureBuild(Runnable build) {
        long startNanos = cluster.getLoop().getNowNanos();
        measuring = true;
        build.run();
        measuring = false;
        Trace trace = cluster.getTrace();
        trace.addToCounter("measured build: milliseconds", (cluster.getLoop().getNowNanos() - startNanos) / 1_000_000);
        trace.addToCounter(
                "measured build: shards",
                cluster.getCommittedCatalog().blobs().keySet().stream()
                        .filter(BlobKind.INDEX::matchesName)
                        .count());
        trafficByMethod.forEach((method, traffic) -> {
            for (String label : List.of("all methods", method)) {
                trace.addToCounter("measured build: leader messages, " + label, traffic.messageCount);
                trace.addToCounter("measured build: leader bytes, " + label, traffic.byteCount);
            }
        });
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        if (measuring && isLeader(source) != isLeader(target)) {
            trafficByMethod.merge(
                    method,
                    new Traffic(1, size),
                    (sum, next) -> new Traffic(sum.messageCount + 1, sum.byteCount + next.byteCount));
        }
    }

    private boolean isLeader(SimulatedNode node) {
        return node.getMachine().equals(cluster.getLogGroup().findLeader());
    }

    private record Traffic(long messageCount, long byteCount) {}
}
