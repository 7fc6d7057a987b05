package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The edits under one name: those of its dataset, and the pending ones of the deleted datasets before it, whose revisions it continues. See
 * journal/K851-edits-of-deleted-datasets.md.
 */
public record EditHistory(String name, DatasetEdits deleted, DatasetEdits current) {
    public static EditHistory fromCatalog(Catalog catalog, String name) {
        Dataset dataset = catalog.datasets().get(name);
        return new EditHistory(
                name,
                catalog.tombstones().getOrDefault(name, Dataset.Tombstone.NONE).resolveEdits(),
                dataset == null ? DatasetEdits.NONE : dataset.input().edits());
    }

    /** Returns the history of each name that has a dataset or a pending edit. */
    public static List<EditHistory> listHistories(Catalog catalog) {
        Stream<String> deletedNames = catalog.tombstones().entrySet().stream()
                .filter(entry -> entry.getValue().pendingEdits() != null)
                .map(Map.Entry::getKey);
        return Stream.concat(catalog.datasets().keySet().stream(), deletedNames)
                .distinct()
                .map(name -> fromCatalog(catalog, name))
                .toList();
    }

    /** Returns the revision of the last edit, or {@link SnapshotKey#NO_EDIT}. */
    public long findLastRevision() {
        return Math.max(deleted.findLastRevision(), current.findLastRevision());
    }

    /** Returns the edit that has created {@code revision}. A merged edit of a deleted dataset no longer tells its parts apart. */
    public Optional<Edit> findEdit(long revision) {
        return current.findEdit(revision)
                .or(() -> deleted.findEdit(revision).filter(edit -> edit.firstRevision() == null));
    }

    /** Returns whether a node may still answer without an edit up to {@code revision}. */
    public boolean hasPendingEdit(long revision) {
        return deleted.hasPendingEdit(revision) || current.hasPendingEdit(revision);
    }

    public List<Edit> listUnerasedEdits() {
        return Stream.concat(deleted.edits().stream(), current.edits().stream())
                .filter(edit -> !edit.erased())
                .toList();
    }
}
