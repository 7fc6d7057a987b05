package org.gngtree.cluster.catalog;

import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.config.Revocations;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What the catalog keeps of the additions and removals of nodes.
 *
 * @param joinRevisions when each worker was added or replaced, until a majority of the earlier workers is known to have applied that
 * @param expiredDepartures the last removals and replacements whose processes have certainly lost their read leases
 */
public record MemberChanges(
        SortedMap<String, Long> joinRevisions,
        Revocations revocations,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable Departures expiredDepartures) {
    static final MemberChanges NONE = new MemberChanges(TreePMap.empty(), Revocations.NONE, null);

    public Departures resolveExpiredDepartures() {
        return Objects.requireNonNullElse(expiredDepartures, Departures.NONE);
    }

    MemberChanges withExpiredDepartures(Departures departures) {
        return new MemberChanges(joinRevisions, revocations, departures);
    }

    boolean isRevoked(NodeDescriptor node) {
        return revocations.checkNode(node.name(), node.resolveGeneration()).isPresent();
    }

    MemberChanges withJoin(String worker, long revision) {
        return new MemberChanges(
                TreePMap.fromSortedMap(joinRevisions).plus(worker, revision), revocations, expiredDepartures);
    }

    MemberChanges withJoinsAfter(long revision) {
        SortedMap<String, Long> later = new TreeMap<>(joinRevisions);
        later.values().removeIf(joinRevision -> joinRevision <= revision);
        return new MemberChanges(TreePMap.fromSortedMap(later), revocations, expiredDepartures);
    }

    MemberChanges withRevocations(Revocations changed) {
        return new MemberChanges(joinRevisions, changed, expiredDepartures);
    }
}
