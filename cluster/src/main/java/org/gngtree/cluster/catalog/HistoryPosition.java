package org.gngtree.cluster.catalog;

/**
 * A revision of the catalog, and the leader that appended it. One leader appends one sequence of commands, so unlike the
 * revision alone, a position identifies all commands up to it.
 *
 * @param leaderId a random number that a coordinator draws whenever it is elected; 0 in the log of release 0.1.0
 */
public record HistoryPosition(long leaderId, long revision) {}
