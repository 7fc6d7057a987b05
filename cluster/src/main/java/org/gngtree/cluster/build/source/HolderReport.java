package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.List;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * The evidence from which the leader decides to replace row files of build {@code buildId}.
 *
 * @param waits the sender's longest current wait for each holder
 * @param unreadableShards the indexes of the shards whose row files the sender holds and cannot read
 */
public record HolderReport(long buildId, String sender, List<Wait> waits, List<Integer> unreadableShards) {
    /** Replies with the revision of the leader's catalog. */
    public static final RpcMethod<LeaderRequest<HolderReport>, Long> METHOD =
            LeaderRequest.defineMethod("leader.report-holders", Duration.ofSeconds(10), HolderReport.class, Long.class);

    /** A call to {@code holder} that is late by {@code delayNanos}. With {@code hasFailed}, it is being retried. */
    public record Wait(String holder, long delayNanos, boolean hasFailed) {
        Wait mergeWith(Wait other) {
            return new Wait(holder, Math.max(delayNanos, other.delayNanos), hasFailed || other.hasFailed);
        }
    }
}
