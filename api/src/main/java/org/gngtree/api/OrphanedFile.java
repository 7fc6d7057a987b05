package org.gngtree.api;

import java.util.List;

/**
 * A file of an {@link OrphanList}.
 *
 * @param ownerId the id that its import or build had in the earlier history
 * @param kind for example {@code chunk} or {@code labels} of an import, and {@code rows} or {@code manifest} of a build
 * @param index the index of the chunk in its import, or of the shard in its build
 * @param byteCount the size of one copy; 0 if all copies are known to be damaged
 * @param nodes the reachable nodes with a copy
 */
public record OrphanedFile(String name, long ownerId, String kind, int index, long byteCount, List<String> nodes) {}
