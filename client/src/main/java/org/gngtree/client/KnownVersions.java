package org.gngtree.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.api.DatasetAnswer;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of each dataset in an answer or a status. Successive queries go to different nodes, which learn of a new version at
 * different times. Thread-safe.
 */
final class KnownVersions {
    private final Map<String, Position> positions = new ConcurrentHashMap<>();

    /** The versions that no answer has confirmed yet. A status has no cluster id, and a recovery may have lost its version. */
    private final Map<String, Long> publishedVersions = new ConcurrentHashMap<>();

    /** Sends a query. */
    interface Sender<T> {
        List<T> sendQuery(@Nullable Long minVersion, boolean isLinearizable);
    }

    /** A node with a later revision has applied all versions before it, and a recovery that loses versions raises the revision. */
    private record Position(@Nullable String clusterId, long revision, long version) {
        boolean isAfter(Position other) {
            return Objects.equals(clusterId, other.clusterId)
                    && (revision == other.revision ? version > other.version : revision > other.revision);
        }
    }

    /** Records the {@code version} in the status of a dataset or a build. */
    void recordPublication(String dataset, long version) {
        publishedVersions.merge(dataset, version, Math::max);
    }

    /**
     * Calls {@code sender} with {@code minVersion}, and again if the answers precede a version that this client has seen.
     *
     * @param version the exact version that the request names, which is then not compared
     */
    <T extends DatasetAnswer> List<T> fetchAnswers(
            String dataset, @Nullable Long version, @Nullable Long minVersion, Sender<T> sender) {
        Long published = version == null ? publishedVersions.get(dataset) : null;
        Position known = version == null ? positions.get(dataset) : null;
        List<T> answers = sender.sendQuery(minVersion, false);
        if (known != null && known.isAfter(getPosition(answers))) {
            answers = sender.sendQuery(known.version, false);
        }
        if (published != null && answers.get(0).version() < published) {
            answers = sender.sendQuery(minVersion, true);
        }
        positions.merge(dataset, getPosition(answers), (old, answered) -> old.isAfter(answered) ? old : answered);
        if (published != null) {
            publishedVersions.remove(dataset, published);
        }
        return answers;
    }

    private static Position getPosition(List<? extends DatasetAnswer> answers) {
        DatasetAnswer answer = answers.get(0);
        return new Position(answer.clusterId(), Objects.requireNonNullElse(answer.revision(), 0L), answer.version());
    }
}
