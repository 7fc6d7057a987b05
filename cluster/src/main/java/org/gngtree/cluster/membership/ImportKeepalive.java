package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/** Keeps the leader from aborting an import as idle while it records no chunk, like that of an export or a rewrite. */
public final class ImportKeepalive {
    /** Restarts the idle timeout of the import with the given id. */
    public static final RpcMethod<LeaderRequest<Long>, Boolean> KEEP_ALIVE =
            LeaderRequest.defineMethod("leader.keep-import-alive", Duration.ofSeconds(10), Long.class, Boolean.class);

    private static final Duration INTERVAL = Duration.ofSeconds(15);

    private ImportKeepalive() {}

    /** Renews the import {@code importId} until {@code work} ends. */
    public static <T> T runWithKeepalive(NodeContext node, long importId, Supplier<T> work) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        node.scheduler().startThread(() -> {
            while (!node.tasks().awaitDone(completion, INTERVAL)) {
                Tasks.tryAction(
                        "Renewing import " + importId,
                        () -> node.catalogClient().callLeader(KEEP_ALIVE, importId));
            }
        });
        try {
            return work.get();
        } finally {
            completion.complete(null);
        }
    }
}
