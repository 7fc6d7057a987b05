package org.gngtree.cluster.repair;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ReplicaHealth;

/** Has the workers checksum their replicas, because a heartbeat reports a damaged file as present until it is read. */
record ReplicaChecker(NodeContext node, BlobTransfer transfer) {
    /** A worker that takes longer for one file is not asked for its other files. */
    private static final Duration FILE_TIMEOUT = Duration.ofSeconds(30);

    /**
     * Returns those of {@code blobNames} that have an intact replica, and no damaged one that repair is able to replace. A single
     * intact replica could be lost to one further fault, directly after the check.
     */
    Set<String> findIntactBlobs(ReplicaHealth health, Collection<String> blobNames) {
        List<Blob> blobs =
                blobNames.stream().map(health.getCatalog()::requireBlob).toList();
        Map<String, List<Blob>> blobsByWorker = new TreeMap<>();
        for (Blob blob : blobs) {
            health.listConfirmedReplicas(blob)
                    .forEach(worker -> blobsByWorker
                            .computeIfAbsent(worker, _ -> new ArrayList<>())
                            .add(blob));
        }
        Map<String, Set<String>> intactHolders = new ConcurrentHashMap<>();
        node.tasks().mapParallel(List.copyOf(blobsByWorker.entrySet()), blobsByWorker.size(), entry -> {
            checkReplicas(entry.getKey(), entry.getValue())
                    .forEach(name -> intactHolders
                            .computeIfAbsent(name, _ -> ConcurrentHashMap.newKeySet())
                            .add(entry.getKey()));
            return true;
        });
        return blobs.stream()
                .filter(blob -> {
                    Set<String> holders = intactHolders.get(blob.name());
                    return holders != null && holders.containsAll(health.listExpectedHolders(blob));
                })
                .map(Blob::name)
                .collect(Collectors.toSet());
    }

    private List<String> checkReplicas(String worker, List<Blob> blobs) {
        List<String> intactNames = new ArrayList<>();
        for (Blob blob : blobs) {
            CompletableFuture<Boolean> isIntact = node.tasks().forkTask(() -> transfer.requestCheck(worker, blob));
            if (!node.tasks().awaitDone(isIntact, FILE_TIMEOUT)) {
                break;
            }
            if (isIntact.join()) {
                intactNames.add(blob.name());
            } else if (node.peers().isSuspected(worker)) {
                break;
            }
        }
        return intactNames;
    }
}
