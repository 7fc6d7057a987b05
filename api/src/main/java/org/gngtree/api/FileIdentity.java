package org.gngtree.api;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the contents of a file that a dataset holds or has removed.
 *
 * @param chunks the checksums of the stored rows; empty for a removed file with a content fingerprint
 * @param vectorDigest identifies the stored vectors, whatever their chunks; null for rows that were sent from memory or
 *     imported before release 0.5.0
 * @param columnDigest likewise for the labels and attributes; also null if there are none
 * @param state set in replies from release 0.6.0 on, and never stored. {@code removed} is true only for {@link FileState#REMOVED} and {@link FileState#REMOVED_BEFORE_EDIT}
 */
public record FileIdentity(
        long id,
        String name,
        boolean removed,
        @Nullable String fingerprint,
        List<ChunkChecksums> chunks,
        @Nullable String vectorDigest,
        @Nullable String columnDigest,
        @Nullable FileState state) {
    /** Starts a fingerprint of the form {@code sha256:<digest of the file>:<digest of the read options>}. */
    public static final String CONTENT_FINGERPRINT_PREFIX = "sha256:";

    /** A relation for {@link #describeConflict}. */
    public static final String OTHER_READING =
            "has the same bytes and was read with other options or in another format";

    /** A relation for {@link #describeConflict}. */
    public static final String OTHER_COLUMNS = "has the same vectors with other labels or attributes";

    /** The step that appends a file in every state of the dataset. With other files, the option would duplicate those. */
    public static final String FORCED_IMPORT_ADVICE = "import this file alone with --allow-duplicates";

    /** Replaces the path of a file without rows, since a path can name a person. */
    public static final String ERASED_NAME = "(deleted rows)";

    private static final int PATH_DIGEST_LENGTH = 32;

    /** The hexadecimal checksums of one chunk. */
    public record ChunkChecksums(
            int rowCount, String rowChecksum, @Nullable String labelChecksum) {}

    /** Creates an identity without a state. */
    public FileIdentity(
            long id,
            String name,
            boolean removed,
            @Nullable String fingerprint,
            List<ChunkChecksums> chunks,
            @Nullable String vectorDigest,
            @Nullable String columnDigest) {
        this(id, name, removed, fingerprint, chunks, vectorDigest, columnDigest, null);
    }

    /** Omits the read options from a fingerprint of the command. Returns any other {@code fingerprint} unchanged. */
    public static String getContentPrefix(String fingerprint) {
        int end = fingerprint.lastIndexOf(':') + 1;
        return fingerprint.startsWith(CONTENT_FINGERPRINT_PREFIX) && end > CONTENT_FINGERPRINT_PREFIX.length()
                ? fingerprint.substring(0, end)
                : fingerprint;
    }

    /** Returns the name by which a file from {@code path} stays held once its rows are erased. See journal/K836-erased-path.md. */
    public static String formatErasedName(String path) {
        return ERASED_NAME + " "
                + PartDigests.computeDigest(path.getBytes(StandardCharsets.UTF_8), 0)
                        .substring(0, PATH_DIGEST_LENGTH);
    }

    /** Returns whether the name is {@link #ERASED_NAME}, or a result of {@link #formatErasedName}. */
    public boolean hasErasedName() {
        return name.startsWith(ERASED_NAME);
    }

    public long countRows() {
        return chunks.stream().mapToLong(ChunkChecksums::rowCount).sum();
    }

    public List<Integer> listChunkRowCounts() {
        return chunks.stream().map(ChunkChecksums::rowCount).toList();
    }

    public FileIdentity withState(FileState newState) {
        return new FileIdentity(id, name, removed, fingerprint, chunks, vectorDigest, columnDigest, newState);
    }

    public FileIdentity withChunks(List<ChunkChecksums> newChunks) {
        return new FileIdentity(id, name, removed, fingerprint, newChunks, vectorDigest, columnDigest, state);
    }

    public FileState resolveState() {
        return Objects.requireNonNullElse(state, removed ? FileState.REMOVED : FileState.PRESENT);
    }

    /** Returns whether a file with these vectors, but other columns, can be the corrected version of this one. Only the commit can compare the values. */
    public boolean acceptsCorrectedCopy() {
        return state == FileState.REMOVED_AFTER_CORRECTION && columnDigest != null;
    }

    /** Returns whether the corrected version of this file is accepted despite {@code revision}, which has its vectors. */
    public boolean supersedesRevision(FileIdentity revision) {
        return acceptsCorrectedCopy()
                && revision.id < id
                && !revision.resolveState().hasRows();
    }

    /** Returns the refusal of the file at {@code location}, which is another version of this one. {@code relation} says why. */
    public String describeConflict(String location, String dataset, String relation) {
        FileState current = resolveState();
        if (!current.hasRows()) {
            return location + ": differs from file " + id + " of dataset " + dataset + ", which " + relation
                    + ". That file " + current.formatPredicate() + ". To append these rows nevertheless, "
                    + FORCED_IMPORT_ADVICE;
        }
        return location + ": differs from the imported file " + name + ", which " + relation
                + (current == FileState.PRESENT
                        ? ". Pass --allow-duplicates to keep both versions. To replace that file, pass --replace if it has the same path,"
                                + " or first run " + formatRemoval(dataset)
                        : ". That file " + current.formatPredicate() + ". To replace it and discard those edits, run "
                                + formatRemoval(dataset) + ", and " + FORCED_IMPORT_ADVICE
                                + ". To keep both versions, omit the removal");
    }

    /** Returns the quoted command that removes this file. */
    public String formatRemoval(String dataset) {
        return "'gngtree dataset remove-file " + dataset + " --id " + id + "'";
    }
}
