package org.gngtree.server.config;

import java.util.regex.Pattern;
import org.gngtree.api.NodeRole;

/**
 * One node in {@code cluster.json}.
 *
 * @param port the HTTP port; the transport uses {@code port + 1} and Raft {@code port + 2}
 */
public record NodeConfiguration(String name, NodeRole role, String zone, String host, int port) {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,62}");

    public NodeConfiguration {
        if (name == null || role == null || zone == null || host == null) {
            throw new IllegalArgumentException("every node needs a name, role, zone, host and port");
        }
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("node name '%s' does not match %s".formatted(name, NAME));
        }
        host = new NodeAddress(host, port, zone).host();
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
