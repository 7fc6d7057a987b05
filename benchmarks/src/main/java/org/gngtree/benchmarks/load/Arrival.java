package org.gngtree.benchmarks.load;

/** A query with its client and its intended send time, which is relative to the start of the load. */
public record Arrival(long intendedNanos, int clientIndex, LoadQuery query) {}
