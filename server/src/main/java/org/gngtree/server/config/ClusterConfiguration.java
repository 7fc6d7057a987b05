package org.gngtree.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.ClusterSettings;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}.
 *
 * @param security null for a cluster that uses neither TLS nor tokens, which requires that all hosts are loopback
 */
public record ClusterConfiguration(
        int formatVersion,
        UUID clusterId,
        Long repairDelaySeconds,
        Long scrubIntervalSeconds,
        @Nullable SecurityConfiguration security,
        List<NodeConfiguration> nodes) {
    static final int FORMAT_VERSION = 1;

    /** Supplies the values of omitted fields. */
    static final ClusterSettings DEFAULTS = ClusterSettings.createDefault(List.of(), 0, 0);

    /** About 285 years, which timers can still count in nanoseconds. */
    private static final long MAX_DELAY_SECONDS = 9_000_000_000L;

    public ClusterConfiguration {
        if (clusterId == null || nodes == null) {
            throw new IllegalArgumentException("cluster_id and nodes are required");
        }
        repairDelaySeconds = Objects.requireNonNullElse(
                repairDelaySeconds, DEFAULTS.repairDelay().toSeconds());
        scrubIntervalSeconds = Objects.requireNonNullElse(
                scrubIntervalSeconds, DEFAULTS.scrubInterval().toSeconds());
        if (Math.min(repairDelaySeconds, scrubIntervalSeconds) < 1
                || Math.max(repairDelaySeconds, scrubIntervalSeconds) > MAX_DELAY_SECONDS) {
            throw new IllegalArgumentException(
                    "repair_delay_seconds (%d) and scrub_interval_seconds (%d) must be at least 1 and at most %d"
                            .formatted(repairDelaySeconds, scrubIntervalSeconds, MAX_DELAY_SECONDS));
        }
        nodes = List.copyOf(nodes);
        validateRoles(nodes);
        validateHosts(nodes, security != null);
        validateUniqueness(nodes);
    }

    /** Returns whether {@code directory} contains a configuration. */
    public static boolean existsIn(Path directory) {
        return Files.exists(new ConfigurationDirectory(directory).getConfigurationFile());
    }

    /** Reads and validates the {@code cluster.json} in {@code directory}. */
    public static ClusterConfiguration read(Path directory) throws IOException {
        Path file = new ConfigurationDirectory(directory).getConfigurationFile();
        if (!Files.exists(file)) {
            throw new IOException(file + " does not exist; 'gngtree init' creates it");
        }
        return VersionedJson.readFile(file, ClusterConfiguration.class, FORMAT_VERSION);
    }

    /** Replaces the {@code cluster.json} in {@code directory} atomically and durably. */
    public void write(Path directory) throws IOException {
        VersionedJson.writeFile(new ConfigurationDirectory(directory).getConfigurationFile(), this);
    }

    /** Returns the node named {@code name}, or throws {@link IllegalArgumentException}. */
    public NodeConfiguration getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("cluster.json has no node named '%s'".formatted(name)));
    }

    public List<NodeConfiguration> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    /** Returns the base URL of the HTTP API of {@code node}. */
    public String getEndpoint(NodeConfiguration node) {
        return (security == null ? "http://" : "https://") + node.getHttpAddress();
    }

    /** Returns a copy with other repair and scrub timing. */
    public ClusterConfiguration withMaintenance(Duration repairDelay, Duration scrubInterval) {
        return new ClusterConfiguration(
                formatVersion, clusterId, repairDelay.toSeconds(), scrubInterval.toSeconds(), security, nodes);
    }

    ClusterConfiguration withNodes(List<NodeConfiguration> newNodes) {
        return new ClusterConfiguration(
                formatVersion, clusterId, repairDelaySeconds, scrubIntervalSeconds, security, newNodes);
    }

    private static void validateRoles(List<NodeConfiguration> nodes) {
        for (NodeRole role : NodeRole.values()) {
            if (nodes.stream().noneMatch(node -> node.role() == role)) {
                throw new IllegalArgumentException(
                        "a cluster needs at least one " + role.name().toLowerCase(Locale.ROOT));
            }
        }
    }

    private static void validateHosts(List<NodeConfiguration> nodes, boolean secure) {
        Map<Boolean, List<String>> hostsByLoopback =
                nodes.stream().map(NodeConfiguration::host).collect(Collectors.groupingBy(NodeAddress::isLoopbackHost));
        List<String> loopbackHosts = hostsByLoopback.get(true);
        List<String> otherHosts = hostsByLoopback.get(false);
        if (otherHosts != null && loopbackHosts != null) {
            throw new IllegalArgumentException(
                    "host %s cannot reach loopback host %s; either all hosts of a cluster are loopback or none is"
                            .formatted(otherHosts.getFirst(), loopbackHosts.getFirst()));
        }
        if (otherHosts != null && !secure) {
            throw new IllegalArgumentException(
                    "host %s is not loopback, so the cluster requires the security section that 'gngtree init' creates"
                            .formatted(otherHosts.getFirst()));
        }
    }

    private static void validateUniqueness(List<NodeConfiguration> nodes) {
        Set<String> names = new HashSet<>();
        Map<String, List<NodeConfiguration>> nodesByHost = new HashMap<>();
        for (NodeConfiguration node : nodes) {
            if (!names.add(node.name())) {
                throw new IllegalArgumentException("two nodes are named '%s'".formatted(node.name()));
            }
            List<NodeConfiguration> hostNodes =
                    nodesByHost.computeIfAbsent(NodeAddress.normalizeHost(node.host()), _ -> new ArrayList<>());
            for (NodeConfiguration other : hostNodes) {
                if (Math.abs(other.port() - node.port()) < NodeAddress.PORT_COUNT) {
                    throw new IllegalArgumentException(
                            "the ports of %s (%s) and %s (%s) overlap; each node reserves PORT, PORT+1 and PORT+2"
                                    .formatted(
                                            other.name(), other.getHttpAddress(), node.name(), node.getHttpAddress()));
                }
            }
            hostNodes.add(node);
        }
    }
}
