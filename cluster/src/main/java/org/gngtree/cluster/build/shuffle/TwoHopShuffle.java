package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.build.workspace.Workspaces;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.storage.InputChecksum;

/** {@link ExecutionPlan.Shuffle#TWO_HOP}: a worker pulls from the relays of a {@link RelayGrid}, which pull from the sources. */
final class TwoHopShuffle implements ShufflePlan {
    private static final String VERB = "relay";

    private final NodeContext node;
    private final RowExchange exchange;

    TwoHopShuffle(NodeContext node, Workspaces workspaces, RowExchange exchange) {
        this.node = node;
        this.exchange = exchange;
        for (PullKind kind : PullKind.values()) {
            workspaces.registerHandler(
                    kind.defineMethod(VERB), (workspace, request) -> relayRows(workspace, kind, request));
        }
    }

    @Override
    public void prepareWorker() {
        // The few connections are opened on demand.
    }

    @Override
    public boolean fixesBuilders() {
        return false;
    }

    @Override
    public InputChecksum distributePartition(
            Workspace workspace, BuildJob job, SortTask.Arguments arguments, int partitionIndex) {
        return exchange.getStore(workspace).sortPartition(job, arguments.levelCount(), partitionIndex);
    }

    @Override
    public void pullRows(Workspace workspace, PullKind kind, PullRequest request, Consumer<ByteBuffer> sink) {
        RowExchange.Route route = new RowExchange.Route(
                kind.defineMethod(VERB), HedgePolicy.FORWARDED_BUILD, new RelayGrid(node)::listRelays);
        exchange.pullRows(workspace, kind, route, request, sink);
    }

    /** Pulls the rows from their sources, which fetch any shared value that they lack from this node. */
    private ByteBuffer relayRows(Workspace workspace, PullKind kind, PullRequest request) {
        SharedValues values = workspace.getValues();
        switch (kind) {
            case SAMPLE -> values.getOpenNodes(request.job(), request.levelCount());
            case SHARD -> values.getShardMap(request.job());
        }
        values.getLevels(request.job(), request.levelCount());
        List<ByteBuffer> parts = new ArrayList<>();
        exchange.pullFromSources(workspace, kind, request, parts::add);
        return RowExchange.joinSegments(request.partitions().size(), parts);
    }
}
