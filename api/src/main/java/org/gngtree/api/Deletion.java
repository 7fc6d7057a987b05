package org.gngtree.api;

/**
 * The status of a deletion of rows.
 *
 * @param revision the revision of the dataset that the deletion created, or that a dry run read
 * @param deletedRowCount includes the rows of removed files that a retained version has, and excludes those of earlier deletions
 */
public record Deletion(String dataset, long revision, long deletedRowCount, State state) {
    /** Whether the rows are hidden. */
    public enum State {
        /** Nothing was deleted. */
        DRY_RUN,
        /** The deletion is durable, but a node that has missed it or an earlier one may still return the rows. */
        PENDING,
        /** No request that starts from now on sees the rows. */
        COMPLETE
    }
}
