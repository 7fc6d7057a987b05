package org.gngtree.cluster.query;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Has a few workers fetch each new dataset revision at once, instead of with their next heartbeat. A client that has seen a revision
 * accepts no older one, so its queries could not continue without a leader if only failed nodes knew it.
 */
public final class RevisionAnnouncer {
    private static final RpcMethod<Long, Long> ANNOUNCE = RpcMethod.define(
            "revision.announce", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), Long.class, Long.class);
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(1);

    private RevisionAnnouncer() {}

    public static void registerHandler(NodeContext node) {
        node.rpc()
                .registerHandler(
                        ANNOUNCE,
                        revision -> node.catalogClient().awaitRevision(revision).revision());
    }

    /** Returns when {@code leadership} has ended. */
    public static void announceRevisions(NodeContext node, Leadership leadership) {
        Catalog previous = leadership.getCatalog();
        while (leadership.isCurrent()) {
            leadership.awaitChange(previous.revision(), CHANGE_TIMEOUT);
            Catalog catalog = leadership.getCatalog();
            if (!catalog.datasetRevisions().equals(previous.datasetRevisions())) {
                for (NodeDescriptor worker : selectWorkers(leadership, catalog)) {
                    node.scheduler()
                            .startThread(() -> Tasks.tryAction(
                                    "Announcing a revision",
                                    () -> node.rpc().callNode(worker, ANNOUNCE, catalog.revision())));
                }
            }
            previous = catalog;
        }
    }

    /** Returns as many live workers as a file has replicas, in different zones if possible. */
    private static List<NodeDescriptor> selectWorkers(Leadership leadership, Catalog catalog) {
        List<NodeDescriptor> workers = catalog.members().values().stream()
                .filter(Member::acceptsData)
                .map(Member::descriptor)
                .filter(worker -> !leadership.hasHeartbeatTimedOut(worker.name()))
                .toList();
        Map<String, NodeDescriptor> firstByZone = new TreeMap<>();
        workers.forEach(worker -> firstByZone.putIfAbsent(worker.zone(), worker));
        return Stream.concat(firstByZone.values().stream(), workers.stream())
                .distinct()
                .limit(Catalog.MAX_REPLICA_COUNT)
                .toList();
    }
}
