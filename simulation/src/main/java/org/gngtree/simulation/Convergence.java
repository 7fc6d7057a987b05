package org.gngtree.simulation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.NodeStatus;
import org.gngtree.simulation.check.FileMonitor;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.jspecify.annotations.Nullable;

/** Waits for the states that a cluster without faults must reach. Not reaching one in time is a violation. */
final class Convergence {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);

    private final SimulatedCluster cluster;
    private final Client client;
    private final FileMonitor fileMonitor;

    Convergence(SimulatedCluster cluster, FileMonitor fileMonitor) {
        this.cluster = cluster;
        this.client = new Client(cluster);
        this.fileMonitor = fileMonitor;
    }

    /** Runs {@code action}, and reports a violation of {@code check} if it has not returned within the timeout. */
    void runWithDeadline(String check, Runnable action) {
        runWithDeadline(
                check,
                action,
                () -> "the active build is " + cluster.getCommittedCatalog().findActiveBuild());
    }

    /** Polls until {@code findProblem} returns null. */
    void waitUntilResolved(String check, Supplier<@Nullable String> findProblem) {
        AtomicReference<@Nullable String> problem = new AtomicReference<>("the first poll did not return");
        Runnable poll = () -> {
            for (problem.set(findProblem.get()); problem.get() != null; problem.set(findProblem.get())) {
                client.sleep(POLL_INTERVAL);
            }
        };
        runWithDeadline(check, poll, () -> String.valueOf(problem.get()));
    }

    /** Waits until every node is registered and ready, and every coordinator votes. */
    void awaitNodes() {
        waitUntilResolved("nodes-ready", () -> {
            for (SimulatedNode node : cluster.getNodes()) {
                NodeStatus status = node.findApi() == null ? null : client.callNode(node, ClusterApi::getNodeStatus);
                if (status == null || !status.ready() || status.voting() == node.isWorker()) {
                    return node.getName() + " reports " + status;
                }
            }
            return null;
        });
    }

    /** Waits until the disks hold exactly the replicas of the catalog, all intact, and the leader agrees. */
    void awaitStorage() {
        waitUntilResolved("storage-converges", () -> {
            String problem = fileMonitor.findStorageProblem();
            if (problem != null) {
                return problem;
            }
            ClusterStatus status = client.callWithRetries("get cluster status", ClusterApi::getClusterStatus);
            boolean healthy = status.underReplicatedBlobCount() == 0
                    && status.unavailableBlobCount() == 0
                    && status.zoneViolationCount() == 0
                    && status.nodes().stream().allMatch(ClusterStatus.Node::alive);
            return healthy ? null : status.toString();
        });
    }

    /** Waits until the cluster reports that the draining {@code worker} can be switched off. */
    void awaitDrain(String worker) {
        waitUntilResolved("worker-drains", () -> {
            ClusterStatus status = client.callWithRetries("get cluster status", ClusterApi::getClusterStatus);
            boolean drained = status.nodes().stream()
                    .anyMatch(node -> node.name().equals(worker) && node.draining() && node.blobCount() == 0);
            return drained ? null : status.toString();
        });
    }

    private void runWithDeadline(String check, Runnable action, Supplier<String> describeState) {
        cluster.getTrace().writeLog("simulation", "waits for " + check);
        CompletableFuture<Void> timer = cluster.getClientProcess().startTimer(TIMEOUT);
        timer.thenRun(() -> cluster.getTrace()
                .reportViolation(check, "not reached within " + TIMEOUT.toSeconds() + " s; " + describeState.get()));
        action.run();
        timer.cancel(false);
    }
}
