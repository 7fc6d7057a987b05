package org.gngtree.server;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.CatalogBackup;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.node.RevocationTracker;
import org.gngtree.cluster.raft.LogRecovery;
import org.gngtree.cluster.raft.RatisLog;
import org.gngtree.cluster.raft.RatisOptions;
import org.gngtree.cluster.raft.RecoveryResult;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.MutualTls;
import org.gngtree.cluster.system.NettyTransport;
import org.gngtree.cluster.system.ReplacedKeys;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.cluster.system.ThreadPriority;
import org.gngtree.cluster.system.TransportOptions;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeConfiguration;
import org.gngtree.server.config.SecurityConfiguration;
import org.gngtree.server.http.ApiLimits;
import org.gngtree.server.http.ApiServer;
import org.gngtree.server.http.HttpOptions;
import org.gngtree.server.monitor.AuditLog;
import org.gngtree.server.monitor.NodeMonitors;
import org.gngtree.server.monitor.RequestCounters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Assembles the process of one node from its configuration. A node has no shutdown procedure: any signal may end it. */
public final class NodeServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);
    private static final Duration CARRIER_TIMEOUT = Duration.ofSeconds(5);

    private final ConfigurationDirectory files;
    private final ClusterConfiguration configuration;
    private final NodeConfiguration node;
    private final long heapBytes = Runtime.getRuntime().maxMemory();

    private NodeServer(Path configurationDirectory, String nodeName) throws IOException {
        files = new ConfigurationDirectory(configurationDirectory);
        configuration = ClusterConfiguration.read(configurationDirectory);
        node = configuration.getNode(nodeName);
    }

    /**
     * Runs the node {@code nodeName} until the process ends. A fatal error ends the process with exit code 1.
     *
     * @throws IOException if the node cannot start, or has been replaced; the caller must then end the process
     */
    public static void run(Path configurationDirectory, String nodeName, List<Path> dataDirectories)
            throws IOException {
        var server = new NodeServer(configurationDirectory, nodeName);
        try (DataDirectories directories = server.openDataDirectories(dataDirectories);
                var _ = CarrierWatchdog.startWatchdog(CARRIER_TIMEOUT)) {
            // The gRPC library of Ratis logs through java.util.logging.
            SLF4JBridgeHandler.removeHandlersForRootLogger();
            SLF4JBridgeHandler.install();
            Thread.setDefaultUncaughtExceptionHandler(NodeServer::handleUncaughtFailure);
            throw new IOException(server.startNode(directories).join());
        }
    }

    /** Applies {@link LogRecovery#forceRecovery} to the stopped coordinator {@code nodeName}. */
    public static RecoveryResult forceRecovery(Path configurationDirectory, String nodeName, Path dataDirectory)
            throws IOException {
        var server = new NodeServer(configurationDirectory, nodeName);
        if (server.node.role() != NodeRole.COORDINATOR) {
            throw new IllegalArgumentException("node %s is not a coordinator".formatted(nodeName));
        }
        DataDirectory.checkFileOwner(dataDirectory);
        try (DataDirectories directories = server.openDataDirectories(List.of(dataDirectory))) {
            return LogRecovery.forceRecovery(server.createRatisOptions(directories.getFirst(), null));
        }
    }

    /** Makes the empty {@code dataDirectory} that of the only voter of a new cluster, with the catalog in {@code backupFile}. */
    public static RecoveryResult restoreBackup(
            Path configurationDirectory, String nodeName, Path dataDirectory, Path backupFile) throws IOException {
        var server = new NodeServer(configurationDirectory, nodeName);
        CatalogBackup backup;
        try (InputStream input = Files.newInputStream(backupFile)) {
            backup = CatalogBackup.decodeBackup(input, backupFile.toString());
        }
        DataDirectory.checkFileOwner(dataDirectory);
        try (DataDirectories directories = server.openDataDirectories(List.of(dataDirectory))) {
            return LogRecovery.restoreSnapshot(
                    server.createRatisOptions(directories.getFirst(), null),
                    backup.snapshot(),
                    backup.epoch().number(),
                    backup.epoch().clusterId());
        }
    }

    /** Moves the copy of a worker's directory, which was made under another configuration, to the cluster {@code clusterId}. */
    public static void adoptCopy(Path configurationDirectory, String nodeName, Path dataDirectory, UUID clusterId)
            throws IOException {
        UUID configuredId = ClusterConfiguration.read(configurationDirectory).clusterId();
        UUID formerId = DataDirectory.readConfiguredId(dataDirectory);
        if (clusterId.equals(configuredId) || clusterId.equals(formerId)) {
            throw new IOException(
                    clusterId + " is the cluster_id of a cluster.json; pass the id that the restore has printed");
        }
        DataDirectory.checkFileOwner(dataDirectory);
        try (DataDirectory directory = DataDirectory.open(dataDirectory, formerId, nodeName)) {
            var disk = new DirectoryDisk(directory.getBlobDirectory());
            if (formerId.equals(configuredId)
                    && !HistoryMarker.findClusterId(disk.listFiles()).equals(Optional.of(clusterId))) {
                throw new IOException(
                        "data directory %s belongs to this cluster.json; start the worker, and run 'gngtree adopt'"
                                .formatted(dataDirectory));
            }
            HistoryMarker.writeClusterId(disk, clusterId);
            RecordedNodes.deleteFile(dataDirectory);
            directory.writeIdentity(configuredId, nodeName);
        }
    }

    private DataDirectories openDataDirectories(List<Path> paths) throws IOException {
        DataDirectories directories = DataDirectories.open(paths, configuration.clusterId(), node.name());
        try {
            for (Path path : paths) {
                RecordedNodes.updateFile(path, node, configuration.nodes());
            }
        } catch (IOException exception) {
            directories.close();
            throw exception;
        }
        return directories;
    }

    /** Returns a future that completes, with the reason, if this node is replaced. */
    private CompletableFuture<String> startNode(DataDirectories directories) throws IOException {
        DataDirectory directory = directories.getFirst();
        SecurityConfiguration tokens = configuration.security();
        MutualTls tls = tokens == null ? null : MutualTls.create(files.readCredentials(node.name()));
        HttpOptions.Security security =
                tokens == null || tls == null ? null : new HttpOptions.Security(tls.getKeyManager(), tokens);
        if (node.role() == NodeRole.WORKER) {
            directories.detectReplacement();
        }
        Disk disk = directories.openDisk();
        var scheduler = new SystemScheduler();
        var warmUp = new WorkerWarmUp(scheduler, directories.listBlobDirectories());
        warmUp.compileSearchKernels();
        TransportOptions transportOptions = TransportOptions.createDefault(
                        configuration.clusterId(),
                        node.getTransportAddress(),
                        node.getBindHost(),
                        configuration.nodes().stream()
                                .collect(Collectors.toMap(
                                        NodeConfiguration::getTransportAddress, NodeConfiguration::name)),
                        tls)
                .withGenerations(configuration.nodes().stream()
                        .collect(Collectors.toMap(NodeConfiguration::name, NodeConfiguration::resolveGeneration)));
        RatisOptions logOptions = node.role() == NodeRole.COORDINATOR ? createRatisOptions(directory, tls) : null;
        ClusterIdentity identity = transportOptions.identity();
        identity.setClusterId(
                logOptions == null
                        ? HistoryMarker.findClusterId(disk.listFiles()).orElse(configuration.clusterId())
                        : LogRecovery.readClusterId(logOptions));
        var transport = new NettyTransport(transportOptions);
        RatisLog log = logOptions == null ? null : new RatisLog(logOptions);
        if (log != null) {
            transport.setFormerPeerCheck(log::isFormerPeer);
        }
        String endpoint = configuration.getEndpoint(node);
        var clusterNode = new ClusterNode(
                describeNode(node),
                createSettings(),
                new NodeRuntime(
                        scheduler,
                        transport,
                        disk,
                        AllowedSources.parseList(System.getenv(AllowedSources.ENVIRONMENT_VARIABLE)),
                        identity,
                        log == null ? directories.identifyDirectories() : Collections.emptySortedMap()),
                log);
        transport.setRegistrationCheck(clusterNode::isRegisteredAt);
        transport.setActiveLevel(clusterNode::getFeatureLevel);
        if (tls != null) {
            trackGenerations(tls.getReplacedKeys(), clusterNode);
            trackRevocations(
                    tls.getReplacedKeys(),
                    clusterNode.getRevocationTracker(),
                    new RevocationFile(directory.getRevocationFile(), scheduler));
        }
        warmUp.startNode(clusterNode);
        if (tls != null) {
            var reloader = new CredentialReloader(files, node.name(), tls, () -> renewConnections(transport, log));
            new Tasks(scheduler)
                    .repeatWhile(
                            "Reloading credentials",
                            () -> true,
                            CredentialReloader.INTERVAL,
                            reloader::reloadCredentials);
        }
        ApiServer.start(
                clusterNode.getApi(),
                clusterNode.getTokenAuthority(),
                new NodeMonitors(
                        clusterNode.getQueryCounters(),
                        clusterNode.getWorkCounters(),
                        new RequestCounters(),
                        AuditLog.start(directory.getAuditDirectory(), AuditLog.DEFAULT_MAX_FILE_BYTES),
                        clusterNode.getMemoryBudget(),
                        directories.listBlobDirectories()),
                new HttpOptions(node.getBindHost(), node.port(), security, ApiLimits.DEFAULT));
        LOGGER.info(
                "{} listens on {} (cores: {}, heap: {} MiB, kernels: {})",
                node.name(),
                endpoint,
                scheduler.getCoreCount(),
                heapBytes >> 20,
                Kernels.getName());
        if (node.role() == NodeRole.WORKER) {
            ThreadPriority.lowerServicePriorities();
            warmUp.startSyntheticWork();
        }
        return clusterNode.getReplacementNotice().applyToEither(transport.getReplacementNotice(), Function.identity());
    }

    private static void renewConnections(NettyTransport transport, @Nullable RatisLog log) {
        transport.renewConnections();
        if (log != null) {
            log.renewConnections();
        }
    }

    /** The catalog also knows the replacements that this node's configuration predates. */
    private void trackGenerations(ReplacedKeys replacedKeys, ClusterNode clusterNode) {
        configuration.nodes().forEach(other -> replacedKeys.recordGeneration(other.name(), other.resolveGeneration()));
        clusterNode.addMemberListener(other -> replacedKeys.recordGeneration(other.name(), other.resolveGeneration()));
    }

    private static void trackRevocations(ReplacedKeys keys, RevocationTracker tracker, RevocationFile file) {
        keys.setCurrencyCheck(tracker::isCurrent);
        tracker.trackFrom(file.getStored(), revocations -> {
            keys.setRevocations(revocations);
            file.startWrite(revocations);
        });
    }

    private ClusterSettings createSettings() {
        List<String> coordinatorAddresses = configuration.getNodes(NodeRole.COORDINATOR).stream()
                .map(NodeConfiguration::getTransportAddress)
                .toList();
        return ClusterSettings.createDefault(
                        coordinatorAddresses,
                        configuration.getNodes(NodeRole.WORKER).size(),
                        heapBytes)
                .withMaintenance(
                        Duration.ofSeconds(configuration.repairDelaySeconds()),
                        Duration.ofSeconds(configuration.scrubIntervalSeconds()))
                .withConfiguredWorkers(configuration.getNodes(NodeRole.WORKER).stream()
                        .map(this::describeNode)
                        .toList());
    }

    private NodeDescriptor describeNode(NodeConfiguration described) {
        return new NodeDescriptor(
                described.name(),
                described.role(),
                described.zone(),
                described.getTransportAddress(),
                configuration.getEndpoint(described),
                described.generation());
    }

    private RatisOptions createRatisOptions(DataDirectory directory, @Nullable MutualTls transportTls) {
        List<RatisOptions.Member> members = configuration.getNodes(NodeRole.COORDINATOR).stream()
                .map(member -> new RatisOptions.Member(
                        member.name(),
                        member.resolveGeneration(),
                        member.getRaftAddress(),
                        member.getTransportAddress()))
                .toList();
        RatisOptions.Tls tls = transportTls == null
                ? null
                : new RatisOptions.Tls(transportTls.getTrustManager(), transportTls.getKeyManager());
        return new RatisOptions(
                node.name(),
                configuration.clusterId(),
                directory.getRaftDirectory(),
                node.getBindHost(),
                members,
                tls,
                NodeServer::haltProcess);
    }

    /** An error such as OutOfMemoryError may have ended a service loop, which only a restart brings back. */
    private static void handleUncaughtFailure(Thread thread, Throwable failure) {
        try {
            LOGGER.error("uncaught exception in thread {}", thread.getName(), failure);
        } finally {
            if (failure instanceof Error) {
                haltProcess();
            }
        }
    }

    /** Skips shutdown hooks, which could block on the component that failed. */
    private static void haltProcess() {
        Runtime.getRuntime().halt(1);
    }
}
