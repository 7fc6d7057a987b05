package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

    /** After this time the next coordinator is asked too, because a hung disk cannot be told from a long replay. */
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(10);

    private final NodeContext node;
    private final @Nullable QuorumReadService service;

    /** The latest read of each coordinator. One thread uses the map. */
    private final Map<String, CompletableFuture<Boolean>> readsByAddress = new HashMap<>();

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
        for (String address : node.settings().coordinatorAddresses()) {
            CompletableFuture<Boolean> previous = readsByAddress.get(address);
            if (!node.catalogClient().isSynchronized() && (previous == null || previous.isDone())) {
                CompletableFuture<Boolean> read = node.tasks()
                        .forkTask(() -> Tasks.tryAction("Reading from a quorum", () -> readCatalog(address)));
                readsByAddress.put(address, read);
                node.tasks().awaitDone(read, HEDGE_DELAY);
            }
        }
    }

    private void readCatalog(String address) {
        CatalogGossip.fetchUpdate(node, address, READ);
        node.catalogClient().markSynchronized();
    }
}
