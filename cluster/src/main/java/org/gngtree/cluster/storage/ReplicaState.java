package org.gngtree.cluster.storage;

/** The state of one listed replica, which the leader derives from its revision and from its worker's last heartbeat. */
enum ReplicaState {
    /** The worker is down, or has not reported the revision of the replica yet. */
    UNREPORTED,
    /** The file is absent or damaged, and the worker tries to copy it. */
    FETCHING,
    /** Like {@link #FETCHING}, but the worker does not reach the sources. It keeps trying, and repair adds another worker. */
    FAILED,
    CONFIRMED
}
