package org.gngtree.api;

/**
 * A file of an import that the commit did not simply append.
 *
 * @param fileId the dataset's file that it equals or has replaced, which can be an earlier file of the same import
 */
public record MatchedFile(String name, Outcome outcome, long fileId) {
    /** What the commit did. */
    public enum Outcome {
        /** Not appended, because the dataset holds an equal file. */
        SKIPPED,
        /** Not appended, because the dataset has removed an equal file. */
        SKIPPED_AS_REMOVED,
        /** The dataset's file with the same name was removed. */
        REPLACED
    }
}
