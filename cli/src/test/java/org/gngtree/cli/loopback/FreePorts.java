package org.gngtree.cli.loopback;

/** Gives tests in other packages access to {@link PortRanges}. */
public final class FreePorts {
    private FreePorts() {}

    public static int findFreeRange(int portCount) {
        return PortRanges.findFreeRange(portCount);
    }
}
