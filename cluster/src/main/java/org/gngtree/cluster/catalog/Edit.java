package org.gngtree.cluster.catalog;

import java.util.Objects;
import java.util.stream.Stream;
import org.gngtree.core.kernel.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * A deletion or a correction of rows, which created {@code revision} of its dataset, or several consecutive ones that were merged. Their
 * ids stay listed for as long as the dataset exists, so that a restored catalog cannot revive the rows unnoticed.
 *
 * @param rowCount after a merge, only the rows that were not erased by then
 * @param releaseId null while a listed file has one of the rows or old values. Then the id of the next import or build: only files with a
 *     lower owner id can hold them
 * @param erased whether every worker has confirmed since that it has no such file
 * @param corrected null if no row is corrected
 * @param firstRevision that of the first merged edit; null until the file is rewritten
 */
public record Edit(
        long revision,
        String fileName,
        long rowCount,
        @Nullable Long releaseId,
        boolean erased,
        @Nullable Corrected corrected,
        @Nullable Long firstRevision) {
    /** Returns whether a row from {@code firstId} to {@code lastId} may have got a new value. */
    public boolean correctsRange(long firstId, long lastId) {
        return corrected != null && corrected.firstId <= lastId && firstId <= corrected.lastId;
    }

    public long resolveFirstRevision() {
        return Objects.requireNonNullElse(firstRevision, revision);
    }

    Edit withErasure(@Nullable Long newReleaseId, boolean isErased) {
        return new Edit(revision, fileName, rowCount, newReleaseId, isErased, corrected, firstRevision);
    }

    /** The range of the corrected ids, and the {@link #hashChunks} of the chunks for which the file has values. */
    public record Corrected(long firstId, long lastId, long chunkHash) {
        /** Returns a hash of the distinct {@code chunkNames}, which is 0 if there are none. */
        public static long hashChunks(Stream<String> chunkNames) {
            return chunkNames
                    .distinct()
                    .mapToLong(name -> name.chars().asLongStream().reduce(1, Hashes::combine))
                    .sum();
        }
    }
}
