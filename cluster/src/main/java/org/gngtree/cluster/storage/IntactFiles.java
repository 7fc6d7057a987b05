package org.gngtree.cluster.storage;

import java.io.IOException;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.core.data.ByteSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable files of a {@link BlobStore} that have not failed a read. The leader counts each of them as a replica, so
 * a deleted file must never be listed. The methods that throw {@link IOException} run in a unit of work.
 */
final class IntactFiles {
    private static final Logger LOG = LoggerFactory.getLogger(IntactFiles.class);
    private static final Entry ABSENT = new Entry(-1, 0);

    private final Disk disk;
    private final Map<String, Entry> entries = new ConcurrentHashMap<>();
    private final AtomicLong changeCount = new AtomicLong();

    /** Orders additions and deletions. It is fair, so that a series of deletions does not delay a commit. */
    private final Lock directoryLock = new ReentrantLock(true);

    private long lastGeneration; // Guarded by directoryLock.

    IntactFiles(Disk disk) {
        this.disk = disk;
    }

    boolean hasFile(String name, long size) {
        return getSize(name) == size;
    }

    /** Returns -1 if file {@code name} is not listed. */
    long getSize(String name) {
        return entries.getOrDefault(name, ABSENT).size();
    }

    long getGeneration(String name) {
        return entries.getOrDefault(name, ABSENT).generation();
    }

    SortedSet<String> listNames() {
        return new TreeSet<>(entries.keySet());
    }

    long getChangeCount() {
        return changeCount.get();
    }

    /** Lists the durable file {@code name}, or throws if it has been deleted since the caller wrote or checked it. */
    void addFile(String name) throws IOException {
        directoryLock.lock();
        try (ByteSource source = disk.openFile(name)) {
            entries.put(name, new Entry(source.getSize(), ++lastGeneration));
            changeCount.incrementAndGet();
        } finally {
            directoryLock.unlock();
        }
    }

    void deleteFile(String name) throws IOException {
        directoryLock.lock();
        try {
            disk.deleteFile(name);
            entries.remove(name);
            changeCount.incrementAndGet();
        } finally {
            directoryLock.unlock();
        }
    }

    /** Stops listing file {@code name}, unless a file of another {@code generation} has replaced it. */
    void markDamaged(String name, long generation, String reason) {
        Entry entry = entries.getOrDefault(name, ABSENT);
        if (entry.generation() == generation && entries.remove(name, entry)) {
            changeCount.incrementAndGet();
            LOG.warn("File {} is damaged: {}", name, reason);
        }
    }

    private record Entry(long size, long generation) {}
}
