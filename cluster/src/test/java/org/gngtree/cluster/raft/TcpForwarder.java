package org.gngtree.cluster.raft;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.IOUtils;

/** A loopback port that forwards connections to a member's Raft port, and can discard the traffic instead. */
final class TcpForwarder implements Closeable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final int targetPort;
    private final BooleanSupplier blocked;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

    TcpForwarder(int targetPort, BooleanSupplier blocked) throws IOException {
        this.targetPort = targetPort;
        this.blocked = blocked;
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public void close() {
        IOUtils.cleanup(null, listener);
        sockets.forEach(socket -> IOUtils.cleanup(null, socket));
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            Socket target = new Socket();
            Socket source = null;
            try {
                source = listener.accept();
                target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
                startCopying(source, target);
                startCopying(target, source);
            } catch (IOException exception) {
                IOUtils.cleanup(null, source, target);
            }
        }
    }

    /** A connection that has lost bytes stays unresponsive, like one whose retransmissions have backed off. */
    private void startCopying(Socket source, Socket target) throws IOException {
        sockets.add(source);
        target.setTcpNoDelay(true);
        Thread.startVirtualThread(() -> {
            try (source;
                    target) {
                byte[] buffer = new byte[1 << 16];
                boolean silent = false;
                for (int size; (size = source.getInputStream().read(buffer)) > 0; ) {
                    silent |= blocked.getAsBoolean();
                    if (!silent) {
                        target.getOutputStream().write(buffer, 0, size);
                    }
                }
            } catch (IOException exception) {
                sockets.remove(source);
            }
        });
    }
}
