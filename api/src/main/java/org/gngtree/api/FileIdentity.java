package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the contents of a file that a dataset holds or has removed.
 *
 * @param chunks the checksums of the stored rows; empty for a removed file with a content fingerprint
 * @param vectorDigest identifies the stored vectors, whatever their chunks; null for rows that were sent from memory or
 *     imported before release 0.5.0
 * @param columnDigest likewise for the labels and attributes; also null if there are none
 */
public record FileIdentity(
        long id,
        String name,
        boolean removed,
        @Nullable String fingerprint,
        List<ChunkChecksums> chunks,
        @Nullable String vectorDigest,
        @Nullable String columnDigest) {
    /** Starts a fingerprint of the form {@code sha256:<digest of the file>:<digest of the read options>}. */
    public static final String CONTENT_FINGERPRINT_PREFIX = "sha256:";

    /** A relation for {@link #describeConflict}. */
    public static final String OTHER_READING =
            "has the same bytes and was read with other options or in another format";

    /** A relation for {@link #describeConflict}. */
    public static final String OTHER_COLUMNS = "has the same vectors with other labels or attributes";

    /** The hexadecimal checksums of one chunk. */
    public record ChunkChecksums(
            int rowCount, String rowChecksum, @Nullable String labelChecksum) {}

    /** Omits the read options from a fingerprint of the command. Returns any other {@code fingerprint} unchanged. */
    public static String getContentPrefix(String fingerprint) {
        int end = fingerprint.lastIndexOf(':') + 1;
        return fingerprint.startsWith(CONTENT_FINGERPRINT_PREFIX) && end > CONTENT_FINGERPRINT_PREFIX.length()
                ? fingerprint.substring(0, end)
                : fingerprint;
    }

    public long countRows() {
        return chunks.stream().mapToLong(ChunkChecksums::rowCount).sum();
    }

    public List<Integer> listChunkRowCounts() {
        return chunks.stream().map(ChunkChecksums::rowCount).toList();
    }

    /** Returns the refusal of the file at {@code location}, which is another version of a held one. {@code relation} says why. */
    public static String describeConflict(
            String location, String dataset, long heldId, String heldName, String relation) {
        return location + ": differs from the imported file " + heldName + ", which " + relation
                + ". Pass --allow-duplicates to keep both versions. To replace that file, pass --replace if it has the same path,"
                + " or first run 'gngtree dataset remove-file " + dataset + " --id " + heldId + "'";
    }
}
