package org.gngtree.api;

import java.util.List;

/**
 * The result of rereading a version and its input.
 *
 * @param valid whether {@code problems} is empty
 * @param problems violated invariants, and files of which no replica is intact
 * @param damagedReplicas corrupt or missing replicas, which the cluster now repairs
 */
public record VerifyReport(
        boolean valid,
        long version,
        long rowCount,
        long leafCount,
        int maxLeafSize,
        String treeDigest,
        List<String> problems,
        List<String> damagedReplicas) {}
