package org.gngtree.cluster.raft;

/**
 * What a forced recovery reports to the operator.
 *
 * @param lastEntry a description of the last log entry that was kept
 * @param idFloor the first term of the new epoch, above which its ids and version numbers lie
 */
public record RecoveryResult(String lastEntry, long idFloor) {}
