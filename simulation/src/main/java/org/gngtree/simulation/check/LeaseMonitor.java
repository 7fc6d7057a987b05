package org.gngtree.simulation.check;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.NodeStatus;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.lease.WorkerMajority;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;

/**
 * Checks that 120 s after a majority of the workers has applied a change of the versions, no node has a read lease for an earlier
 * revision. It samples paused nodes too, which would answer from that state if they resumed.
 */
public final class LeaseMonitor implements ClusterListener {
    /** Counts the samples of a running node that was behind for longer than a lease, which are the ones that can fail. */
    public static final String OUTDATED_COUNTER = "samples of outdated nodes";

    private static final Duration LEASE_DURATION = Duration.ofMinutes(2);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

    private final SimulatedCluster cluster;
    private final Map<String, Long> highestRevisions = new HashMap<>();
    private final SortedSet<Long> pendingChanges = new TreeSet<>();
    private final NavigableMap<Long, Long> minRevisionsByNanos = new TreeMap<>(Map.of(0L, 0L));

    /** A catalog below this revision answers no read. */
    private long firstDatasetRevision = Long.MAX_VALUE;

    private LeaseMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public static void startMonitor(SimulatedCluster cluster) {
        LeaseMonitor monitor = new LeaseMonitor(cluster);
        cluster.addListener(monitor);
        Client client = new Client(cluster);
        client.startTask(() -> {
            while (true) {
                monitor.sampleNodes();
                client.sleep(SAMPLE_INTERVAL);
            }
        });
    }

    @Override
    public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
        Catalog catalog = cluster.getCommittedCatalog();
        Long change = catalog.unrecordedChange();
        if (change != null && change > minRevisionsByNanos.lastEntry().getValue()) {
            pendingChanges.add(change);
        }
        if (!catalog.datasets().isEmpty()) {
            firstDatasetRevision = Math.min(firstDatasetRevision, catalog.revision());
        }
    }

    private void sampleNodes() {
        long nowNanos = cluster.getLoop().getNowNanos();
        long minRevision = minRevisionsByNanos.floorEntry(nowNanos).getValue();
        for (SimulatedNode node : cluster.getNodes()) {
            ClusterApi api = node.findApi();
            if (api != null) {
                checkStatus(api.getNodeStatus(), minRevision);
            }
        }
        while (!pendingChanges.isEmpty()
                && WorkerMajority.isReached(
                        cluster.getCommittedCatalog(),
                        worker -> highestRevisions.getOrDefault(worker, 0L) >= pendingChanges.getFirst())) {
            minRevisionsByNanos.put(nowNanos + LEASE_DURATION.toNanos(), pendingChanges.removeFirst());
        }
    }

    private void checkStatus(NodeStatus status, long minRevision) {
        highestRevisions.merge(status.name(), status.catalogRevision(), Math::max);
        if (status.catalogRevision() >= firstDatasetRevision && status.catalogRevision() < minRevision) {
            cluster.getTrace().incrementCounter(OUTDATED_COUNTER);
            cluster.getTrace()
                    .require(
                            status.readLeaseSeconds() == 0 && !status.ready(),
                            "read-lease",
                            () -> status + " lacks revision " + minRevision
                                    + ", which a majority applied over 120 s ago");
        }
    }
}
