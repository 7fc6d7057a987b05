package org.gngtree.api;

/** A complete export, which has the rows of {@code dataset} at {@code revision}. */
public record ExportSummary(String dataset, long revision, long rowCount, int partCount) {}
