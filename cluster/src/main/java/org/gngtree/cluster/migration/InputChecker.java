package org.gngtree.cluster.migration;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ReplicaHealth;

/**
 * Determines whether the input of a build still has its rows, because a conversion deletes three copies of them. A heartbeat
 * reports a damaged file as present until it is read, so the workers checksum their chunks first. Thread-safe.
 */
final class InputChecker {
    private final NodeContext node;
    private final Leadership leadership;
    private final BlobTransfer transfer;
    private final Set<String> intactChunkNames = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isRunning = new AtomicBoolean();

    InputChecker(NodeContext node, Leadership leadership, BlobTransfer transfer) {
        this.node = node;
        this.leadership = leadership;
        this.transfer = transfer;
    }

    /** Returns the state of each build's input, and starts reading the chunks that are not yet known to be intact. */
    Map<Long, InputState> checkInputs(ReplicaHealth health, Collection<Long> buildIds) {
        Catalog catalog = health.getCatalog();
        Map<Long, InputState> states = new TreeMap<>();
        Map<String, Blob> unknownChunks = new TreeMap<>();
        for (long buildId : buildIds) {
            List<Blob> chunks = catalog.getInput(buildId).stream()
                    .map(chunk -> catalog.requireBlob(chunk.blobName()))
                    .filter(blob -> !intactChunkNames.contains(blob.name())
                            || health.listConfirmedReplicas(blob).isEmpty())
                    .toList();
            if (chunks.stream().anyMatch(health::isLost)) {
                states.put(buildId, InputState.LOST);
            } else {
                states.put(buildId, chunks.isEmpty() ? InputState.PRESENT : InputState.UNKNOWN);
                chunks.forEach(blob -> unknownChunks.put(blob.name(), blob));
            }
        }
        if (!unknownChunks.isEmpty() && isRunning.compareAndSet(false, true)) {
            node.scheduler().startThread(() -> {
                Tasks.tryAction("Checking the input", () -> checkChunks(health, unknownChunks.values()));
                isRunning.set(false);
            });
        }
        return states;
    }

    /** A worker reports a replica that fails as missing, so it is repaired or the chunk counts as lost. */
    private void checkChunks(ReplicaHealth health, Collection<Blob> chunks) {
        Map<String, List<Blob>> chunksByWorker = new TreeMap<>();
        for (Blob chunk : chunks) {
            for (String worker : health.listConfirmedReplicas(chunk)) {
                chunksByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(chunk);
            }
        }
        node.tasks()
                .mapParallel(
                        List.copyOf(chunksByWorker.entrySet()),
                        Math.max(1, chunksByWorker.size()),
                        entry -> entry.getValue().stream()
                                .filter(chunk -> isIntact(entry.getKey(), chunk))
                                .map(Blob::name)
                                .toList())
                .forEach(intactChunkNames::addAll);
    }

    private boolean isIntact(String worker, Blob chunk) {
        return !leadership.hasHeartbeatTimedOut(worker) && transfer.requestCheck(worker, chunk);
    }

    enum InputState {
        PRESENT,
        LOST,
        UNKNOWN
    }
}
