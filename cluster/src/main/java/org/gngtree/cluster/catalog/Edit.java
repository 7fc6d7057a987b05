package org.gngtree.cluster.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A deletion of rows, which created {@code revision} of its dataset. Its file is listed for as long as the dataset exists, so that a
 * restored catalog cannot revive the rows unnoticed.
 *
 * @param releaseId null while a listed chunk has one of the rows. Then the id of the next import or build: only files with a lower owner
 *     id can hold the rows
 * @param erased whether every worker has confirmed since that it has no such file
 */
public record Edit(
        long revision,
        String fileName,
        long rowCount,
        @Nullable Long releaseId,
        boolean erased) {}
