package org.gngtree.cluster.profile;

/** A named interval of monotonic time. It is shifted to be relative to the time of sending before it leaves a node. */
public record Interval(String name, long startNanoTime, long endNanoTime) {
    Interval extendTo(long nanoTime) {
        return new Interval(name, startNanoTime, nanoTime);
    }

    Interval shiftBy(long nanos) {
        return new Interval(name, startNanoTime + nanos, endNanoTime + nanos);
    }
}
