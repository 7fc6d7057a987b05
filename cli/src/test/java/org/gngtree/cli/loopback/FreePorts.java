package org.gngtree.cli.loopback;

/** Ports for tests. Each forked JVM has its own interval, apart from those of other tests and of {@code cluster start}. */
public final class FreePorts {
    private static final int INTERVAL_SIZE = 800;
    private static final int MIN_PORT =
            30_000 + INTERVAL_SIZE * (Integer.parseInt(System.getProperty("gngtree.test.fork", "0")) % 3);

    private FreePorts() {}

    public static int findFreeRange(int portCount) {
        return PortRanges.findFreeRange(portCount, MIN_PORT, MIN_PORT + INTERVAL_SIZE);
    }
}
