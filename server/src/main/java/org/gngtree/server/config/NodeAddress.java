package org.gngtree.server.config;

import java.net.Inet6Address;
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
    private static final String LABEL = "[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?";
    /** RFC 1123. {@link java.net.URI} also requires that the last of several labels starts with a letter. */
    private static final Pattern HOST_NAME =
            Pattern.compile("(?=.{1,253}$)(?:(?:" + LABEL + "\\.)+(?=[a-z]))?" + LABEL);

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
        NodeAddress address = new NodeAddress(
                Objects.requireNonNullElse(matcher.group("ipv6"), matcher.group("host")),
                port == null ? null : Integer.valueOf(port),
                matcher.group("zone"));
        checkHost(address.host(), matcher.group("ipv6") != null);
        return address;
    }

    /** Returns whether {@code host} is {@code localhost} or a literal loopback address. It does not query DNS. */
    public static boolean isLoopbackHost(String host) {
        return host.equalsIgnoreCase("localhost")
                || parseLiteral(host).filter(InetAddress::isLoopbackAddress).isPresent();
    }

    /** Returns one spelling for all those of an address, so that nodes on the same host can be found. */
    static String normalizeHost(String host) {
        return host.equals("localhost")
                ? LOOPBACK_HOST
                : parseLiteral(host).map(InetAddress::getHostAddress).orElse(host);
    }

    /** Refuses a host that a URI, a certificate or a TCP connection cannot name. */
    private static void checkHost(String host, boolean bracketed) {
        InetAddress literal = parseLiteral(host).orElse(null);
        if (bracketed
                ? !(literal instanceof Inet6Address)
                : literal != null && !literal.getHostAddress().equals(host)) {
            throw new IllegalArgumentException(
                    "host %s is neither an IPv6 address nor an IPv4 address of four decimal numbers without leading zeros"
                            .formatted(host));
        }
        if (literal == null && !HOST_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException(
                    "host %s is not a valid host name; use an IP address, or labels of up to 63 letters, digits and inner hyphens, the last of which starts with a letter"
                            .formatted(host));
        }
        if (host.equals("dns") || host.equals("unix")) {
            throw new IllegalArgumentException(
                    "host %s is a URI scheme in gRPC; use its qualified name or its IP address".formatted(host));
        }
        if (literal != null && (literal.isMulticastAddress() || (bracketed && literal.isLinkLocalAddress()))) {
            throw new IllegalArgumentException(
                    "host %s is a multicast or link-local address; use the address at which other nodes reach the node"
                            .formatted(host));
        }
    }

    static Optional<InetAddress> parseLiteral(String host) {
        try {
            return Optional.of(InetAddress.ofLiteral(host));
        } catch (IllegalArgumentException notLiteral) {
            return Optional.empty();
        }
    }
}
