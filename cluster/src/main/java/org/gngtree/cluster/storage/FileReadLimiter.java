package org.gngtree.cluster.storage;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Scheduler.WorkClass;

/**
 * Keeps repeated reads of a few files from occupying all threads of a pool, which they would not release if those files hang. This covers the
 * time until the {@link MonitoredDisk} finds a read overdue. Thread-safe. See journal/K238-several-hung-files.md.
 *
 * <p>The first concurrent read of a file always starts. A further one waits on its virtual thread while the limit of running reads is reached.
 */
final class FileReadLimiter {
    private final Scheduler scheduler;
    private final WorkClass workClass;
    private final WorkClass overflowClass;
    private final int readLimit;

    // Guarded by this.
    private final Map<String, Integer> readCountsByName = new HashMap<>();
    private final Queue<Read> waitingReads = new ArrayDeque<>();
    private int readCount;

    private FileReadLimiter(Scheduler scheduler, WorkClass workClass, WorkClass overflowClass, int readLimit) {
        this.scheduler = scheduler;
        this.workClass = workClass;
        this.overflowClass = overflowClass;
        this.readLimit = readLimit;
    }

    /** The limit leaves a disk thread for each further file that can hang. */
    static FileReadLimiter createForDiskPool(Scheduler scheduler) {
        int readLimit = Scheduler.DISK_THREAD_COUNT - MonitoredDisk.MAX_HUNG_FILE_COUNT;
        return new FileReadLimiter(scheduler, WorkClass.DISK, WorkClass.DISK, readLimit);
    }

    /** One file may use all cores, and the pool has only one more thread, so the next few files get a thread per call. */
    static FileReadLimiter createForBackgroundPool(Scheduler scheduler) {
        return new FileReadLimiter(scheduler, WorkClass.BACKGROUND, WorkClass.SCRUB, scheduler.getCoreCount());
    }

    int getReadLimit() {
        return readLimit;
    }

    /** Like {@link Scheduler#runWork}, for {@code work} that reads file {@code name}. */
    <T> T runRead(String name, Scheduler.Work<T> work) {
        WorkClass assignedClass = enqueueRead(name).join();
        try {
            return scheduler.runWork(assignedClass, work);
        } finally {
            finishRead(name);
        }
    }

    private synchronized CompletableFuture<WorkClass> enqueueRead(String name) {
        Read read = new Read(name, new CompletableFuture<>());
        if (!tryStartRead(read)) {
            waitingReads.add(read);
        }
        return read.assignedClass();
    }

    private synchronized void finishRead(String name) {
        readCount--;
        readCountsByName.computeIfPresent(name, (_, count) -> count > 1 ? count - 1 : null);
        Iterator<Read> reads = waitingReads.iterator();
        while (reads.hasNext() && canStartRead(name)) {
            if (tryStartRead(reads.next())) {
                reads.remove();
            }
        }
    }

    private boolean canStartRead(String name) {
        return readCount < readLimit || !readCountsByName.containsKey(name);
    }

    private boolean tryStartRead(Read read) {
        if (!canStartRead(read.fileName())) {
            return false;
        }
        boolean isOverflow = readCount >= readLimit && readCountsByName.size() < MonitoredDisk.MAX_HUNG_FILE_COUNT;
        readCount++;
        readCountsByName.merge(read.fileName(), 1, Integer::sum);
        read.assignedClass().complete(isOverflow ? overflowClass : workClass);
        return true;
    }

    private record Read(String fileName, CompletableFuture<WorkClass> assignedClass) {}
}
