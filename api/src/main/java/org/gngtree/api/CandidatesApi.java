package org.gngtree.api;

/** The operation that identifies a set of vectors. The contract of {@link ClusterApi} applies. */
public interface CandidatesApi {
    /** {@code POST /v1/datasets/{name}/candidates}: ranks groups of rows by the votes of all vectors. Needs no coordinator. */
    CandidateList findCandidates(String dataset, CandidatesRequest request);
}
