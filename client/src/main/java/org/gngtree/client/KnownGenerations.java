package org.gngtree.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The dataset generations that a client has seen, by name. Sent as {@code known_generation}, they keep a lagging node
 * from answering for a deleted dataset. Thread-safe.
 */
final class KnownGenerations {
    /** Exceeds every generation, so a node asks the leader for the current one. */
    private static final long AFTER_DELETION = Long.MAX_VALUE;

    /** The generation in a status from release 0.1.0, which refuses a request with {@code known_generation}. */
    private static final long NOT_REPORTED = 0;

    private volatile Map<String, Long> generations = Map.of();

    /** Returns the state before a request is sent, through which its reply is recorded. */
    Snapshot takeSnapshot() {
        return new Snapshot(generations);
    }

    void recordDeletion(String dataset) {
        putGeneration(dataset, AFTER_DELETION);
    }

    private synchronized void putGeneration(String dataset, long generation) {
        Map<String, Long> changed = new HashMap<>(generations);
        changed.put(dataset, generation);
        generations = changed;
    }

    final class Snapshot {
        private final Map<String, Long> initialGenerations;

        private Snapshot(Map<String, Long> initialGenerations) {
            this.initialGenerations = initialGenerations;
        }

        /** Returns the greater of the known generation and the caller's {@code requested} one, if either exists. */
        @Nullable
        Long resolveGeneration(String dataset, @Nullable Long requested) {
            Long known = initialGenerations.get(dataset);
            return known == null || known == NOT_REPORTED || (requested != null && requested > known)
                    ? requested
                    : known;
        }

        /**
         * A {@code generation} below that of this snapshot comes from the leader. It is accepted unless another reply or
         * a deletion has been recorded since.
         */
        void recordReply(String dataset, @Nullable Long generation) {
            if (generation == null || generation.equals(generations.get(dataset))) {
                return;
            }
            synchronized (KnownGenerations.this) {
                Long current = generations.get(dataset);
                if (current == null || generation > current || current.equals(initialGenerations.get(dataset))) {
                    putGeneration(dataset, generation);
                }
            }
        }
    }
}
