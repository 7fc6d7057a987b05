package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.List;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.RpcMethod;

/** Names the {@link Catalog#listUnknownWorkers} of the leader's {@code cluster.json}. A worker that has run since before an addition has an outdated one. */
public final class UnknownWorkers {
    public static final RpcMethod<LeaderRequest<Boolean>, String[]> LIST =
            LeaderRequest.defineMethod("leader.unknown-workers", Duration.ofSeconds(10), Boolean.class, String[].class);

    private UnknownWorkers() {}

    /** Asks the leader if {@code catalog} is restored or recovered. Below feature level 2, it uses this node's file. */
    public static List<String> fetchNames(NodeContext node, Catalog catalog) {
        if (catalog.findEpoch().clusterId() == null || catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return listLocalNames(node, catalog);
        }
        return List.of(node.catalogClient().callLeader(LIST, true));
    }

    /** Uses this node's file. */
    public static List<String> listLocalNames(NodeContext node, Catalog catalog) {
        return catalog.listUnknownWorkers(node.settings().configuredWorkers()).stream()
                .map(NodeDescriptor::name)
                .toList();
    }
}
