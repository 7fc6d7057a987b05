package org.gngtree.api;

/** Starts an import. {@code expectedRowCount} only guides the choice of the chunk size. */
public record ImportRequest(int dimension, long expectedRowCount) {}
