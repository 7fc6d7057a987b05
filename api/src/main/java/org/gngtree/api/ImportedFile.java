package org.gngtree.api;

/**
 * A file whose rows have the ids {@code firstId} to {@code firstId + rowCount - 1}.
 *
 * @param id counts the files of the dataset from 1; names need not be unique
 * @param removed whether the file is kept only for retained versions or for builds that were submitted earlier
 */
public record ImportedFile(long id, String name, long firstId, long rowCount, boolean labelled, boolean removed) {
    public static final int MAX_NAME_LENGTH = 1024;
}
