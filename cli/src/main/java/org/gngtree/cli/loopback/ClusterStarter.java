package org.gngtree.cli.loopback;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.loopback.LoopbackStatus.State;

/** One run of {@code cluster start}: starts each node that is down and waits until the cluster is ready. */
final class ClusterStarter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** How long to wait for an unresponsive node that was already running, and for a dying process to release its ports. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

    private static final long MIN_HEAP_MEBIBYTES = 1024;
    private static final long MAX_HEAP_MEBIBYTES = 4096;

    private final LoopbackCluster cluster;
    private final List<NodeProcess> nodes;
    private final String javaOptions;
    private final Map<NodeProcess, Process> startedProcesses = new LinkedHashMap<>();
    private final long startNanos = System.nanoTime();
    private boolean hasPortConflict;

    ClusterStarter(LoopbackCluster cluster, List<NodeProcess> nodes, String javaOptions) {
        this.cluster = cluster;
        this.nodes = nodes;
        this.javaOptions = javaOptions;
    }

    LoopbackStatus startNodes(Duration timeout) throws IOException, InterruptedException {
        while (true) {
            // This repeats because a node that was killed a moment ago can still appear alive in the first pass.
            for (NodeProcess node : nodes) {
                ensureRunning(node);
            }
            LoopbackStatus status = cluster.getStatus();
            List<String> pendingConditions = listPendingConditions(status);
            if (pendingConditions.isEmpty()) {
                return status;
            }
            if (hasElapsed(timeout)) {
                throw new CommandFailure(
                        "the cluster is not ready after %d s (%s); its nodes keep running and log to %s"
                                .formatted(
                                        timeout.toSeconds(),
                                        String.join(", ", pendingConditions),
                                        nodes.getFirst().getLogFile().getParent()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns whether {@link #startNodes} failed because another process uses a port of a node. */
    boolean hasPortConflict() {
        return hasPortConflict;
    }

    /** Kills the processes that this object started, and waits for their exit. */
    void killStartedNodes() throws InterruptedException {
        startedProcesses.values().forEach(Process::destroyForcibly);
        for (Process process : startedProcesses.values()) {
            process.waitFor();
        }
    }

    private void ensureRunning(NodeProcess node) throws IOException {
        String name = node.getNode().name();
        Process process = startedProcesses.get(node);
        if (process != null && !process.isAlive()) {
            // The other process may have released the port since the bind failed.
            hasPortConflict =
                    node.findUsedPort().isPresent() || node.readLastLogLine().contains("already in use");
            throw new CommandFailure("%s exited with status %d; %s ends with: %s"
                    .formatted(name, process.exitValue(), node.getLogFile(), node.readLastLogLine()));
        }
        if (process != null || node.findProcess().isPresent()) {
            return;
        }
        OptionalInt usedPort = node.findUsedPort();
        if (usedPort.isEmpty()) {
            long memoryBytes = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            startedProcesses.put(
                    node,
                    node.startProcess(
                            "-Xms64m -Xmx" + computeHeapMebibytes(memoryBytes, nodes.size()) + "m " + javaOptions));
        } else if (hasElapsed(GRACE_PERIOD)) {
            hasPortConflict = true;
            throw new CommandFailure(
                    "cannot start %s: another process uses its port %d".formatted(name, usedPort.getAsInt()));
        }
    }

    private List<String> listPendingConditions(LoopbackStatus status) {
        List<String> conditions = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            LoopbackStatus.Node node = status.nodes().get(index);
            boolean paused = node.state() == State.UNRESPONSIVE
                    && !startedProcesses.containsKey(nodes.get(index))
                    && hasElapsed(GRACE_PERIOD);
            if (node.state() != State.READY && !paused) {
                conditions.add(node.name() + " is " + node.state().name().toLowerCase(Locale.ROOT));
            }
        }
        if (status.nodes().stream().noneMatch(LoopbackStatus.Node::leader)) {
            conditions.add("no leader is elected");
        }
        return conditions;
    }

    /** The nodes share half of the machine's memory. A heap grows only on demand, so the minimums may exceed that. */
    static long computeHeapMebibytes(long memoryBytes, int nodeCount) {
        return Math.clamp((memoryBytes >> 20) / 2 / nodeCount, MIN_HEAP_MEBIBYTES, MAX_HEAP_MEBIBYTES);
    }

    private boolean hasElapsed(Duration duration) {
        return System.nanoTime() - startNanos > duration.toNanos();
    }
}
