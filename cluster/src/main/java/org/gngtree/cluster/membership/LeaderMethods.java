package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.gngtree.api.ClusterStatus;
import org.gngtree.cluster.catalog.CatalogUpdate;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.catalog.Registration;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.speed.SpeedReport;
import org.jspecify.annotations.Nullable;

/** The calls that the leader serves. Any other coordinator refuses them as unavailable. */
public final class LeaderMethods {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** An update may wait for those of all other nodes. The transport detects an unresponsive leader much sooner. */
    private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(1);

    public static final RpcMethod<LeaderRequest<SyncRequest>, SyncReply> SYNC =
            LeaderRequest.defineMethod("leader.sync", SYNC_TIMEOUT, SyncRequest.class, SyncReply.class);
    public static final RpcMethod<LeaderRequest<Long>, Boolean> CONFIRM_RECEIPT =
            LeaderRequest.defineMethod("leader.receipt", TIMEOUT, Long.class, Boolean.class);
    public static final RpcMethod<LeaderRequest<Command>, CommandResult> SUBMIT =
            LeaderRequest.defineMethod("leader.submit", TIMEOUT, Command.class, CommandResult.class);
    public static final RpcMethod<LeaderRequest<Registration>, HistoryPosition> REGISTER =
            LeaderRequest.defineMethod("leader.register", TIMEOUT, Registration.class, HistoryPosition.class);
    public static final RpcMethod<LeaderRequest<Boolean>, ClusterStatus> GET_STATUS =
            LeaderRequest.defineMethod("leader.status", TIMEOUT, Boolean.class, ClusterStatus.class);
    public static final RpcMethod<LeaderRequest<RemovalRequest>, CommandResult> REMOVE_NODE =
            LeaderRequest.defineMethod("leader.remove-node", TIMEOUT, RemovalRequest.class, CommandResult.class);

    public static final RpcMethod<LeaderRequest<String>, Boolean> ADD_VOTER =
            LeaderRequest.defineMethod("leader.add-voter", TIMEOUT, String.class, Boolean.class);

    private LeaderMethods() {}

    /** An attempt to remove a node. */
    public record RemovalRequest(
            ClientRequest request, MemberCommands.RemoveNode command, boolean abandonsOrphanedFiles) {}

    /**
     * Asks for the changes after a revision. With {@code linearizable}, they include every earlier commit.
     *
     * @param relayName the sender's name if it accepts a referral, and relays the update in turn
     */
    public record SyncRequest(
            long revision,
            long historyHash,

            boolean linearizable,
            @Nullable Heartbeat heartbeat,
            SpeedReport speedReport,
            @Nullable String relayName) {}

    /**
     * The changes, the nodes without a recent heartbeat, and the workers that were recently far slower than others.
     *
     * @param referral if set, the update is empty, and the sender must repeat its request after it has called the relay
     * @param epoch the epoch of the leader
     * @param transferId the argument for {@link #CONFIRM_RECEIPT} if the update is large
     * @param slowSearchNodes the workers whose shards are all searched on other replicas
     * @param shedQuarterCounts how many quarters of each slow worker's shards are; null below feature level 2
     * @param silenceNanos for how long each unresponsive node has been silent; null except in the reply to a coordinator's heartbeat
     * @param unconfirmedReason why the leader's catalog may lack commits; null once it is known to be the latest
     */
    public record SyncReply(
            CatalogUpdate update,
            CatalogRelay.@Nullable Referral referral,
            Epoch epoch,
            @Nullable Long transferId,
            Set<String> timedOutNodes,
            Set<String> slowNodes,
            Set<String> slowSearchNodes,
            @Nullable Map<String, Integer> shedQuarterCounts,
            Set<String> startingNodes,
            Set<String> lowSpaceNodes,
            @Nullable Map<String, Long> silenceNanos,
            @Nullable String unconfirmedReason) {}
}
