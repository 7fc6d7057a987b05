package org.gngtree.cli.loopback;

import org.gngtree.server.config.NodeAddress;

/** Ports for tests. Each forked JVM has its own interval, apart from those of other tests and of {@code cluster start}. */
public final class FreePorts {
    private static final int INTERVAL_SIZE = 800;
    private static final int MIN_PORT =
            30_000 + INTERVAL_SIZE * (Integer.parseInt(System.getProperty("gngtree.test.fork", "0")) % 3);

    /** Leaves room for the workers that a test adds to its cluster. */
    private static final int CLUSTER_PORT_COUNT = 30;

    private static int nextPort = MIN_PORT + (int) (ProcessHandle.current().pid() % INTERVAL_SIZE);

    private FreePorts() {}

    /** Returns the option of {@code cluster start} for a new cluster. */
    public static String createPortOption() {
        return "--port=" + findFreeRange(CLUSTER_PORT_COUNT);
    }

    /** Successive ranges are disjoint, because a probe cannot see the ports of a cluster that is starting or stopped. */
    public static synchronized int findFreeRange(int portCount) {
        for (int attempt = 0; attempt <= INTERVAL_SIZE / portCount; attempt++) {
            int firstPort = nextPort + portCount > MIN_PORT + INTERVAL_SIZE ? MIN_PORT : nextPort;
            nextPort = firstPort + portCount;
            if (PortRanges.findUsedPort(NodeAddress.LOOPBACK_HOST, firstPort, portCount)
                    .isEmpty()) {
                return firstPort;
            }
        }
        throw new IllegalStateException("found no " + portCount + " free ports from " + MIN_PORT);
    }
}
