package org.gngtree.cli.loopback;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.api.NodeStatus;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.loopback.LoopbackStatus.State;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;
import org.gngtree.server.config.PrivateFiles;
import org.gngtree.server.config.SecurityConfiguration;
import org.jspecify.annotations.Nullable;

/** A cluster whose nodes are detached processes on this machine, with all its files in one directory. */
public final class LoopbackCluster implements AutoCloseable {
    /** A node that neither answers nor uses a processor for so long is paused. */
    private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(3);

    /** On an overloaded machine, the first request of this process alone can take many seconds. */
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration UNLOCK_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_START_ATTEMPT_COUNT = 4;

    private final Path directory;
    private final ClusterConfiguration configuration;
    private final List<NodeProcess> nodes;
    private final GngTreeClient statusClient;

    private LoopbackCluster(Path directory) throws IOException {
        configuration = readConfiguration(directory);
        Path realDirectory = directory.toRealPath();
        this.directory = realDirectory;
        nodes = configuration.nodes().stream()
                .map(node -> new NodeProcess(realDirectory, node))
                .toList();
        ClientOptions options = ClientOptions.create(
                configuration.nodes().stream().map(configuration::getEndpoint).toList());
        if (configuration.security() != null) {
            var files = new ConfigurationDirectory(directory);
            options = options.withCaCertificate(files.getCaCertificateFile())
                    .withToken(findToken(files, configuration.security()));
        }
        statusClient = new GngTreeClient(options.withSingleAttempt(STATUS_TIMEOUT));
    }

    public static LoopbackCluster open(Path directory) throws IOException {
        return new LoopbackCluster(directory);
    }

    /** Creates the cluster if {@code directory} has none, starts the nodes that are down and waits until it is ready. */
    public static LoopbackStatus startCluster(Path directory, ClusterShape shape, String javaOptions, Duration timeout)
            throws IOException, InterruptedException {
        PrivateFiles.createDirectories(directory);
        try (var _ = lockDirectory(directory)) {
            // A port is free between its check and the node's bind. Only a cluster without data can move to other
            // ports.
            boolean canChangePorts = shape.firstPort() == null
                    && !ClusterConfiguration.existsIn(directory)
                    && !Files.exists(directory.resolve(NodeProcess.NODES_DIRECTORY_NAME));
            for (int attemptCount = 1; ; attemptCount++) {
                shape.writeConfiguration(directory);
                try (LoopbackCluster cluster = open(directory)) {
                    ClusterStarter starter = new ClusterStarter(cluster, cluster.nodes, javaOptions);
                    try {
                        return starter.startNodes(timeout);
                    } catch (CommandFailure failure) {
                        if (!canChangePorts || !starter.hasPortConflict() || attemptCount == MAX_START_ATTEMPT_COUNT) {
                            throw failure;
                        }
                        starter.killStartedNodes();
                        deleteRecursively(directory.resolve(NodeProcess.NODES_DIRECTORY_NAME));
                        Files.delete(new ConfigurationDirectory(directory).getConfigurationFile());
                    }
                }
            }
        }
    }

    /** Asks all running nodes at once, so that paused nodes delay the result by one timeout in total. */
    public LoopbackStatus getStatus() {
        List<LoopbackStatus.Node> statuses = IntStream.range(0, nodes.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(nodes.size(), this::getNodeStatus))
                .toList();
        return new LoopbackStatus(
                statuses.stream().map(LoopbackStatus.Node::endpoint).toList(), statuses);
    }

    /** Kills the nodes and waits for their exit. Nodes have no shutdown procedure, and SIGKILL ends paused ones too. */
    public void stopNodes() throws IOException, InterruptedException {
        try (var _ = lockDirectory(directory)) {
            Map<NodeProcess, ProcessHandle> processes = new LinkedHashMap<>();
            for (NodeProcess node : nodes) {
                node.findProcess().ifPresent(process -> processes.put(node, process));
            }
            processes.values().forEach(ProcessHandle::destroyForcibly);
            long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
            for (Map.Entry<NodeProcess, ProcessHandle> entry : processes.entrySet()) {
                awaitExit(entry.getKey(), entry.getValue(), deadlineNanos);
            }
            long unlockDeadlineNanos = System.nanoTime() + UNLOCK_TIMEOUT.toNanos();
            for (NodeProcess node : nodes) {
                awaitUnlock(node, unlockDeadlineNanos);
            }
        }
    }

    /** Releases this process's connections. The nodes keep running. */
    @Override
    public void close() {
        statusClient.close();
    }

    static ClusterConfiguration readConfiguration(Path directory) throws IOException {
        if (!ClusterConfiguration.existsIn(directory)) {
            throw new CommandFailure(directory + " contains no cluster; 'gngtree cluster start' creates one");
        }
        ClusterConfiguration configuration = ClusterConfiguration.read(directory);
        String host = configuration.nodes().getFirst().host();
        if (!NodeAddress.isLoopbackHost(host)) {
            throw new CommandFailure(
                    "%s configures host %s, but 'gngtree cluster' manages only loopback clusters; use 'gngtree coordinator' and 'gngtree worker'"
                            .formatted(directory, host));
        }
        return configuration;
    }

    /** Deletes {@code directory} with its contents, if it exists. */
    static void deleteRecursively(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }

    private LoopbackStatus.Node getNodeStatus(int nodeIndex) {
        NodeProcess process = nodes.get(nodeIndex);
        Optional<ProcessHandle> handle = process.findProcess();
        Long pid = handle.map(ProcessHandle::pid).orElse(null);
        NodeStatus reply = pid == null && !process.isDataDirectoryInUse()
                ? null
                : awaitNodeStatus(
                        nodeIndex,
                        () -> handle.flatMap(running -> running.info().totalCpuDuration()));
        State state;
        if (reply == null) {
            state = pid == null ? State.DOWN : State.UNRESPONSIVE;
        } else {
            state = reply.ready() && (reply.voting() || reply.role() == NodeRole.WORKER) ? State.READY : State.JOINING;
        }
        NodeConfiguration node = process.getNode();
        return new LoopbackStatus.Node(
                node.name(),
                node.role(),
                node.zone(),
                state,
                reply != null && reply.leader(),
                pid,
                configuration.getEndpoint(node),
                process.getDataDirectory().toString(),
                process.getLogFile().toString(),
                reply == null ? null : reply.release());
    }

    /** Waits for the node's reply while the processor time from {@code readCpuTime} advances. */
    private @Nullable NodeStatus awaitNodeStatus(int nodeIndex, Supplier<Optional<Duration>> readCpuTime) {
        FutureTask<@Nullable NodeStatus> request = new FutureTask<>(() -> requestNodeStatus(nodeIndex));
        Thread.startVirtualThread(request);
        try {
            while (true) {
                Optional<Duration> cpuTime = readCpuTime.get();
                try {
                    return request.get(PAUSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    if (readCpuTime.get().equals(cpuTime)) {
                        return null;
                    }
                }
            }
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException failure
                    ? failure
                    : new IllegalStateException(exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return null;
        } finally {
            request.cancel(true);
        }
    }

    private @Nullable NodeStatus requestNodeStatus(int nodeIndex) {
        try {
            return statusClient.withFirstEndpoint(nodeIndex).getNodeStatus();
        } catch (ApiException exception) {
            if (exception.getCode() == ErrorCode.UNAUTHENTICATED) {
                var files = new ConfigurationDirectory(directory);
                throw new CommandFailure("%s is running, but refuses the token; write a valid token to %s or %s"
                        .formatted(
                                nodes.get(nodeIndex).getNode().name(),
                                files.getAdminTokenFile(),
                                files.getQueryTokenFile()));
            }
            return null;
        }
    }

    /** Returns a token of the directory that has not been revoked. Either role may read a node's status. */
    private static @Nullable String findToken(ConfigurationDirectory files, SecurityConfiguration security)
            throws IOException {
        for (Path file : List.of(files.getAdminTokenFile(), files.getQueryTokenFile())) {
            if (Files.exists(file)) {
                String token = Files.readString(file).strip();
                String hash = SecurityConfiguration.hashToken(token);
                if (security.adminTokenHashes().contains(hash)
                        || security.queryTokenHashes().contains(hash)) {
                    return token;
                }
            }
        }
        return null;
    }

    private static void awaitUnlock(NodeProcess node, long deadlineNanos) throws InterruptedException {
        while (node.isDataDirectoryInUse()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new CommandFailure(
                        "%s is still running, in a process whose command line does not name %s; end the process that has node.lock open there"
                                .formatted(node.getNode().name(), node.getDataDirectory()));
            }
            Thread.sleep(STOP_POLL_INTERVAL);
        }
    }

    private static void awaitExit(NodeProcess node, ProcessHandle process, long deadlineNanos)
            throws InterruptedException {
        // A zombie counts as alive until it is reaped, and an exiting process loses its arguments before its sockets.
        while (process.isAlive()
                && (node.isRunningNode(process) || node.findUsedPort().isPresent())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new CommandFailure("%s (pid %d) did not exit within %d s of SIGKILL"
                        .formatted(node.getNode().name(), process.pid(), STOP_TIMEOUT.toSeconds()));
            }
            Thread.sleep(STOP_POLL_INTERVAL);
        }
    }

    /** Serializes the commands that start and stop processes. Closing the result releases the lock. */
    private static Closeable lockDirectory(Path directory) throws IOException {
        FileChannel channel = FileChannel.open(
                directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            channel.lock();
            return channel;
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
    }
}
