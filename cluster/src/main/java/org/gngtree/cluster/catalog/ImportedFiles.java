package org.gngtree.cluster.catalog;

import java.util.List;
import org.gngtree.api.ImportedFile;

/** Joins the files of a dataset with the state of their imports. */
public final class ImportedFiles {
    private ImportedFiles() {}

    public static List<ImportedFile> listFiles(Catalog catalog, String dataset) {
        return catalog.requireDataset(dataset).input().files().stream()
                .map(file -> describeFile(catalog, file))
                .toList();
    }

    private static ImportedFile describeFile(Catalog catalog, InputFile file) {
        Import source = catalog.imports().get(file.findImportId());
        // A commit without a chunk count, as up to catalog format 4, has not kept allowsDuplicates.
        if (source == null
                || source.state() != Import.State.COMMITTED
                || source.committedChunkCount() == null
                || source.options().readerVersion() == null
                || source.files().allowsDuplicates()) {
            return file.toStatus();
        }
        return file.toStatus().withUnacknowledgedImport(source.id());
    }
}
