package org.gngtree.cluster.lease;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/** Confirms added workers once a majority of the earlier ones knows them, after which {@link WorkerMajority} counts all alike. */
public final class JoinConfirmer {
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    /** The reply is true once the node has durably applied the position. */
    static final RpcMethod<HistoryPosition, Boolean> APPLY = RpcMethod.define(
            "lease.apply", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), HistoryPosition.class, Boolean.class);

    private static final int CALL_CONCURRENCY = 256;

    private JoinConfirmer() {}

    static void registerHandler(NodeContext node) {
        node.rpc().registerHandler(APPLY, position -> {
            Catalog catalog = node.catalogClient().awaitRevision(position.revision());
            node.catalogClient().flushAppliedRevision();
            return catalog.includesPosition(position);
        });
    }

    /** Runs one pass on the leader. It sends nothing unless an addition is unconfirmed. */
    public static void confirmJoins(NodeContext node, Leadership leadership) {
        Catalog catalog = leadership.getCatalog();
        if (!catalog.memberChanges().joinRevisions().isEmpty() && updateWorkerMajority(node, catalog)) {
            leadership.commitCommand(new MemberCommands.ConfirmJoins(catalog.revision()));
        }
    }

    /** Asks all workers to apply {@code catalog}, and returns whether a {@link WorkerMajority} has done so. */
    static boolean updateWorkerMajority(NodeContext node, Catalog catalog) {
        Set<String> informedWorkers = ConcurrentHashMap.newKeySet();
        node.tasks()
                .mapParallel(
                        catalog.listWorkers(),
                        CALL_CONCURRENCY,
                        worker -> Tasks.tryAction("Updating " + worker, () -> {
                            if (node.rpc()
                                    .callNode(
                                            catalog.requireMember(worker).descriptor(),
                                            APPLY,
                                            catalog.findPosition())) {
                                informedWorkers.add(worker);
                            }
                        }));
        return WorkerMajority.isReached(catalog, informedWorkers::contains);
    }
}
