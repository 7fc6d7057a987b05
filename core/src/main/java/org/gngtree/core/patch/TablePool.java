package org.gngtree.core.patch;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Passes the table of one {@link PatchDecoder} to the next. Each takes several contiguous heap regions, in which unused ones would accumulate
 * until the next collection. A free table is weakly referenced, so it needs no reserved memory. See journal/K752-full-collections.md. Thread-safe.
 */
public final class TablePool {
    private final Deque<WeakReference<long[]>> freeTables = new ConcurrentLinkedDeque<>();

    /** Returns an array of at least {@code length} arbitrary values. A new one also fits a slightly larger shard. */
    long[] acquireTable(int length) {
        for (WeakReference<long[]> reference; (reference = freeTables.pollFirst()) != null; ) {
            long[] table = reference.get();
            if (table != null && table.length >= length) {
                return table;
            }
        }
        return new long[Math.addExact(length, length / 8)];
    }

    void releaseTable(long[] table) {
        freeTables.addFirst(new WeakReference<>(table));
    }
}
