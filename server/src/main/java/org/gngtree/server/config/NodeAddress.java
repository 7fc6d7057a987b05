package org.gngtree.server.config;

import java.net.InetAddress;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The location of a new node, as given to {@link ClusterInitializer}.
 *
 * @param host a host name or an IP address without brackets
 * @param port the HTTP port; by default {@link #DEFAULT_PORT}, or the port after those of earlier nodes on the host
 * @param zone the failure zone; by default the host
 */
public record NodeAddress(
        String host, @Nullable Integer port, @Nullable String zone) {
    public static final int DEFAULT_PORT = 7400;

    /** The number of consecutive ports that a node reserves: HTTP, transport and Raft. */
    public static final int PORT_COUNT = 3;

    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final int MAX_PORT = 65_536 - PORT_COUNT;
    private static final Pattern SYNTAX = Pattern.compile(
            "(?:\\[(?<ipv6>[0-9a-fA-F:.]+)]|(?<host>[\\w.-]+))(?::(?<port>\\d{1,9}))?(?:@(?<zone>[\\w.-]+))?");

    public NodeAddress {
        host = host.toLowerCase(Locale.ROOT);
        if (port != null && (port < 1 || port > MAX_PORT)) {
            throw new IllegalArgumentException("port %d of host %s is outside 1..%d".formatted(port, host, MAX_PORT));
        }
        if (parseLiteral(host).filter(InetAddress::isAnyLocalAddress).isPresent()) {
            throw new IllegalArgumentException(
                    "host %s is a wildcard; use the address at which other nodes reach the node".formatted(host));
        }
    }

    /** Parses {@code HOST[:PORT][@ZONE]}. An IPv6 address is written in brackets. */
    public static NodeAddress parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "node address '%s' does not have the form HOST[:PORT][@ZONE]".formatted(text));
        }
        String port = matcher.group("port");
        return new NodeAddress(
                Objects.requireNonNullElse(matcher.group("ipv6"), matcher.group("host")),
                port == null ? null : Integer.valueOf(port),
                matcher.group("zone"));
    }

    /** Returns whether {@code host} is {@code localhost} or a literal loopback address. It does not query DNS. */
    public static boolean isLoopbackHost(String host) {
        return host.equalsIgnoreCase("localhost")
                || parseLiteral(host).filter(InetAddress::isLoopbackAddress).isPresent();
    }

    static Optional<InetAddress> parseLiteral(String host) {
        try {
            return Optional.of(InetAddress.ofLiteral(host));
        } catch (IllegalArgumentException notLiteral) {
            return Optional.empty();
        }
    }
}
