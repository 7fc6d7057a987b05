package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The optional body of a commit.
 *
 * @param skippedFileIds the dataset's files that the client has omitted from the import, because it has equal ones. The commit is refused if
 *     {@link ImportRequest#replaceBy} would delete a row of one
 * @param generation that of the dataset for whose files the client has omitted some. The commit is refused if that dataset was deleted
 */
public record CommitRequest(
        @Nullable List<Long> skippedFileIds, @Nullable Long generation) {
    public static final CommitRequest DEFAULT = new CommitRequest(null, null);
}
