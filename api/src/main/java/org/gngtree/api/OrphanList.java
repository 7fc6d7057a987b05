package org.gngtree.api;

import java.util.List;

/**
 * The files that nodes keep because a restore or a forced recovery has dropped them from the catalog.
 *
 * @param files in the order of their owners' ids, and then of their indexes
 * @param unreachableNodes the nodes whose files are missing from the list
 */
public record OrphanList(List<OrphanedFile> files, List<String> unreachableNodes) {}
