package org.gngtree.api;

/**
 * The status of a correction of labels or attributes.
 *
 * @param revision the revision of the dataset that the update created, or that a dry run read
 * @param updatedRowCount the matching rows, also those that had the new values already
 * @param state as for a deletion: once it is complete, no request sees the old values
 */
public record Update(String dataset, long revision, long updatedRowCount, Deletion.State state) {}
