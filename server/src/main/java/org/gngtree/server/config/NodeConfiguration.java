package org.gngtree.server.config;

import java.util.regex.Pattern;
import org.gngtree.api.NodeRole;
import org.jspecify.annotations.Nullable;

/**
 * One node in {@code cluster.json}.
 *
 * @param port the HTTP port; the transport uses {@code port + 1} and Raft {@code port + 2}
 * @param generation exceeds that of every node that this one has replaced; null, which means 0, for an original node
 */
public record NodeConfiguration(
        String name,
        NodeRole role,
        String zone,
        String host,
        int port,
        @Nullable Long generation) {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,62}");

    public NodeConfiguration {
        if (name == null || role == null || zone == null || host == null) {
            throw new IllegalArgumentException("every node needs a name, role, zone, host and port");
        }
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("node name '%s' does not match %s".formatted(name, NAME));
        }
        if (generation != null && generation < 0) {
            throw new IllegalArgumentException("the generation of %s (%d) is negative".formatted(name, generation));
        }
        host = new NodeAddress(host, port, zone).host();
    }

    public long resolveGeneration() {
        return generation == null ? 0 : generation;
    }

    public int getTransportPort() {
        return port + 1;
    }

    public String getHttpAddress() {
        return formatAddress(port);
    }

    public String getTransportAddress() {
        return formatAddress(getTransportPort());
    }

    public String getRaftAddress() {
        return formatAddress(port + 2);
    }

    /** Returns the address to listen on: a loopback host itself, and otherwise all interfaces. */
    public String getBindHost() {
        return NodeAddress.isLoopbackHost(host) ? host : "0.0.0.0";
    }

    private String formatAddress(int addressPort) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + addressPort;
    }
}
