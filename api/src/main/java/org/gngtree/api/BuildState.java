package org.gngtree.api;

/** The life cycle of a build. The last three states are final. */
public enum BuildState {
    QUEUED,
    RUNNING,
    COMMITTED,
    FAILED,
    CANCELLED;

    public boolean isFinal() {
        return this != QUEUED && this != RUNNING;
    }
}
