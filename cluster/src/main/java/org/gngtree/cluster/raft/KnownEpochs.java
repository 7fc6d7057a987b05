package org.gngtree.cluster.raft;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The epochs that a member has been in or has been told of. The number of an epoch does not show whether its forced
 * recovery came before or after that of another, so a recovery supersedes only the epochs that its member knew.
 *
 * @param supersededEpochs for each known epoch, those that it supersedes; epoch 0 is implied
 */
record KnownEpochs(Map<Long, Set<Long>> supersededEpochs) {
    static final KnownEpochs NONE = new KnownEpochs(Map.of());

    /**
     * Returns the epochs of a log in {@code epoch} that was written without them. Up to release 0.3.0, a leader superseded
     * every lower epoch, so {@code epoch} supersedes all up to {@code lastLeaderEpoch}.
     */
    static KnownEpochs inferFromLog(long epoch, long lastLeaderEpoch) {
        return NONE.withEpoch(
                epoch,
                LongStream.rangeClosed(1, Math.min(lastLeaderEpoch, epoch - 1))
                        .boxed()
                        .collect(Collectors.toSet()));
    }

    Set<Long> getSupersededEpochs(long epoch) {
        return supersededEpochs.getOrDefault(epoch, Set.of());
    }

    KnownEpochs withEpoch(long epoch, Set<Long> superseded) {
        if (epoch == 0) {
            return this;
        }
        Set<Long> union = new HashSet<>(getSupersededEpochs(epoch));
        union.addAll(superseded);
        Map<Long, Set<Long>> extended = new HashMap<>(supersededEpochs);
        extended.put(epoch, Set.copyOf(union));
        return new KnownEpochs(Map.copyOf(extended));
    }

    /** Adds the epoch of a forced recovery by a member in {@code term}. It becomes the {@link #findHighestEpoch}. */
    KnownEpochs withRecovery(long term, int memberIndex, int memberCount) {
        KnownEpochs known = withEpoch(Epochs.getEpoch(term), Set.of());
        Set<Long> superseded = new HashSet<>(known.supersededEpochs.keySet());
        known.supersededEpochs.values().forEach(superseded::addAll);
        return known.withEpoch(Epochs.getRecoveryEpoch(known.findHighestEpoch(), memberIndex, memberCount), superseded);
    }

    long findHighestEpoch() {
        return supersededEpochs.isEmpty() ? 0 : Collections.max(supersededEpochs.keySet());
    }
}
