package org.gngtree.simulation.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;

/**
 * Keeps destructive faults within what the cluster promises to survive: one intact replica of each input chunk, label file, edit file and
 * manifest remains. Shards and checkpoints can be recomputed, so any number of their replicas may be lost. A chunk may
 * lose all replicas if a version has all its rows. No row file or index file may then be lost until the chunk is restored.
 */
final class DataLossGuard {
    private final SimulatedCluster cluster;
    private final Set<String> lostUncommittedNames = new HashSet<>();
    private final Set<String> destroyedChunkNames = new HashSet<>();

    DataLossGuard(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns whether {@code node} may lose all of {@code fileNames}, and if so, assumes that it does. */
    boolean permitLoss(SimulatedNode node, Collection<String> fileNames) {
        Catalog catalog = cluster.getCommittedCatalog();
        if (hasLostChunk() && fileNames.stream().anyMatch(DataLossGuard::isRepairSource)) {
            return false;
        }
        List<String> uncommittedNames = new ArrayList<>();
        for (String name : fileNames) {
            if (!BlobKind.CHUNK.matchesName(name)
                    && !BlobKind.LABELS.matchesName(name)
                    && !BlobKind.EDIT.matchesName(name)
                    && !BlobKind.MANIFEST.matchesName(name)) {
                continue;
            }
            Blob blob = catalog.blobs().get(name);
            if (blob != null && !hasOtherReplicas(node, blob)) {
                return false;
            }
            if (blob == null && catalog.isOwnerActive(BlobNames.getOwnerId(name))) {
                // The replica set is not known yet, so the file may lose only one replica.
                if (cluster.getShape().workerCount() == 1 || lostUncommittedNames.contains(name)) {
                    return false;
                }
                uncommittedNames.add(name);
            }
        }
        lostUncommittedNames.addAll(uncommittedNames);
        return true;
    }

    /** Returns the input chunks of the retained versions whose rows and ids are all intact. */
    List<String> listRestorableChunks() {
        Catalog catalog = cluster.getCommittedCatalog();
        return catalog.datasets().values().stream()
                .flatMap(dataset -> dataset.versions().stream())
                .filter(cluster::hasAllRowFiles)
                .flatMap(version -> catalog.getInput(version.buildId()).stream())
                .filter(chunk -> chunk.deletions().isEmpty())
                .map(Chunk::blobName)
                .toList();
    }

    void recordChunkLoss(String name) {
        destroyedChunkNames.add(name);
    }

    /** Returns whether a destroyed chunk still awaits its restoration. */
    boolean hasLostChunk() {
        return destroyedChunkNames.stream()
                .map(name -> cluster.getCommittedCatalog().blobs().get(name))
                .anyMatch(blob -> blob != null
                        && blob.replicas().stream().noneMatch(replica -> cluster.hasIntactFile(replica, blob.name())));
    }

    private static boolean isRepairSource(String name) {
        return Stream.of(BlobKind.ROWS, BlobKind.INDEX, BlobKind.PARTIAL).anyMatch(kind -> kind.matchesName(name));
    }

    private boolean hasOtherReplicas(SimulatedNode node, Blob blob) {
        long intactCount = blob.replicas().stream()
                .filter(replica -> !replica.equals(node.getName()))
                .filter(replica -> cluster.hasIntactFile(replica, blob.name()))
                .count();
        // A copy that the catalog does not list may be about to replace a listed one.
        return intactCount >= (blob.replicas().contains(node.getName()) ? 1 : 2);
    }
}
