package org.gngtree.api;

/** What has happened to an imported file. Merging, erasure and export do not change it. The states with rows come first. See journal/file-state.md. */
public enum FileState {
    /** All rows are as they were imported. */
    PRESENT,
    /** All rows are present, and some are corrected. */
    CORRECTED,
    /** Some rows are deleted, and others may be corrected. */
    PARTLY_DELETED,
    /** Removed with all its rows, of which some were corrected. A copy would restore the old values, so it is skipped. */
    REMOVED_AFTER_CORRECTION,
    /** No row is left: all are deleted, or the file was removed after an edit that may have deleted some. A copy is skipped. */
    DELETED,
    /** Removed without an edit. A copy is appended. */
    REMOVED,
    /** Removed and erased before a deletion or correction, which could not examine its rows, or before a recovery, which can lose one. A copy is refused. */
    REMOVED_BEFORE_EDIT;

    public boolean hasRows() {
        return this == PRESENT || this == CORRECTED || this == PARTLY_DELETED;
    }

    /** Returns a predicate for a message whose subject is the file. */
    public String formatPredicate() {
        return switch (this) {
            case PRESENT -> "is unedited";
            case CORRECTED -> "has corrected rows";
            case PARTLY_DELETED -> "has deleted rows";
            case REMOVED_AFTER_CORRECTION -> "was removed after a correction of its rows";
            case DELETED -> "has no rows left, because they were deleted or it was removed after an edit";
            case REMOVED -> "was removed";
            case REMOVED_BEFORE_EDIT ->
                "was removed before a deletion, a correction or a restore, so an edit may concern its rows";
        };
    }
}
