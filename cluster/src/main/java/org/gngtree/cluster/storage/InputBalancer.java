package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.List;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;

/**
 * Commits the moves of a {@link BalancePlanner}, on the leader. They only add replicas: the {@link RepairPlanner} drops each source once all
 * other replicas are confirmed. Nothing moves during a build, whose workers would lose the chunks that they read. Used by one thread.
 */
public final class InputBalancer {
    /** The pause after a pass that found nothing to move. A pass visits every file. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(30);

    /** A worker within this many chunks of the mean is balanced, however little it holds. */
    private static final int MIN_TOLERANCE_CHUNK_COUNT = 4;

    private final NodeContext node;
    private final Leadership leadership;
    private final BlobReplicator replicator;
    private final BalancePlanner planner;
    private long idleNanoTime;

    public InputBalancer(NodeContext node, Leadership leadership, BlobReplicator replicator) {
        this.node = node;
        this.leadership = leadership;
        this.replicator = replicator;
        planner = new BalancePlanner(
                (long) MIN_TOLERANCE_CHUNK_COUNT * node.settings().maxChunkBytes());
        idleNanoTime = node.scheduler().getNanoTime();
    }

    /** Starts the moves that are due. */
    public void balanceInput() {
        if (!node.tasks().hasElapsed(idleNanoTime, IDLE_INTERVAL)
                || leadership.getCatalog().findProgressingBuild().isPresent()) {
            return;
        }
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        List<MemberCommands.ChangeReplicas.Change> moves = planner.planMoves(health, replicator.getPlacement(catalog));
        if (!moves.isEmpty()) {
            leadership.commitCommand(new MemberCommands.ChangeReplicas(moves));
        } else if (!planner.hasRoutes()) {
            idleNanoTime = node.scheduler().getNanoTime();
        }
    }
}
