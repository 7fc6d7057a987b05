package org.gngtree.api;

/** One row of a dataset, exactly as it was stored. */
public record StoredRow(long id, float[] vector) {}
