package org.gngtree.api;

import java.util.List;

/**
 * The result of rereading a version and its input.
 *
 * @param valid whether {@code problems} is empty
 * @param problems violated invariants, and files of which no replica is intact; after the first 100, one entry counts the rest
 * @param damagedReplicas all replicas that are corrupt, unreadable or have disappeared, which the cluster now repairs
 * @param pendingReplicas the replicas that their workers have yet to copy, as during a drain or a repair
 * @param damagedCacheFiles the damaged row files and cell files
 * @param uncheckedWorkers the workers that hold files of the version but did not report on them
 */
public record VerifyReport(
        boolean valid,
        long version,
        long rowCount,
        long leafCount,
        int maxLeafSize,
        String treeDigest,
        List<String> problems,
        List<String> damagedReplicas,
        List<String> pendingReplicas,
        List<String> damagedCacheFiles,
        List<String> uncheckedWorkers) {

    /** Returns whether no replica is damaged or pending. */
    public boolean hasAllReplicas() {
        return damagedReplicas.isEmpty() && pendingReplicas.isEmpty();
    }
}
