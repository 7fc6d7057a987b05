package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * A file of an import that the commit did not simply append.
 *
 * @param fileId the dataset's file that it equals or has replaced, which can be an earlier file of the same import
 * @param state that of the file {@code fileId}, if it was edited and this one is {@link Outcome#SKIPPED}; never stored
 */
public record MatchedFile(
        String name, Outcome outcome, long fileId, @Nullable FileState state) {
    public MatchedFile(String name, Outcome outcome, long fileId) {
        this(name, outcome, fileId, null);
    }

    /** Returns the result for the file {@code name}, which equals {@code original} and is not appended. */
    public static MatchedFile createSkipped(String name, FileIdentity original) {
        FileState state = original.resolveState();
        return original.removed()
                ? new MatchedFile(name, Outcome.SKIPPED_AS_REMOVED, original.id())
                : new MatchedFile(name, Outcome.SKIPPED, original.id(), state == FileState.PRESENT ? null : state);
    }

    /** What the commit did. */
    public enum Outcome {
        /** Not appended, because the dataset holds an equal file, or has deleted or corrected rows of one. */
        SKIPPED,
        /** Not appended, because the dataset has removed an equal file. */
        SKIPPED_AS_REMOVED,
        /** The dataset's file with the same name was removed. */
        REPLACED
    }
}
