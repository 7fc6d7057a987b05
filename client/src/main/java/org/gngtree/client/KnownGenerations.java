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
    static final long LINEARIZABLE_GENERATION = Long.MAX_VALUE;

    private volatile Map<String, Entry> entries = Map.of();

    /** The {@code changeCount} distinguishes two deletions, which store the same {@code generation}. */
    private record Entry(long generation, long changeCount) {}

    /** Returns the state before a request is sent, through which its reply is recorded. */
    Snapshot takeSnapshot() {
        return new Snapshot(entries);
    }

    void recordDeletion(String dataset) {
        putGeneration(dataset, LINEARIZABLE_GENERATION);
    }

    private synchronized void putGeneration(String dataset, long generation) {
        Map<String, Entry> changed = new HashMap<>(entries);
        changed.compute(dataset, (name, old) -> new Entry(generation, old == null ? 0 : old.changeCount + 1));
        entries = changed;
    }

    final class Snapshot {
        private final Map<String, Entry> initialEntries;

        private Snapshot(Map<String, Entry> initialEntries) {
            this.initialEntries = initialEntries;
        }

        /** Returns the greater of the known generation and the caller's {@code requested} one, if either exists. */
        @Nullable
        Long resolveGeneration(String dataset, @Nullable Long requested) {
            Entry known = initialEntries.get(dataset);
            if (known == null || (requested != null && requested > known.generation)) {
                return requested;
            }
            return known.generation;
        }

        /**
         * A {@code generation} below that of this snapshot comes from the leader. It is accepted unless another reply or
         * a deletion has been recorded since.
         */
        void recordReply(String dataset, @Nullable Long generation) {
            if (generation == null) {
                return;
            }
            synchronized (KnownGenerations.this) {
                Entry current = entries.get(dataset);
                if (current == null
                        || generation > current.generation
                        || (generation < current.generation && current.equals(initialEntries.get(dataset)))) {
                    putGeneration(dataset, generation);
                }
            }
        }
    }
}
