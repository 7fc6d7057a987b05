package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.storage.InputChecksum;

/** {@link ExecutionPlan.Shuffle#PULL}: sources keep their sorted rows, and a worker pulls from each of them. */
final class PullShuffle implements ShufflePlan {
    private final RowExchange exchange;
    private final PeerConnector connector;

    PullShuffle(RowExchange exchange, PeerConnector connector) {
        this.exchange = exchange;
        this.connector = connector;
    }

    @Override
    public void prepareWorker() {
        connector.openConnections();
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
        exchange.pullFromSources(workspace, kind, request, sink);
    }
}
