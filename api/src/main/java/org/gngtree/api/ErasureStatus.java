package org.gngtree.api;

import java.util.List;
import java.util.Objects;

/**
 * What keeps the deleted rows of a dataset on the disks. The lists are empty if {@code pendingRowCount} is 0.
 *
 * @param pendingRowCount the rows of all deletions and updates of which a node may still store a row or an old value
 * @param blockingVersions the retained versions that were built with such a row
 * @param blockingBuilds the unfinished builds that read such a row, or during which no chunk can be replaced
 * @param compactingRowCount the rows that no version or build reads, and whose chunks are not replaced yet
 * @param blockingNodes the nodes that have not deleted a replaced or retired file yet, or are too slow to say
 * @param unreachableNodes the nodes whose heartbeats have timed out
 * @param blockingOrphans the ids of the imports and builds whose orphaned files may have such a row
 * @param blockingExports the open exports, during which no chunk can be replaced
 * @param blockingImports the open imports whose stored chunks may have a copy of such a row
 * @param omittedDirectories the data directories that a worker has used, and now runs without
 */
public record ErasureStatus(
        String dataset,
        long revision,
        long pendingRowCount,
        List<Long> blockingVersions,
        List<Long> blockingBuilds,
        long compactingRowCount,
        List<String> blockingNodes,
        List<String> unreachableNodes,
        List<Long> blockingOrphans,
        List<Long> blockingExports,
        List<Long> blockingImports,
        List<OmittedDirectory> omittedDirectories) {

    /** A node of release 0.5.0 omits {@code blockingImports} and {@code omittedDirectories}. */
    public ErasureStatus {
        blockingImports = Objects.requireNonNullElse(blockingImports, List.of());
        omittedDirectories = Objects.requireNonNullElse(omittedDirectories, List.of());
    }

    /** A data directory, with the path at which {@code node} last used it. */
    public record OmittedDirectory(String node, String id, String path) {}
}
