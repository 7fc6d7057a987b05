package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * The imports and builds that the commands which forced recoveries have lost may have committed. Nodes keep their irreplaceable
 * files, so that a recovery that was a mistake can be undone. See journal/K143-test-restore.md.
 *
 * @param skippedIds the ids that this history has never issued
 * @param interruptedImportIds the imports that were open at a recovery, and that this history has not committed
 */
public record SupersededOwners(List<IdRange> skippedIds, List<Long> interruptedImportIds) {
    static final SupersededOwners NONE = new SupersededOwners(List.of(), List.of());

    public static SupersededOwners fromCatalog(Catalog catalog) {
        return catalog.epochStart() == null ? NONE : catalog.epochStart().supersededOwners();
    }

    public boolean containsId(long ownerId) {
        return interruptedImportIds.contains(ownerId)
                || skippedIds.stream().anyMatch(range -> range.firstId <= ownerId && ownerId <= range.lastId);
    }

    /** Adds the owners of a recovery of {@code base}, whose ids continue above {@code idFloor}. */
    SupersededOwners addRecovery(Catalog base, long idFloor) {
        Stream<Long> openImportIds = base.imports().keySet().stream().filter(base::isOwnerActive);
        return new SupersededOwners(
                Stream.concat(skippedIds.stream(), Stream.of(new IdRange(base.lastId() + 1, idFloor)))
                        .toList(),
                Stream.concat(interruptedImportIds.stream(), openImportIds)
                        .distinct()
                        .toList());
    }

    SupersededOwners removeImport(long importId) {
        return new SupersededOwners(
                skippedIds,
                interruptedImportIds.stream().filter(id -> id != importId).toList());
    }

    /** The ids from {@code firstId} to {@code lastId}, inclusive. */
    public record IdRange(long firstId, long lastId) {}
}
