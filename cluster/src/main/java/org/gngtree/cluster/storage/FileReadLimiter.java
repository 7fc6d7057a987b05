package org.gngtree.cluster.storage;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * Keeps the reads of one file from occupying all background or disk threads, which a file whose reads hang would never release.
 * Further reads wait on their virtual threads. Thread-safe. See journal/K237-hung-reads-exhaust-pools.md.
 */
final class FileReadLimiter {
    private final Scheduler scheduler;
    private final Map<Key, Entry> entries = new HashMap<>(); // Guarded by this.

    FileReadLimiter(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Like {@link Scheduler#runWork}, for {@code work} that reads file {@code name}. */
    <T> T runRead(String name, Scheduler.WorkClass workClass, Scheduler.Work<T> work) {
        if (workClass == Scheduler.WorkClass.BACKGROUND) {
            return runWithPermit(new Key(name, workClass), scheduler.getCoreCount(), work);
        }
        if (workClass == Scheduler.WorkClass.DISK) {
            return runWithPermit(new Key(name, workClass), Scheduler.DISK_THREAD_COUNT / 2, work);
        }
        return scheduler.runWork(workClass, work);
    }

    private <T> T runWithPermit(Key key, int permitCount, Scheduler.Work<T> work) {
        Entry entry = retainEntry(key, permitCount);
        entry.permits.acquireUninterruptibly();
        try {
            return scheduler.runWork(key.workClass(), work);
        } finally {
            entry.permits.release();
            releaseEntry(key, entry);
        }
    }

    private synchronized Entry retainEntry(Key key, int permitCount) {
        Entry entry = entries.computeIfAbsent(key, _ -> new Entry(permitCount));
        entry.referenceCount++;
        return entry;
    }

    private synchronized void releaseEntry(Key key, Entry entry) {
        if (--entry.referenceCount == 0) {
            entries.remove(key);
        }
    }

    private record Key(String fileName, Scheduler.WorkClass workClass) {}

    private static final class Entry {
        private final Semaphore permits;
        private int referenceCount;

        Entry(int permitCount) {
            permits = new Semaphore(permitCount, true);
        }
    }
}
