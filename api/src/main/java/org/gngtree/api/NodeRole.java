package org.gngtree.api;

/** The two kinds of process in a cluster. */
public enum NodeRole {
    COORDINATOR,
    WORKER
}
