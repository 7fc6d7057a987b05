package org.gngtree.cluster.rpc;

/** Connects the code that waits for calls to the cluster's detection of slow workers. No method blocks. */
public interface StragglerMonitor {
    StragglerMonitor NONE = new StragglerMonitor() {};

    /** Reports that a running call on {@code node} takes far longer than its siblings, which may have another cause. */
    default void reportOverdueCall(String node) {}

    /** Reports that a call on {@code node} was still running when its substitutes had finished. */
    default void reportLostRace(String node) {}

    /** Returns whether all nodes avoid {@code node}, so that no call on it is worth waiting for. */
    default boolean isSlow(String node) {
        return false;
    }
}
