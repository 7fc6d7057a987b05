package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.gngtree.cluster.catalog.BuildSources;

/**
 * Limits the replacements of row files whose holder is live but late. Each makes every worker scan its chunks, which delays other
 * holders. See journal/K400-replacement-cascade.md.
 */
final class ReplacementPolicy {
    /** The first may be a healthy holder that was late only for a caller behind a slow link. */
    private static final int MAX_IMMEDIATE_HOLDER_COUNT = 2;

    /** Doubles with each generation. */
    private static final Duration INITIAL_BACKOFF = Duration.ofMinutes(2);

    /** The backoff then exceeds the timeout of the call. */
    private static final int MAX_DOUBLING_COUNT = 4;

    private ReplacementPolicy() {}

    /** Returns whether to replace a holder whose call is late by {@code delay}. With {@code isSlow}, the leader has marked it as slow. */
    static boolean allowsReplacement(BuildSources sources, Predicate<String> isDown, boolean isSlow, Duration delay) {
        // In later generations, the scan of the chunks can be the cause of the delay.
        if (sources.findGeneration() == 0) {
            return true;
        }
        Duration backoff = INITIAL_BACKOFF.multipliedBy(1L << Math.min(sources.findGeneration(), MAX_DOUBLING_COUNT));
        return (isSlow && countReplacedLiveHolders(sources, isDown) < MAX_IMMEDIATE_HOLDER_COUNT)
                || delay.compareTo(backoff) > 0;
    }

    private static int countReplacedLiveHolders(BuildSources sources, Predicate<String> isDown) {
        Set<String> holders = new HashSet<>();
        sources.losses().stream()
                .skip(1)
                .forEach(loss ->
                        loss.forEach(shardIndex -> holders.add(sources.holders().get(shardIndex))));
        BitSet usedShards = sources.findLostShards(sources.findGeneration());
        usedShards.flip(0, sources.holders().size());
        usedShards.stream()
                .forEach(shardIndex -> holders.remove(sources.holders().get(shardIndex)));
        holders.removeIf(isDown);
        return holders.size();
    }
}
