package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link CandidatesRequest}. The other fields are those of an {@link Answer}.
 *
 * @param candidates by descending score, then by ascending value. Strings are compared by code point, and null comes first.
 */
public record CandidateList(
        long version,
        @Nullable Long revision,
        List<Candidate> candidates,
        double elapsedSeconds,
        @Nullable Long generation,
        @Nullable String clusterId)
        implements DatasetAnswer {}
