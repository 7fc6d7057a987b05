package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.gngtree.api.ImportedFile;
import org.gngtree.cli.ingest.NewRows.HashedFile;
import org.gngtree.formats.VectorFile;

/** Compares the new files of one command as if they were imported one by one, from the shortest to the longest. */
final class CommandRows extends AnchoredRows {
    private final List<HashedFile> files;

    CommandRows(NewRows newRows) {
        super(newRows.getFiles().stream().mapToLong(HashedFile::countHashes).sum(), newRows);
        files = newRows.getFiles().stream()
                .sorted(Comparator.comparingLong(HashedFile::countHashes))
                .toList();
    }

    void checkFiles() throws IOException {
        for (int index = 0; index < files.size(); index++) {
            HashedFile hashed = files.get(index);
            new StoredRowCheck(this, hashed).checkFile(List.of(), 0);
            addAnchors(List.of(new ImportedFile(
                    index, hashed.file().input().getLocation(), 0, hashed.countHashes(), false, false, null)));
        }
    }

    @Override
    long hashRow(ImportedFile file, long row) {
        return files.get((int) file.id()).getHash(row);
    }

    @Override
    IOException createError(VectorFile file, ImportedFile known, String relation) {
        return new IOException(
                "%s: seems to be another version of %s, which %s. Omit one of these files, or import both without --skip-imported"
                        .formatted(file.input().getLocation(), known.name(), relation));
    }
}
