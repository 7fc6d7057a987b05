package org.gngtree.cluster.runtime;

import java.util.concurrent.atomic.AtomicLongArray;

/** Counts the extra work that a lost or slow worker, or a lack of memory, causes on one node. Thread-safe and lock-free. */
public final class WorkCounters {
    private final AtomicLongArray counts = new AtomicLongArray(Event.values().length);

    @SuppressWarnings("EnumOrdinal")
    public void addCount(Event event, long count) {
        counts.addAndGet(event.ordinal(), count);
    }

    @SuppressWarnings("EnumOrdinal")
    public long getCount(Event event) {
        return counts.get(event.ordinal());
    }

    /** What is counted. */
    public enum Event {
        /** A row was requested from an input chunk for a query. A hedge or a failover counts again. */
        REMOTE_ROW,
        /** A slow call to a worker or relay was duplicated on other replicas. */
        SEARCH_HEDGE,
        /** A slow request for rows was duplicated on other replicas. */
        MEASUREMENT_HEDGE,
        /** An index was read from the disk while a request waited for it. */
        INDEX_LOAD,
        /** A block for the rows of a shard was allocated, which can need a full collection. */
        ROW_BLOCK
    }
}
