package org.gngtree.cluster.monitor;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import org.gngtree.api.QueryStatistics;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;

/** Gathers the {@link QueryCounters} of all reachable nodes. */
public final class QueryStatisticsCollector {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final RpcMethod<Boolean, QueryStatistics.Node> READ_COUNTERS = RpcMethod.define(
            "monitor.queries", RpcMethod.Purpose.CONTROL, TIMEOUT, Boolean.class, QueryStatistics.Node.class);
    private static final HedgePolicy STRAGGLER_POLICY = new HedgePolicy(Duration.ofSeconds(1), 4, TIMEOUT);

    private final NodeContext node;

    public QueryStatisticsCollector(NodeContext node, QueryCounters counters) {
        this.node = node;
        node.rpc().registerHandler(READ_COUNTERS, _ -> counters.takeSnapshot());
    }

    public QueryStatistics collectStatistics() {
        List<String> names = node.getCatalog().members().keySet().stream()
                .filter(name -> !node.catalogClient().hasHeartbeatTimedOut(name))
                .toList();
        SortedMap<String, QueryStatistics.Node> replies = Broadcast.callEach(
                node.scheduler(), STRAGGLER_POLICY, names, name -> node.peers().callNode(name, READ_COUNTERS, true));
        return new QueryStatistics(QueryCounters.BUCKET_UPPER_BOUNDS_SECONDS, List.copyOf(replies.values()));
    }
}
