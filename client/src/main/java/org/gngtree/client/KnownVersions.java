package org.gngtree.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.gngtree.api.DatasetAnswer;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of each dataset in an answer. Successive queries go to different nodes, which learn of a new version at different
 * times. Thread-safe.
 */
final class KnownVersions {
    private final Map<String, Position> positions = new ConcurrentHashMap<>();

    /** A node with a later revision has applied all versions before it, and a recovery that loses versions raises the revision. */
    private record Position(
            @Nullable String clusterId, @Nullable Long revision, long version) {
        boolean isAfter(Position other) {
            return Objects.equals(clusterId, other.clusterId)
                    && Objects.equals(revision, other.revision)
                    && version > other.version;
        }
    }

    /**
     * Calls {@code sender} with {@code minVersion}, and again with a higher one if the answers precede an earlier one.
     *
     * @param version the exact version that the request names, which is then not compared
     */
    <T extends DatasetAnswer> List<T> fetchAnswers(
            String dataset,
            @Nullable Long version,
            @Nullable Long minVersion,
            Function<@Nullable Long, List<T>> sender) {
        Position known = positions.get(dataset);
        List<T> answers = sender.apply(minVersion);
        if (version != null) {
            return answers;
        }
        if (known != null && known.isAfter(getPosition(answers))) {
            answers = sender.apply(known.version);
        }
        positions.merge(dataset, getPosition(answers), (old, answered) -> old.isAfter(answered) ? old : answered);
        return answers;
    }

    private static Position getPosition(List<? extends DatasetAnswer> answers) {
        return new Position(
                answers.get(0).clusterId(),
                answers.get(0).revision(),
                answers.get(0).version());
    }
}
