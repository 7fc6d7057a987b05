package org.gngtree.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.system.PemFiles;
import org.jspecify.annotations.Nullable;

/**
 * Creates and edits a configuration directory. {@code cluster.json} is written last, so an interrupted operation can
 * be repeated. Invalid arguments throw {@link IllegalArgumentException} before any file is written.
 */
public final class ClusterInitializer {
    private ClusterInitializer() {}

    /**
     * Creates a cluster with the nodes {@code coordinator-0...} and {@code worker-0...}. If every host is loopback, it
     * uses neither TLS nor tokens; otherwise it is created as by {@link #createSecureCluster}.
     */
    public static ClusterConfiguration createCluster(
            Path directory, List<NodeAddress> coordinators, List<NodeAddress> workers) throws IOException {
        List<NodeConfiguration> nodes = appendNodes(List.of(), coordinators, workers, null);
        if (!nodes.stream().allMatch(node -> NodeAddress.isLoopbackHost(node.host()))) {
            return createSecureCluster(directory, coordinators, workers);
        }
        ClusterConfiguration configuration = createConfiguration(directory, null, nodes);
        configuration.write(directory);
        return configuration;
    }

    /** Creates a cluster with a certificate authority, node certificates and API tokens, even if it is on loopback. */
    public static ClusterConfiguration createSecureCluster(
            Path directory, List<NodeAddress> coordinators, List<NodeAddress> workers) throws IOException {
        return createSecureCluster(directory, appendNodes(List.of(), coordinators, workers, null));
    }

    /** Creates the configuration for a test restore: the nodes of {@code source}, with another id, other keys and other tokens. */
    public static ClusterConfiguration copyCluster(Path directory, Path source) throws IOException {
        ClusterConfiguration original = ClusterConfiguration.read(source);
        if (original.security() != null) {
            return createSecureCluster(directory, original.nodes());
        }
        ClusterConfiguration configuration = createConfiguration(directory, null, original.nodes());
        configuration.write(directory);
        return configuration;
    }

    private static ClusterConfiguration createSecureCluster(Path directory, List<NodeConfiguration> nodes)
            throws IOException {
        String adminToken = SecurityConfiguration.generateToken();
        String queryToken = SecurityConfiguration.generateToken();
        var security = new SecurityConfiguration(
                List.of(SecurityConfiguration.hashToken(adminToken)),
                List.of(SecurityConfiguration.hashToken(queryToken)));
        ClusterConfiguration configuration = createConfiguration(directory, security, nodes);
        var files = new ConfigurationDirectory(directory);
        PrivateFiles.writeText(files.getAdminTokenFile(), adminToken + "\n");
        PrivateFiles.writeText(files.getQueryTokenFile(), queryToken + "\n");
        CertificateAuthority.create(files, configuration.clusterId(), List.of());
        return saveWithCredentials(directory, configuration, configuration.nodes());
    }

    /** Appends nodes, numbered after the highest existing number of their role, and returns the new configuration. */
    public static ClusterConfiguration addNodes(
            Path directory, List<NodeAddress> coordinators, List<NodeAddress> workers) throws IOException {
        ClusterConfiguration current = ClusterConfiguration.read(directory);
        List<NodeConfiguration> nodes = appendNodes(current.nodes(), coordinators, workers, selectGeneration(current));
        return saveWithCredentials(
                directory,
                current.withNodes(nodes),
                nodes.subList(current.nodes().size(), nodes.size()));
    }

    /**
     * Gives the node {@code name} another address, a higher generation and new credentials, for its replacement by
     * another machine. If {@code address} has no zone, the node keeps its zone, unless that was only its host.
     */
    public static ClusterConfiguration replaceNode(Path directory, String name, NodeAddress address)
            throws IOException {
        ClusterConfiguration current = ClusterConfiguration.read(directory);
        NodeConfiguration replaced = current.getNode(name);
        List<NodeConfiguration> nodes = new ArrayList<>(current.nodes());
        nodes.remove(replaced);
        NodeAddress zonedAddress = address.zone() == null && !replaced.zone().equals(replaced.host())
                ? new NodeAddress(address.host(), address.port(), replaced.zone())
                : address;
        NodeConfiguration replacement =
                createNode(name, replaced.role(), zonedAddress, nodes, selectGeneration(current));
        nodes.add(current.nodes().indexOf(replaced), replacement);
        return saveWithCredentials(directory, current.withNodes(nodes), List.of(replacement));
    }

    /** Replaces the certificate authority and the credentials of every node. That revokes all earlier ones, unless it {@code keepsFormerAuthorities}. */
    public static ClusterConfiguration rotateCertificates(Path directory, boolean keepsFormerAuthorities)
            throws IOException {
        ClusterConfiguration configuration = readSecureConfiguration(directory);
        var files = new ConfigurationDirectory(directory);
        CertificateAuthority.create(
                files,
                configuration.clusterId(),
                keepsFormerAuthorities ? PemFiles.readCertificates(files.getCaCertificateFile()) : List.of());
        return saveWithCredentials(directory, configuration, configuration.nodes());
    }

    /** Revokes the certificates that precede the latest rotation. */
    public static ClusterConfiguration removeFormerAuthorities(Path directory) throws IOException {
        ClusterConfiguration configuration = readSecureConfiguration(directory);
        Path file = new ConfigurationDirectory(directory).getCaCertificateFile();
        CertificateAuthority.writeCertificates(file, List.of(PemFiles.readCertificate(file)));
        return configuration;
    }

    private static ClusterConfiguration readSecureConfiguration(Path directory) throws IOException {
        ClusterConfiguration configuration = ClusterConfiguration.read(directory);
        if (configuration.security() == null) {
            throw new IllegalArgumentException(
                    "the cluster in %s uses no TLS, so it has no certificates".formatted(directory));
        }
        return configuration;
    }

    private static ClusterConfiguration createConfiguration(
            Path directory, @Nullable SecurityConfiguration security, List<NodeConfiguration> nodes) {
        if (ClusterConfiguration.existsIn(directory)) {
            throw new IllegalArgumentException(
                    "%s already contains a cluster.json; use another directory, or --add to add nodes"
                            .formatted(directory));
        }
        return new ClusterConfiguration(
                ClusterConfiguration.FORMAT_VERSION,
                UUID.randomUUID(),
                ClusterConfiguration.DEFAULTS.repairDelay().toSeconds(),
                ClusterConfiguration.DEFAULTS.scrubInterval().toSeconds(),
                security,
                nodes);
    }

    private static ClusterConfiguration saveWithCredentials(
            Path directory, ClusterConfiguration configuration, List<NodeConfiguration> newNodes) throws IOException {
        if (configuration.security() != null) {
            CertificateAuthority authority = CertificateAuthority.open(new ConfigurationDirectory(directory));
            for (NodeConfiguration node : newNodes) {
                authority.issueCredentials(node);
            }
        }
        configuration.write(directory);
        return configuration;
    }

    /** The time also exceeds the generations that the file lacks, because it is outdated or their nodes were deleted. */
    private static long selectGeneration(ClusterConfiguration configuration) {
        return configuration.nodes().stream()
                .mapToLong(node -> node.resolveGeneration() + 1)
                .reduce(Instant.now().getEpochSecond(), Math::max);
    }

    private static List<NodeConfiguration> appendNodes(
            List<NodeConfiguration> existing,
            List<NodeAddress> coordinators,
            List<NodeAddress> workers,
            @Nullable Long generation) {
        List<NodeConfiguration> nodes = new ArrayList<>(existing);
        for (NodeRole role : NodeRole.values()) {
            String prefix = role.name().toLowerCase(Locale.ROOT) + "-";
            int number = findNextNumber(existing, prefix);
            for (NodeAddress address : role == NodeRole.COORDINATOR ? coordinators : workers) {
                nodes.add(createNode(prefix + number++, role, address, nodes, generation));
            }
        }
        return nodes;
    }

    private static int findNextNumber(List<NodeConfiguration> nodes, String prefix) {
        Pattern numberedName = Pattern.compile(prefix + "(\\d{1,9})");
        return nodes.stream()
                .map(node -> numberedName.matcher(node.name()))
                .filter(Matcher::matches)
                .mapToInt(matcher -> Integer.parseInt(matcher.group(1)) + 1)
                .max()
                .orElse(0);
    }

    private static NodeConfiguration createNode(
            String name,
            NodeRole role,
            NodeAddress address,
            List<NodeConfiguration> otherNodes,
            @Nullable Long generation) {
        String host = address.host();
        int port = address.port() != null ? address.port() : findUnusedPort(host, otherNodes);
        return new NodeConfiguration(
                name, role, Objects.requireNonNullElse(address.zone(), host), host, port, generation);
    }

    private static int findUnusedPort(String host, List<NodeConfiguration> nodes) {
        return nodes.stream()
                .filter(node -> NodeAddress.normalizeHost(node.host()).equals(NodeAddress.normalizeHost(host)))
                .mapToInt(node -> node.port() + NodeAddress.PORT_COUNT)
                .max()
                .orElse(NodeAddress.DEFAULT_PORT);
    }
}
