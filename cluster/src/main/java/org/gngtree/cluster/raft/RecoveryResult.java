package org.gngtree.cluster.raft;

import java.util.UUID;

/**
 * What a restore or a forced recovery reports to the operator.
 *
 * @param clusterId the id of the new cluster, which the other nodes must adopt
 * @param lastEntry a description of the last log entry that was kept
 * @param idFloor the first term of the new epoch, above which its ids and version numbers lie
 */
public record RecoveryResult(UUID clusterId, String lastEntry, long idFloor) {}
