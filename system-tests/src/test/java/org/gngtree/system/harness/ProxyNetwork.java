package org.gngtree.system.harness;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;

/**
 * TCP proxies that carry all traffic between the nodes of one cluster. Each node's connections are redirected to its
 * own range of ports, so the proxy knows both ends. Clients connect directly and always reach every node.
 *
 * <p>A blocked direction behaves like dropped packets under TCP: nothing arrives, not even a close, no connection can
 * be set up, and what was sent is delivered late if the block ends.
 */
public final class ProxyNetwork implements AutoCloseable {
    static final int FIRST_PORT = 21_000;
    static final int PORT_COUNT = 60;

    private static final Duration BLOCK_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);
    private static final double RESETS_PER_LOSS = 0.02;

    private final InetAddress host;
    private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
    private final Map<String, Double> lossRates = new ConcurrentHashMap<>();
    private final Set<Socket> openSockets = ConcurrentHashMap.newKeySet();
    private final Random random = new Random(1);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    ProxyNetwork(InetAddress host) {
        this.host = host;
    }

    static int getPortOffset(NodeConfiguration source) {
        return PORT_COUNT * (1 + (source.port() - FIRST_PORT) / NodeAddress.PORT_COUNT);
    }

    /** Starts to carry the connections that {@code source} opens to any port of {@code target}. */
    void addRoute(NodeConfiguration source, NodeConfiguration target) throws IOException {
        Link link = new Link(source.name(), target.name());
        for (int index = 0; index < NodeAddress.PORT_COUNT; index++) {
            int targetPort = target.port() + index;
            ServerSocket listener = new ServerSocket(targetPort + getPortOffset(source), 0, host);
            executor.submit(() -> {
                try (listener) {
                    while (true) {
                        Socket socket = listener.accept();
                        executor.submit(() -> forwardConnection(socket, link, targetPort));
                    }
                }
            });
        }
    }

    /** Drops everything that {@code sources} send to {@code targets}. */
    public void blockTraffic(List<NodeProcess> sources, List<NodeProcess> targets) {
        for (NodeProcess source : sources) {
            targets.forEach(target -> blockedLinks.add(new Link(source.getName(), target.getName())));
        }
    }

    /** Loses a fraction of the segments to and from {@code node}: most are retransmitted, and some reset the connection. */
    public void setLossRate(NodeProcess node, double lossRate) {
        lossRates.put(node.getName(), lossRate);
    }

    /** Breaks all connections that are open, so that what they still hold is never delivered. */
    public void resetConnections() throws IOException {
        for (Socket socket : openSockets) {
            socket.close();
        }
    }

    public void healNetwork() {
        blockedLinks.clear();
        lossRates.clear();
    }

    /** Interrupting a virtual thread closes the socket on which it is blocked. */
    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    private Void forwardConnection(Socket source, Link link, int targetPort) throws Exception {
        Socket target = new Socket();
        List<Socket> sockets = List.of(source, target);
        openSockets.addAll(sockets);
        try (source;
                target) {
            source.setSoLinger(true, 0);
            waitWhileBlocked(link);
            waitWhileBlocked(link.reverse());
            target.connect(new InetSocketAddress(host, targetPort));
            source.setSoLinger(false, 0);
            executor.submit(() -> forwardBytes(target, source, link.reverse()));
            return forwardBytes(source, target, link);
        } finally {
            sockets.forEach(openSockets::remove);
        }
    }

    private Void forwardBytes(Socket source, Socket target, Link link) throws IOException, InterruptedException {
        try (source;
                target) {
            try {
                target.setTcpNoDelay(true);
                byte[] buffer = new byte[32 << 10];
                for (int length; (length = source.getInputStream().read(buffer)) > 0 && waitForDelivery(link); ) {
                    target.getOutputStream().write(buffer, 0, length);
                }
            } finally {
                if (!Thread.currentThread().isInterrupted()) {
                    waitWhileBlocked(link);
                }
            }
        }
        return null;
    }

    /** Returns false if the connection breaks instead. */
    private boolean waitForDelivery(Link link) throws InterruptedException {
        double lossRate =
                Math.max(lossRates.getOrDefault(link.source(), 0.0), lossRates.getOrDefault(link.target(), 0.0));
        for (long backoff = 1; lossRate > 0 && random.nextDouble() < lossRate; backoff *= 2) {
            if (random.nextDouble() < RESETS_PER_LOSS) {
                return false;
            }
            Thread.sleep(RETRANSMISSION_TIMEOUT.multipliedBy(backoff));
        }
        waitWhileBlocked(link);
        return true;
    }

    private void waitWhileBlocked(Link link) throws InterruptedException {
        while (blockedLinks.contains(link) && !link.source().equals(link.target()) && !executor.isShutdown()) {
            Thread.sleep(BLOCK_POLL_INTERVAL);
        }
    }

    private record Link(String source, String target) {
        Link reverse() {
            return new Link(target, source);
        }
    }
}
