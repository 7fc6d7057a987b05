package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Set;
import org.gngtree.api.ClusterStatus;
import org.gngtree.cluster.catalog.CatalogUpdate;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.catalog.Registration;
import org.gngtree.cluster.rpc.RpcMethod;
import org.jspecify.annotations.Nullable;

/** The calls that the leader serves. Any other coordinator refuses them as unavailable. */
public final class LeaderMethods {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** An update may wait for those of all other nodes. The transport detects an unresponsive leader much sooner. */
    private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(1);

    public static final RpcMethod<SyncRequest, SyncReply> SYNC = RpcMethod.define(
            "leader.sync", RpcMethod.Purpose.CONTROL, SYNC_TIMEOUT, SyncRequest.class, SyncReply.class);
    public static final RpcMethod<Long, Boolean> CONFIRM_RECEIPT =
            RpcMethod.define("leader.receipt", RpcMethod.Purpose.CONTROL, TIMEOUT, Long.class, Boolean.class);
    public static final RpcMethod<SubmitRequest, CommandResult> SUBMIT = RpcMethod.define(
            "leader.submit", RpcMethod.Purpose.CONTROL, TIMEOUT, SubmitRequest.class, CommandResult.class);
    public static final RpcMethod<Registration, Long> REGISTER =
            RpcMethod.define("leader.register", RpcMethod.Purpose.CONTROL, TIMEOUT, Registration.class, Long.class);
    public static final RpcMethod<Boolean, ClusterStatus> GET_STATUS =
            RpcMethod.define("leader.status", RpcMethod.Purpose.CONTROL, TIMEOUT, Boolean.class, ClusterStatus.class);
    public static final RpcMethod<MemberCommands.RemoveNode, Long> REMOVE_NODE = RpcMethod.define(
            "leader.remove-node", RpcMethod.Purpose.CONTROL, TIMEOUT, MemberCommands.RemoveNode.class, Long.class);

    private LeaderMethods() {}

    /** Asks for the changes after a revision. With {@code linearizable}, they include every earlier commit. */
    public record SyncRequest(
            long revision,
            long historyHash,
            AppliedHistory applied,
            boolean linearizable,
            @Nullable Heartbeat heartbeat,
            Set<String> stragglers) {}

    /**
     * The changes, the nodes without a recent heartbeat, and the workers that were recently far slower than others.
     *
     * @param epoch the epoch of the leader
     * @param transferId the argument for {@link #CONFIRM_RECEIPT} if the update is large
     */
    public record SyncReply(
            CatalogUpdate update,
            long epoch,
            @Nullable Long transferId,
            Set<String> timedOutNodes,
            Set<String> slowNodes) {}

    /** Asks the leader to commit a command. */
    public record SubmitRequest(Command command) {}
}
