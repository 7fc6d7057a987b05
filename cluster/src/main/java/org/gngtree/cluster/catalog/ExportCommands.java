package org.gngtree.cluster.catalog;

import java.util.Objects;
import java.util.SortedMap;
import org.gngtree.cluster.config.FeatureLevels;
import org.pcollections.TreePMap;

/** The commands of exports and restores. Each of those is an import, which supplies its timeout and its end. See journal/export.md. */
public final class ExportCommands {
    private ExportCommands() {}

    /** Pins the current revision of a dataset, and returns the id of an import without chunks that stands for the export. */
    public record BeginExport(String key, String dataset) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("export/" + dataset + "/" + key, "an export", () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                DatasetInput input = current.input();
                long id = editor.allocateId();
                editor.putImport(Import.createOpen(
                        id,
                        dataset,
                        current.dimension(),
                        1,
                        Import.SourceFiles.NONE,
                        new Import.Options(0, false, current.getSchema(), null)));
                int level = editor.getBase().resolveFeatureLevel();
                ExportPin pin = new ExportPin(
                        editor.getBase().getDatasetRevision(dataset),
                        input.nextRowId(),
                        input.lastFileId(),
                        level < FeatureLevels.LEVEL_2 ? null : level);
                editor.putDataset(
                        current.withInput(input.withEdits(input.edits().withExport(id, pin))));
                return id;
            });
        }
    }

    /** Adds entries of the manifest to the {@link Restoration} of an open import. */
    public record AddManifestEntries(
            long importId, SortedMap<Integer, ExportedPart> parts, SortedMap<Integer, ExportedFile> files)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Import source = editor.getBase().requireOpenImport(importId);
            Restoration current = Objects.requireNonNull(source.options().restoration());
            editor.putImport(source.withOptions(source.options()
                    .withRestoration(new Restoration(
                            current.nextRowId(),
                            current.partCount(),
                            current.fileCount(),
                            TreePMap.fromSortedMap(current.parts()).plusAll(parts),
                            TreePMap.fromSortedMap(current.files()).plusAll(files),
                            current.lostContentHashes()))));
            return 0;
        }
    }
}
