package org.gngtree.cluster.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Allocates and probes the Raft ports of a {@link LoopbackGroup}. */
final class LoopbackPorts {
    /** Below the ephemeral range, so that no outgoing connection takes the port of a stopped member. */
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(20_000 + (int) (ProcessHandle.current().pid() % 50) * 200);

    private LoopbackPorts() {}

    static int allocatePort() {
        return IntStream.generate(NEXT_PORT::getAndIncrement)
                .filter(LoopbackPorts::isPortFree)
                .findFirst()
                .orElseThrow();
    }

    static boolean isPortOpen(int port) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
        } catch (IOException exception) {
            return false;
        }
    }

    private static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException exception) {
            return false;
        }
    }
}
