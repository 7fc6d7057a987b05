package org.gngtree.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.NodeStatus;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;
import org.gngtree.system.history.Operation;
import org.gngtree.system.workload.ClusterAccess;

/**
 * Three or five coordinators and six workers in three zones, with TLS and tokens, as separate processes behind a {@link
 * ProxyNetwork}. Each cluster has its own address in 127.0.0.0/8, so concurrent clusters cannot share a port.
 */
public final class ProcessCluster implements AutoCloseable {
    public static final int ZONE_COUNT = 3;
    public static final int DEFAULT_COORDINATOR_COUNT = 3;

    private static final int WORKER_COUNT = 6;
    private static final Duration REPAIR_DELAY = Duration.ofSeconds(10);
    private static final Duration SCRUB_INTERVAL = Duration.ofSeconds(10);
    private static final AtomicInteger CLUSTER_COUNT = new AtomicInteger();

    private final Path directory;
    private final Path configurationDirectory;
    private final ConfigurationDirectory rotatedFiles;
    private final String host;
    private final ProxyNetwork network;
    private final List<NodeProcess> nodes = new ArrayList<>();
    private final ClusterAccess access;
    private final ApiProbe probe;

    public ProcessCluster(Path directory, int spareWorkerCount) throws Exception {
        this(directory, DEFAULT_COORDINATOR_COUNT, spareWorkerCount);
    }

    /** Creates the configuration. The clients' endpoints include those of {@code spareWorkerCount} later workers. */
    public ProcessCluster(Path directory, int coordinatorCount, int spareWorkerCount) throws Exception {
        this.directory = directory;
        configurationDirectory = directory.resolve("configuration");
        long processId = ProcessHandle.current().pid();
        host = "127.%d.%d.%d".formatted(1 + processId / 256 % 254, processId % 256, CLUSTER_COUNT.incrementAndGet());
        network = new ProxyNetwork(InetAddress.ofLiteral(host));
        int nodeCount = coordinatorCount + WORKER_COUNT;
        List<NodeAddress> addresses = IntStream.range(0, nodeCount + spareWorkerCount)
                .mapToObj(this::createAddress)
                .toList();
        ClusterConfiguration configuration = ClusterInitializer.createSecureCluster(
                        configurationDirectory,
                        addresses.subList(0, coordinatorCount),
                        addresses.subList(coordinatorCount, nodeCount))
                .withMaintenance(REPAIR_DELAY, SCRUB_INTERVAL);
        configuration.write(configurationDirectory);
        for (NodeConfiguration node : configuration.nodes()) {
            createNode(configuration, node);
        }
        ConfigurationDirectory files = new ConfigurationDirectory(configurationDirectory);
        // The clients exist before a scenario can install the rotated certificates, so they trust both authorities.
        rotatedFiles = new ConfigurationDirectory(Files.createDirectory(directory.resolve("rotated-configuration")));
        configuration.write(rotatedFiles.path());
        Files.copy(files.getCaCertificateFile(), rotatedFiles.getCaCertificateFile());
        ClusterInitializer.rotateCertificates(rotatedFiles.path(), /* keepsFormerAuthorities= */ true);
        access = new ClusterAccess(
                addresses.stream()
                        .map(address -> "https://" + host + ":" + address.port())
                        .toList(),
                Files.readString(files.getAdminTokenFile()).strip(),
                Files.copy(rotatedFiles.getCaCertificateFile(), directory.resolve("client-ca.pem")));
        probe = new ApiProbe(access);
    }

    public ClusterAccess getAccess() {
        return access;
    }

    /** Returns a command that reaches this cluster with the admin token. */
    public Cli createCli() {
        return Cli.DEFAULT
                .withVariable("GNGTREE_ENDPOINT", String.join(",", access.endpoints()))
                .withVariable("GNGTREE_TOKEN", access.token())
                .withVariable("GNGTREE_CA_CERTIFICATE", access.caCertificate().toString());
    }

    public ConfigurationDirectory getInstalledFiles() {
        return new ConfigurationDirectory(configurationDirectory);
    }

    /** Returns the result of {@code init --rotate-certificates --overlap}, which no node reads. */
    public ConfigurationDirectory getRotatedFiles() {
        return rotatedFiles;
    }

    public ProxyNetwork getNetwork() {
        return network;
    }

    public List<NodeProcess> getNodes() {
        return List.copyOf(nodes);
    }

    public List<NodeProcess> getCoordinators() {
        return nodes.stream().filter(NodeProcess::isCoordinator).toList();
    }

    public List<NodeProcess> getWorkers() {
        return getNodesExcept(getCoordinators());
    }

    public List<NodeProcess> getNodesExcept(List<NodeProcess> excluded) {
        return nodes.stream().filter(node -> !excluded.contains(node)).toList();
    }

    /** Adds the next spare worker to the configuration with {@code gngtree init --add}, and starts it. */
    public NodeProcess addWorker() throws Exception {
        NodeAddress address = createAddress(nodes.size());
        String argument = "%s:%d@%s".formatted(host, address.port(), address.zone());
        Cli.DEFAULT.runCommand("init", "--directory", configurationDirectory, "--add", "--worker", argument);
        ClusterConfiguration configuration = ClusterConfiguration.read(configurationDirectory);
        NodeProcess worker = createNode(configuration, configuration.nodes().getLast());
        startNodes(List.of(worker));
        return worker;
    }

    /** Starts those of {@code startedNodes} that are down, and waits until all are ready and, if coordinators, vote. */
    public void startNodes(List<NodeProcess> startedNodes) throws Exception {
        for (NodeProcess node : startedNodes) {
            node.startProcess();
        }
        awaitReady(startedNodes);
    }

    private void awaitReady(List<NodeProcess> startedNodes) throws Exception {
        for (NodeProcess node : startedNodes) {
            Waiting.waitUntil(
                    node + " to be ready",
                    () -> findNodeStatus(node)
                            .filter(status -> status.ready() && status.voting() == node.isCoordinator())
                            .isPresent());
        }
    }

    public Optional<NodeStatus> findNodeStatus(NodeProcess node) throws InterruptedException {
        assertThat(node.hasExitedByItself()).as("%s has exited by itself", node).isFalse();
        return probe.tryGet(node.getEndpoint(), "/v1/node", NodeStatus.class);
    }

    /** Blocks the traffic between {@code side} and all other nodes, in both directions. */
    public void isolateNodes(List<NodeProcess> side) {
        network.blockTraffic(side, getNodesExcept(side));
        network.blockTraffic(getNodesExcept(side), side);
    }

    public ClusterStatus getClusterStatus() throws Exception {
        return Operation.MAPPER.readValue(sendAdminRequest("GET", "/v1/cluster"), ClusterStatus.class);
    }

    public int getBlobCount(NodeProcess worker) throws Exception {
        return getClusterStatus().nodes().stream()
                .filter(node -> node.name().equals(worker.getName()))
                .mapToInt(ClusterStatus.Node::blobCount)
                .sum();
    }

    public NodeProcess getLeader() throws Exception {
        String leader = getClusterStatus().leader();
        return nodes.stream()
                .filter(node -> node.getName().equals(leader))
                .findFirst()
                .orElseThrow();
    }

    /** Removes a stopped node. The member list decides, because a repeated removal gets 404. */
    public void removeNode(NodeProcess node) throws Exception {
        assertThat(isMember(node)).as("%s is a member before its removal", node).isTrue();
        Waiting.waitUntil(node + " to be removed", () -> {
            // 409 means that the leader does not count the node as stopped yet.
            probe.sendRequest(
                            getLeader().getEndpoint(),
                            "DELETE",
                            "/v1/nodes/" + node,
                            HttpRequest.BodyPublishers.noBody())
                    .ifPresent(response -> assertThat(response.statusCode())
                            .as(response.body())
                            .isIn(204, 404, 409, 503));
            return !isMember(node);
        });
    }

    /** Lifts the revocation of a removed coordinator, which must precede its start. */
    public void readmitCoordinator(NodeProcess node) throws Exception {
        Waiting.waitUntil(
                node + " to be readmitted",
                () -> probe.sendRequest(
                                getLeader().getEndpoint(),
                                "POST",
                                "/v1/nodes/" + node + "/admission",
                                HttpRequest.BodyPublishers.noBody())
                        .filter(response -> response.body().contains("is readmitted"))
                        .isPresent());
    }

    /** Starts a coordinator that is no voter, and adds it. */
    public void addCoordinator(NodeProcess node) throws Exception {
        node.startProcess();
        Waiting.waitUntil(
                node + " to be added",
                () -> probe.sendRequest(
                                node.getEndpoint(),
                                "POST",
                                "/v1/nodes/" + node + "/admission",
                                HttpRequest.BodyPublishers.noBody())
                        .filter(response -> response.statusCode() == 204)
                        .isPresent());
        awaitReady(List.of(node));
    }

    private boolean isMember(NodeProcess node) throws Exception {
        return getClusterStatus().nodes().stream()
                .anyMatch(member -> member.name().equals(node.getName()));
    }

    /** Repeats a request on the running nodes until it succeeds, and returns the body of the reply. */
    public String sendAdminRequest(String method, String path) throws Exception {
        List<NodeProcess> candidates =
                new ArrayList<>(nodes.stream().filter(NodeProcess::isStarted).toList());
        return Waiting.waitForValue(method + " " + path + " to succeed", () -> {
            Collections.rotate(candidates, 1);
            return probe.tryRequest(candidates.getFirst().getEndpoint(), method, path);
        });
    }

    /** Waits until a node creates a blob file for whose name {@code parser} has a result, and returns that result. */
    public <T> T awaitBlobFile(String description, Function<String, Optional<T>> parser) throws Exception {
        try (WatchService watcher = directory.getFileSystem().newWatchService()) {
            for (NodeProcess node : nodes) {
                if (node.isStarted()) {
                    node.getDisk().getBlobDirectory().register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
                }
            }
            return Waiting.waitForValue(description, Duration.ZERO, () -> {
                WatchKey key = watcher.poll(1, TimeUnit.SECONDS);
                if (key == null) {
                    return Optional.empty();
                }
                List<WatchEvent<?>> events = key.pollEvents();
                key.reset();
                return events.stream()
                        .flatMap(event -> parser.apply(String.valueOf(event.context())).stream())
                        .findFirst();
            });
        }
    }

    /** Deletes the data directories and keeps the logs. */
    public void deleteData() throws IOException {
        for (NodeProcess node : nodes) {
            node.getDisk().deleteAll();
        }
    }

    @Override
    public void close() {
        NodeProcess.killProcesses(nodes);
        probe.close();
        network.close();
    }

    private NodeAddress createAddress(int nodeIndex) {
        int port = ProxyNetwork.FIRST_PORT + NodeAddress.PORT_COUNT * nodeIndex;
        return new NodeAddress(host, port, "zone-" + nodeIndex % ZONE_COUNT);
    }

    private NodeProcess createNode(ClusterConfiguration cluster, NodeConfiguration node) throws Exception {
        network.addRoute(node, node);
        for (NodeProcess other : nodes) {
            network.addRoute(node, other.getConfiguration());
            network.addRoute(other.getConfiguration(), node);
        }
        nodes.add(new NodeProcess(
                node, cluster.getEndpoint(node), configurationDirectory, directory.resolve(node.name())));
        return nodes.getLast();
    }
}
