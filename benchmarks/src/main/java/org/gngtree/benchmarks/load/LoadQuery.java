package org.gngtree.benchmarks.load;

import org.gngtree.api.QueryRequest;

/** A request with the attributes by which its latency is reported. */
public record LoadQuery(QueryType type, ProbeKind kind, QueryRequest request) {}
