package org.gngtree.cluster.runtime;

/** The environment of one node: real in production, simulated in tests. */
public record NodeRuntime(Scheduler scheduler, Transport transport, Disk disk) {}
