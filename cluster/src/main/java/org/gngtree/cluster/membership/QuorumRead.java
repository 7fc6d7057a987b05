package org.gngtree.cluster.membership;

import java.time.Duration;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** Lets a restarted node that finds no leader catch up through the {@link QuorumReadService} of a coordinator. */
public final class QuorumRead {
    static final RpcMethod<Boolean, AppliedRevision> GET_APPLIED = RpcMethod.define(
            "catalog.applied", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), Boolean.class, AppliedRevision.class);

    /** The timeout covers the replay and the encoding of a large catalog. */
    static final RpcMethod<CatalogGossip.FetchRequest, CatalogGossip.FetchReply> READ = RpcMethod.define(
            "catalog.quorum-read",
            RpcMethod.Purpose.CONTROL,
            Duration.ofMinutes(5),
            CatalogGossip.FetchRequest.class,
            CatalogGossip.FetchReply.class);

    /** Covers an election. */
    private static final Duration START_DELAY = Duration.ofSeconds(8);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    private final NodeContext node;
    private final @Nullable QuorumReadService service;

    /** {@code service} is given for a coordinator and null for a worker. */
    public QuorumRead(NodeContext node, @Nullable QuorumReadService service) {
        this.node = node;
        this.service = service;
    }

    public void start() {
        CatalogClient client = node.catalogClient();
        node.rpc().registerHandler(GET_APPLIED, _ -> client.getReplica().getAppliedRevision());
        if (service != null) {
            service.start();
        }
        node.scheduler().startThread(() -> {
            node.tasks().sleep(START_DELAY);
            node.tasks()
                    .repeatWhile("Catching up", () -> !client.isSynchronized(), RETRY_INTERVAL, this::tryCoordinators);
        });
    }

    /** The log of one coordinator may lag, or be damaged, while that of another suffices. */
    private void tryCoordinators() {
        CatalogClient client = node.catalogClient();
        for (String address : node.settings().coordinatorAddresses()) {
            if (!client.isSynchronized()
                    && Tasks.tryAction("Reading from a quorum", () -> CatalogGossip.fetchUpdate(node, address, READ))) {
                client.markSynchronized();
            }
        }
    }
}
