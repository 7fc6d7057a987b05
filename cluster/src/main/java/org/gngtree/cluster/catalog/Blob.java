package org.gngtree.cluster.catalog;

import java.util.List;

/**
 * An immutable file and the workers that should hold it.
 *
 * @param name starts with the id of the import or build that owns the file, and determines its content
 * @param checksum the CRC32C of the whole file
 * @param placementRevision the catalog revision at which a worker was last added to {@code replicas}
 */
public record Blob(String name, long size, int checksum, List<String> replicas, long placementRevision) {
    public Blob withReplicas(List<String> newReplicas) {
        return new Blob(name, size, checksum, List.copyOf(newReplicas), placementRevision);
    }

    Blob withPlacementRevision(long revision) {
        return new Blob(name, size, checksum, replicas, revision);
    }
}
