package org.gngtree.cluster.edit;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.EditRetention;
import org.gngtree.cluster.storage.LostEdits;

/**
 * Archives purged edit files and those of deleted datasets, without their values. After a restore, the archived edits that its catalog lacks
 * become {@link LostEdits}. See journal/K880-restore-of-deleted-dataset.md.
 */
public record DeletedDatasetEdits(BlobStore store) implements EditRetention {
    @Override
    public void retainFile(Catalog catalog, String name) {
        if (catalog.datasets().values().stream().noneMatch(dataset -> LostEdits.belongsTo(catalog, dataset, name))) {
            EditFile file = encodeSections(
                    name,
                    new EditFile(name, store.readBytes(name))
                            .decodeSections().stream()
                                    .map(EditSection::withoutValues)
                                    .toList());
            store.archiveBytes(file.name(), file.contents());
        }
    }

    /**
     * A decision repeats no edit on the rows that were already compacted, so only this file records those. It has repeated or discarded the
     * values that the file still has; without them, their rows would count as missing.
     */
    @Override
    public void retainPurgedFile(String name) {
        List<EditSection> stored;
        try {
            stored = new EditFile(name, store.readBytes(name)).decodeSections();
        } catch (ApiException | UncheckedIOException _) {
            // A damaged file must remain purgeable. Its other holders archive it.
            return;
        }
        List<EditSection> sections = stored.stream()
                .map(EditSection::withoutPendingRows)
                .filter(section -> !section.ids().isEmpty() || !section.scope().isEmpty())
                .toList();
        if (!sections.isEmpty()) {
            EditFile file = encodeSections(name, sections);
            store.archiveBytes(file.name(), file.contents());
        }
    }

    @Override
    public void restoreFiles(Catalog catalog) {
        Map<String, List<String>> namesByKey = store.listArchivedNames().stream()
                .filter(BlobKind.EDIT::matchesName)
                .collect(Collectors.groupingBy(
                        name -> BlobNames.findDatasetKey(name).orElseThrow()));
        for (Dataset dataset : catalog.datasets().values()) {
            for (String name : namesByKey.getOrDefault(catalog.computeDatasetKey(dataset.name()), List.of())) {
                Tasks.tryAction(
                        "Restoring " + name, () -> restoreFile(dataset.input().edits(), name));
            }
        }
    }

    /** Omits the sections of {@code listed}, whose own files may still have the values. */
    private void restoreFile(DatasetEdits listed, String name) {
        long ownerId = BlobNames.getOwnerId(name);
        if (listed.isDecided(ownerId)
                || listed.edits().stream().anyMatch(edit -> BlobNames.getOwnerId(edit.fileName()) == ownerId)) {
            return;
        }
        List<EditSection> sections = new EditFile(name, store.readArchivedBytes(name))
                .decodeSections().stream()
                        .filter(section -> listed.findEdit(section.revision()).isEmpty())
                        .toList();
        if (!sections.isEmpty()) {
            EditFile file = encodeSections(name, sections);
            store.storeBytes(file.name(), file.contents());
        }
    }

    /** Returns a file with the owner and the dataset key of the file {@code name}. */
    private static EditFile encodeSections(String name, List<EditSection> sections) {
        return EditFile.encodeSections(
                BlobNames.getOwnerId(name), BlobNames.findDatasetKey(name).orElseThrow(), sections);
    }
}
