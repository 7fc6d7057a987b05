package org.gngtree.cluster.system;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.gngtree.cluster.runtime.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket. It reads the traffic class code of each new connection and passes the socket to that traffic class's pool. */
final class ConnectionAcceptor implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionAcceptor.class);

    /** Holds a connection from each of 1,000 peers on all traffic classes. Linux caps it at {@code net.core.somaxconn}. */
    private static final int BACKLOG = 4096;

    private static final int CLASS_CODE_TIMEOUT_MILLIS = 10_000;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final ServerSocketChannel serverSocket;
    private final Thread thread = Thread.ofPlatform().daemon().name("acceptor").unstarted(this::acceptConnections);
    private final Map<Transport.TrafficClass, ConnectionPool> pools;

    ConnectionAcceptor(InetSocketAddress address, Map<Transport.TrafficClass, ConnectionPool> pools)
            throws IOException {
        this.pools = pools;
        serverSocket = ServerSocketChannel.open();
        try {
            serverSocket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            serverSocket.bind(address, BACKLOG);
        } catch (IOException exception) {
            serverSocket.close();
            throw new IOException(
                    "cannot listen on transport port %s:%d: %s"
                            .formatted(address.getHostString(), address.getPort(), exception.getMessage()),
                    exception);
        }
    }

    void startAccepting() {
        thread.start();
    }

    /** Waits for the thread, because the port is released only when its {@code accept} call has returned. */
    @Override
    public void close() throws IOException {
        serverSocket.close();
        try {
            thread.join();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void acceptConnections() {
        while (serverSocket.isOpen()) {
            try {
                SocketChannel socket = serverSocket.accept();
                Thread.startVirtualThread(() -> routeSocket(socket));
            } catch (IOException exception) {
                if (serverSocket.isOpen()) {
                    LOGGER.warn("cannot accept a connection: {}", exception.toString());
                    LockSupport.parkNanos(RETRY_DELAY.toNanos());
                }
            }
        }
    }

    private void routeSocket(SocketChannel socket) {
        try {
            socket.socket().setSoTimeout(CLASS_CODE_TIMEOUT_MILLIS);
            findPool((byte) socket.socket().getInputStream().read()).adoptSocket(socket);
        } catch (IOException | RuntimeException exception) {
            LOGGER.debug("dropping a new connection", exception);
            try {
                socket.close();
            } catch (IOException closeFailure) {
                LOGGER.debug("cannot close a new connection", closeFailure);
            }
        }
    }

    private ConnectionPool findPool(byte trafficClassCode) throws IOException {
        for (Map.Entry<Transport.TrafficClass, ConnectionPool> pool : pools.entrySet()) {
            if (ConnectionPool.getTrafficClassCode(pool.getKey()) == trafficClassCode) {
                return pool.getValue();
            }
        }
        throw new IOException("traffic class code " + trafficClassCode + " is unknown");
    }
}
