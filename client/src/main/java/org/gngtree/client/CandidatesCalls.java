package org.gngtree.client;

import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesApi;
import org.gngtree.api.CandidatesRequest;

/** The {@link CandidatesApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface CandidatesCalls extends CandidatesApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default CandidateList findCandidates(String dataset, CandidatesRequest request) {
        return getConnection()
                .getDatasetCaller()
                .fetchCandidates(
                        dataset, ApiCall.createForDataset("POST", dataset, ApiCall.CANDIDATES_SUFFIX), request);
    }
}
