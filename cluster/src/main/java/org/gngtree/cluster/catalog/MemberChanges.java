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
 * @param removalPositions the last removal of each name, from feature level 2 on
 */
public record MemberChanges(
        SortedMap<String, Long> joinRevisions,
        Revocations revocations,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable Departures expiredDepartures,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable SortedMap<String, RemovalPosition> removalPositions) {
    static final MemberChanges NONE = new MemberChanges(TreePMap.empty(), Revocations.NONE, null, null);

    public Departures resolveExpiredDepartures() {
        return Objects.requireNonNullElse(expiredDepartures, Departures.NONE);
    }

    MemberChanges withExpiredDepartures(Departures departures) {
        return new MemberChanges(joinRevisions, revocations, departures, removalPositions);
    }

    /** Returns the position of the last removal of {@code name}, or null if there was none. */
    public @Nullable RemovalPosition findRemovalPosition(String name) {
        return revocations.removals().containsKey(name)
                ? resolveRemovalPositions().getOrDefault(name, RemovalPosition.EARLIEST)
                : null;
    }

    /** Returns whether {@code name} of {@code generation} is revoked by a removal that is later than {@code precedingRemoval}, if that is given. */
    public boolean isRemovedAfter(String name, long generation, @Nullable RemovalPosition precedingRemoval) {
        return revocations.checkNode(name, generation).isPresent()
                && (precedingRemoval == null
                        || generation
                                < Objects.requireNonNull(revocations.removals().get(name))
                                        .generation()
                        || Objects.requireNonNull(findRemovalPosition(name)).isAfter(precedingRemoval));
    }

    private SortedMap<String, RemovalPosition> resolveRemovalPositions() {
        return Objects.requireNonNullElse(removalPositions, TreePMap.empty());
    }

    MemberChanges withRemovalPosition(String name, RemovalPosition position) {
        return new MemberChanges(
                joinRevisions,
                revocations,
                expiredDepartures,
                TreePMap.fromSortedMap(resolveRemovalPositions()).plus(name, position));
    }

    public boolean isRevoked(NodeDescriptor node) {
        return revocations.checkNode(node.name(), node.resolveGeneration()).isPresent();
    }

    MemberChanges withJoin(String worker, long revision) {
        return new MemberChanges(
                TreePMap.fromSortedMap(joinRevisions).plus(worker, revision),
                revocations,
                expiredDepartures,
                removalPositions);
    }

    MemberChanges withJoinsAfter(long revision) {
        SortedMap<String, Long> later = new TreeMap<>(joinRevisions);
        later.values().removeIf(joinRevision -> joinRevision <= revision);
        return new MemberChanges(TreePMap.fromSortedMap(later), revocations, expiredDepartures, removalPositions);
    }

    MemberChanges withRevocations(Revocations changed) {
        return new MemberChanges(joinRevisions, changed, expiredDepartures, removalPositions);
    }
}
