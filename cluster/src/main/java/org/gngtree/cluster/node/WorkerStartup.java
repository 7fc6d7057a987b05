package org.gngtree.cluster.node;

import java.time.Duration;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.speed.NodeSpeeds;

/** Keeps searches away from a restarted worker, and the worker not ready, until it can answer at full speed. See journal/K258-rolling-restart.md. */
final class WorkerStartup {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private WorkerStartup() {}

    /** Runs {@code steps} in the background once the catalog is current, and tolerates their failure. Call it before the first heartbeat. */
    static void startSteps(NodeContext node, Runnable... steps) {
        CatalogClient catalogClient = node.catalogClient();
        NodeSpeeds speeds = catalogClient.getSpeeds();
        speeds.setLocalState(NodeSpeeds.LocalState.STARTING);
        node.scheduler().startThread(() -> {
            while (!catalogClient.isSynchronized()) {
                node.tasks().sleep(POLL_INTERVAL);
            }
            for (Runnable step : steps) {
                Tasks.tryAction("Preparing searches", step);
            }
            speeds.setLocalState(NodeSpeeds.LocalState.ANNOUNCING);
            if (speeds.isStarting(node.getName())) {
                // The next worker may be stopped once this one is ready. One heartbeat tells the leader, and one each
                // peer.
                node.tasks().sleep(catalogClient.getHeartbeatInterval().multipliedBy(2));
            }
            speeds.setLocalState(NodeSpeeds.LocalState.STARTED);
        });
    }
}
