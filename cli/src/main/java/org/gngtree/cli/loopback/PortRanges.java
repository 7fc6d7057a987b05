package org.gngtree.cli.loopback;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.server.config.NodeAddress;

/** Finds and checks ranges of loopback ports. */
final class PortRanges {
    /** Below the ephemeral ports of common systems, so that no outgoing connection takes the port of a stopped node. */
    private static final int END_PORT = 16_384;

    private static final int MAX_ATTEMPT_COUNT = 100;

    private PortRanges() {}

    /** Returns the start of a free range. It is random, so that concurrent and stopped clusters rarely collide. */
    static int findFreeRange(int portCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(NodeAddress.DEFAULT_PORT, END_PORT - portCount);
            if (findUsedPort(NodeAddress.LOOPBACK_HOST, firstPort, portCount).isEmpty()) {
                return firstPort;
            }
        }
        throw new CommandFailure("found no range of " + portCount + " free ports; choose the first one with --port");
    }

    static OptionalInt findUsedPort(String host, int firstPort, int portCount) {
        return IntStream.range(firstPort, firstPort + portCount)
                .filter(port -> !canBind(host, port))
                .findFirst();
    }

    private static boolean canBind(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
