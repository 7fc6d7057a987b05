package org.gngtree.api;

/** The operations on the files that a restore or a forced recovery has dropped from the catalog. The contract of {@link ClusterApi} applies. */
public interface OrphanApi {
    /** {@code GET /v1/orphans}. */
    OrphanList listOrphanedFiles();

    /** {@code GET /v1/nodes/{name}/orphans/{file}?first_row=N}: reads a page of the rows of one copy. */
    OrphanedRows readOrphanedRows(String nodeName, String fileName, int firstRow);

    /**
     * {@code DELETE /v1/orphans/{id}}: deletes the orphaned files of an import or a build on all reachable nodes, and returns the
     * remaining ones. An unreachable node keeps its copies until the call is repeated.
     */
    OrphanList purgeOrphanedFiles(long ownerId);
}
