package org.gngtree.cluster.build.shuffle;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.train.FirstTrainer;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/** Opens the connections that a direct shuffle will need, while the upper tree grows. */
final class PeerConnector {
    private static final RpcMethod<Boolean, Boolean> CONNECT = RpcMethod.define(
            "build.connect", RpcMethod.Purpose.SHUFFLE, Duration.ofSeconds(10), Boolean.class, Boolean.class);

    private static final int CONCURRENCY = 16;

    /** A worker without chunks, or in a resumed build, may serve no sample. */
    private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext node;

    PeerConnector(NodeContext node) {
        this.node = node;
        node.rpc().registerHandler(CONNECT, request -> true);
    }

    /** Calls, in the background, the half of the workers that follows this one, since a connection serves both directions. */
    void openConnections(Workspace workspace) {
        List<String> workers = node.peers().listAvailableWorkers();
        int ownIndex = workers.indexOf(node.getName());
        if (ownIndex < 0) {
            return;
        }
        List<String> peers = IntStream.rangeClosed(1, workers.size() / 2)
                .mapToObj(distance -> workers.get((ownIndex + distance) % workers.size()))
                .toList();
        boolean isLarge = node.settings().isLargeCluster(workers.size());
        node.scheduler()
                .startThread(() -> node.tasks()
                        .mapParallel(
                                isLarge ? excludeTrainer(workspace, peers) : peers, CONCURRENCY, this::tryConnect));
    }

    /**
     * Waits until this worker has served the root's sample, and is idle. The root's trainer delays the whole build, and its pull has opened
     * its connections, so it neither makes nor gets these calls.
     */
    private List<String> excludeTrainer(Workspace workspace, List<String> peers) {
        CompletableFuture<String> trainer = FirstTrainer.getName(workspace);
        if (!node.tasks().awaitDone(trainer, SAMPLE_TIMEOUT)) {
            return peers;
        }
        return trainer.join().equals(node.getName())
                ? List.of()
                : peers.stream().filter(peer -> !peer.equals(trainer.join())).toList();
    }

    /** Calls the peer by its address, so that a failure does not make it a suspect. */
    private boolean tryConnect(String peer) {
        return Tasks.tryAction("Connecting", () -> {
            String address = node.getCatalog().requireMember(peer).descriptor().address();
            node.rpc().callAddress(address, CONNECT, true);
        });
    }
}
