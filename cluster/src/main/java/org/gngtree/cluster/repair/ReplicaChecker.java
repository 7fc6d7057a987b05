package org.gngtree.cluster.repair;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ReplicaHealth;

/** Has the workers checksum their replicas, because a heartbeat reports a damaged file as present until it is read. */
record ReplicaChecker(NodeContext node, BlobTransfer transfer) {
    /** A worker that takes longer for one file is not asked for its other files. */
    private static final Duration FILE_TIMEOUT = Duration.ofSeconds(30);

    /** Returns those of {@code blobNames} that have an intact replica. A further replica is read only if one fails. */
    Set<String> findIntactBlobs(ReplicaHealth health, Collection<String> blobNames) {
        Set<String> intactNames = new HashSet<>();
        for (int round = 0; ; round++) {
            Map<String, List<Blob>> blobsByWorker = new TreeMap<>();
            for (String name : blobNames) {
                Blob blob = health.getCatalog().requireBlob(name);
                List<String> replicas = health.listConfirmedReplicas(blob);
                if (round < replicas.size() && !intactNames.contains(name)) {
                    // The rotation spreads the reads, also if one worker is the first replica of most files.
                    Collections.rotate(replicas, name.hashCode());
                    blobsByWorker
                            .computeIfAbsent(replicas.get(round), _ -> new ArrayList<>())
                            .add(blob);
                }
            }
            if (blobsByWorker.isEmpty()) {
                return intactNames;
            }
            node.tasks()
                    .mapParallel(
                            List.copyOf(blobsByWorker.entrySet()),
                            blobsByWorker.size(),
                            entry -> checkReplicas(entry.getKey(), entry.getValue()))
                    .forEach(intactNames::addAll);
        }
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
