package org.gngtree.simulation.fault;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;

/**
 * Keeps destructive faults within what the cluster promises to survive: one intact replica of each input chunk, label file and
 * manifest remains. Shards and checkpoints can be recomputed, so any number of their replicas may be lost.
 */
final class DataLossGuard {
    private final SimulatedCluster cluster;
    private final Set<String> lostUncommittedNames = new HashSet<>();

    DataLossGuard(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns whether {@code node} may lose all of {@code fileNames}, and if so, assumes that it does. */
    boolean permitLoss(SimulatedNode node, Collection<String> fileNames) {
        Catalog catalog = cluster.getCommittedCatalog();
        List<String> uncommittedNames = new ArrayList<>();
        for (String name : fileNames) {
            if (!name.contains("-chunk-")
                    && !BlobKind.LABELS.matchesName(name)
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

    private boolean hasOtherReplicas(SimulatedNode node, Blob blob) {
        long intactCount = blob.replicas().stream()
                .filter(replica -> !replica.equals(node.getName()))
                .filter(replica ->
                        cluster.getNode(replica).getMachine().getDisk().hasIntactFile(blob.name()))
                .count();
        // A copy that the catalog does not list may be about to replace a listed one.
        return intactCount >= (blob.replicas().contains(node.getName()) ? 1 : 2);
    }
}
