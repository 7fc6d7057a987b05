package org.gngtree.cluster.edit;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.EditRetention;
import org.gngtree.cluster.storage.LostEdits;

/**
 * Archives the edit files of deleted datasets, without their values. If a restore brings such a dataset back, the edits that its catalog lacks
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

    @Override
    public void restoreFiles(Catalog catalog) {
        Map<String, List<String>> namesByKey = store.listArchivedNames().stream()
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
