package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * A file whose rows have the ids {@code firstId} to {@code firstId + rowCount - 1}.
 *
 * @param id counts the files of the dataset from 1; names need not be unique
 * @param removed whether the file is kept only for retained versions or for builds that were submitted earlier
 * @param fingerprint the text with which the import identified the file's contents, if any
 * @param deletedRowCount how many of the {@code rowCount} rows are deleted
 */
public record ImportedFile(
        long id,
        String name,
        long firstId,
        long rowCount,
        boolean labelled,
        boolean removed,
        @Nullable String fingerprint,
        long deletedRowCount) {
    public static final int MAX_NAME_LENGTH = 1024;

    /** Describes a file without deleted rows. */
    public ImportedFile(
            long id,
            String name,
            long firstId,
            long rowCount,
            boolean labelled,
            boolean removed,
            @Nullable String fingerprint) {
        this(id, name, firstId, rowCount, labelled, removed, fingerprint, 0);
    }
}
