package org.gngtree.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetAnswer;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The highest revision of each dataset that a client has seen from each cluster id, below which no later answer goes. Thread-safe. */
final class KnownRevisions {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final Map<Key, Long> revisions = new ConcurrentHashMap<>();
    private volatile @Nullable String lastClusterId;

    /** The values of {@code min_revision} and {@code known_cluster_id}. */
    record Bound(@Nullable Long revision, @Nullable String clusterId) {
        boolean excludesRevision(@Nullable String otherClusterId, long otherRevision) {
            return revision != null
                    && revision > otherRevision
                    && (clusterId == null || clusterId.equalsIgnoreCase(otherClusterId));
        }
    }

    private record Key(String clusterId, String dataset) {}

    /**
     * Calls {@code sender} with the greater of {@code requested} and the revision known from the cluster that answered last. If
     * another cluster answers, it has ignored that bound, so the call is repeated if the bound for that cluster is not met.
     */
    <T extends DatasetAnswer> List<T> fetchAnswers(String dataset, Bound requested, Function<Bound, List<T>> sender) {
        return fetchReply(
                dataset,
                requested,
                sender,
                answers -> new Bound(answers.get(0).revision(), answers.get(0).clusterId()));
    }

    /** Like {@link #fetchAnswers}, for a reply whose revision and cluster id {@code stateFunction} returns. */
    <T> T fetchReply(String dataset, Bound requested, Function<Bound, T> sender, Function<T, Bound> stateFunction) {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            String expectedClusterId = lastClusterId;
            Bound bound = selectBound(expectedClusterId, dataset, requested);
            T reply = sender.apply(bound);
            Bound state = stateFunction.apply(reply);
            String clusterId = state.clusterId;
            Long revision = state.revision;
            if (clusterId == null || revision == null) {
                return reply;
            }
            lastClusterId = clusterId;
            if (clusterId.equals(expectedClusterId)
                    || !selectBound(clusterId, dataset, requested).excludesRevision(clusterId, revision)) {
                revisions.merge(new Key(clusterId, dataset), revision, Math::max);
                return reply;
            }
        }
        throw new ApiException(ErrorCode.UNAVAILABLE, "the endpoints belong to clusters with different ids");
    }

    private Bound selectBound(@Nullable String clusterId, String dataset, Bound requested) {
        Long known = clusterId == null ? null : revisions.get(new Key(clusterId, dataset));
        return known == null || requested.excludesRevision(clusterId, known) ? requested : new Bound(known, clusterId);
    }
}
