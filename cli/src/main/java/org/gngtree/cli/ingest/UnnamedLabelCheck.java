package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.List;
import org.gngtree.api.DatasetSchema;
import org.gngtree.client.GngTreeClient;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.reader.ColumnNames;

/**
 * A dataset can have labels whose column its schema does not name: a release before 0.5.0 or a program has stored them. Any
 * column that a new file would omit can then be its label.
 */
final class UnnamedLabelCheck {
    private UnnamedLabelCheck() {}

    /** Refuses such a file until an option decides. {@code stored} is the dataset's schema. */
    static void checkFiles(
            GngTreeClient client, FileImport.Settings settings, DatasetSchema stored, List<VectorFile> files)
            throws IOException {
        // An omitted column has a message, so most imports need no request.
        List<VectorFile> candidates = files.stream()
                .filter(file -> file.getSchema().labelColumn() == null
                        && !file.messages().isEmpty())
                .toList();
        if (stored.labelColumn() != null
                || candidates.isEmpty()
                || ColumnNames.containsName(settings.readOptions().ignoredColumns(), ColumnSet.LABEL_NAME)
                || client.listFiles(settings.dataset()).stream()
                        .noneMatch(file -> file.labelled() && !file.removed())) {
            return;
        }
        for (VectorFile file : candidates) {
            List<String> names = file.listOmittedNames();
            if (!names.isEmpty()) {
                throw new IOException(file.input().getLocation() + ": dataset " + settings.dataset()
                        + " has labels but no name for their column, which can be one of "
                        + ColumnNames.formatNames(names)
                        + "; pass --label-column NAME once, or --ignore-column label to import rows without labels");
            }
        }
    }
}
