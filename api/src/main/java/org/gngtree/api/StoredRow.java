package org.gngtree.api;

/** One row of a dataset, exactly as it was stored, with the dataset's {@link DatasetStatus#generation}. */
public record StoredRow(long id, float[] vector, long generation) {}
