package org.gngtree.cli.loopback;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.gngtree.api.NodeRole;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * The requested nodes of a loopback cluster. Null means the existing value, or the default for a new cluster.
 *
 * @param zoneCount the number of failure zones over which the new nodes of each role are spread
 * @param firstPort the HTTP port of the first node; the nodes take consecutive ports
 */
public record ClusterShape(
        @Nullable Integer coordinatorCount,
        @Nullable Integer workerCount,
        @Nullable Integer zoneCount,
        @Nullable Integer firstPort) {
    public static final int DEFAULT_COORDINATOR_COUNT = 3;

    /** One more than the replica count, so that imports and builds continue while a worker is down. */
    public static final int DEFAULT_WORKER_COUNT = 4;

    private static final int MAX_COORDINATOR_COUNT = 9;
    private static final int MAX_WORKER_COUNT = 1000;

    public ClusterShape {
        checkRange("--coordinators", coordinatorCount, MAX_COORDINATOR_COUNT);
        checkRange("--workers", workerCount, MAX_WORKER_COUNT);
        checkRange("--zones", zoneCount, MAX_WORKER_COUNT);
    }

    /** Creates the {@code cluster.json} in {@code directory}, or adds the missing workers to an existing one. */
    void writeConfiguration(Path directory) throws IOException {
        if (ClusterConfiguration.existsIn(directory)) {
            extendConfiguration(directory, LoopbackCluster.readConfiguration(directory));
            return;
        }
        int coordinators = Objects.requireNonNullElse(coordinatorCount, DEFAULT_COORDINATOR_COUNT);
        int workers = Objects.requireNonNullElse(workerCount, DEFAULT_WORKER_COUNT);
        int portCount = (coordinators + workers) * NodeAddress.PORT_COUNT;
        int port = firstPort != null ? firstPort : PortRanges.findFreeRange(portCount);
        List<NodeAddress> coordinatorAddresses = createAddresses(0, coordinators, port);
        List<NodeAddress> workerAddresses = createAddresses(0, workers, port + coordinators * NodeAddress.PORT_COUNT);
        checkPortsAreFree(port, portCount);
        ClusterInitializer.createCluster(directory, coordinatorAddresses, workerAddresses);
    }

    private void extendConfiguration(Path directory, ClusterConfiguration configuration) throws IOException {
        List<NodeConfiguration> nodes = configuration.nodes();
        checkUnchanged(
                "--coordinators",
                coordinatorCount,
                configuration.getNodes(NodeRole.COORDINATOR).size());
        checkUnchanged("--port", firstPort, nodes.getFirst().port());
        int existingCount = configuration.getNodes(NodeRole.WORKER).size();
        if (workerCount == null || workerCount <= existingCount) {
            checkUnchanged("--workers", workerCount, existingCount);
            return;
        }
        int portCount = (workerCount - existingCount) * NodeAddress.PORT_COUNT;
        int port = firstPort == null
                ? PortRanges.findFreeRange(portCount)
                : nodes.stream().mapToInt(NodeConfiguration::port).max().orElseThrow() + NodeAddress.PORT_COUNT;
        List<NodeAddress> addresses = createAddresses(existingCount, workerCount, port);
        checkPortsAreFree(port, portCount);
        ClusterInitializer.addNodes(directory, List.of(), addresses);
    }

    private static void checkPortsAreFree(int port, int portCount) {
        OptionalInt usedPort = PortRanges.findUsedPort(NodeAddress.LOOPBACK_HOST, port, portCount);
        if (usedPort.isPresent()) {
            throw new CommandFailure("port %d is in use; the new nodes need ports %d to %d, so free it or omit --port"
                    .formatted(usedPort.getAsInt(), port, port + portCount - 1));
        }
    }

    private List<NodeAddress> createAddresses(int firstNumber, int endNumber, int port) {
        return IntStream.range(firstNumber, endNumber)
                .mapToObj(number -> new NodeAddress(
                        NodeAddress.LOOPBACK_HOST,
                        port + (number - firstNumber) * NodeAddress.PORT_COUNT,
                        zoneCount == null ? null : "zone-" + number % zoneCount))
                .toList();
    }

    private static void checkRange(String option, @Nullable Integer value, int maxValue) {
        if (value != null && (value < 1 || value > maxValue)) {
            throw new IllegalArgumentException(option + " must be 1 to " + maxValue + ", got " + value);
        }
    }

    private static void checkUnchanged(String option, @Nullable Integer requestedValue, int existingValue) {
        if (requestedValue != null && requestedValue != existingValue) {
            throw new CommandFailure(
                    "%s is %d, but the existing cluster has %d; omit the option or use another directory"
                            .formatted(option, requestedValue, existingValue));
        }
    }
}
