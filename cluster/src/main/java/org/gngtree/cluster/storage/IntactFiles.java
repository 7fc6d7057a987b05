package org.gngtree.cluster.storage;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.core.data.ByteSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable files of a {@link BlobStore} that have not failed a read. The leader counts each of them as a replica, so
 * a deleted file must never be listed. The methods that change the list run in a unit of work.
 *
 * <p>An empty file {@code damaged-<name>} keeps a damaged file off the list after a restart.
 */
final class IntactFiles {
    private static final Logger LOG = LoggerFactory.getLogger(IntactFiles.class);
    private static final String MARKER_PREFIX = "damaged-";
    private static final Entry ABSENT = new Entry(-1, 0);

    private final Disk disk;
    private final Map<String, Entry> entries = new ConcurrentHashMap<>();
    private final Map<BlobKind, Set<String>> namesByKind = new ConcurrentHashMap<>();
    private final Set<String> damagedNames = new ConcurrentSkipListSet<>();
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

    SortedSet<String> listNames(BlobKind kind) {
        return new TreeSet<>(getNames(kind));
    }

    private Set<String> getNames(BlobKind kind) {
        return namesByKind.computeIfAbsent(kind, _ -> ConcurrentHashMap.newKeySet());
    }

    List<String> listDamagedNames() {
        return List.copyOf(damagedNames);
    }

    long getChangeCount() {
        return changeCount.get();
    }

    /** Lists the files on the disk that are readable and not marked as damaged. */
    void loadFiles() throws IOException {
        Set<String> fileNames = new HashSet<>(disk.listFiles());
        for (String name : scanDirectory()) {
            damagedNames.add(name); // Until addFile succeeds.
            try {
                if (!fileNames.contains(MARKER_PREFIX + name)) {
                    addFile(name);
                }
            } catch (IOException error) {
                LOG.warn("File {} is unreadable: {}", name, error.toString());
            }
        }
    }

    /** Returns the blob files on the disk, intact or not, and deletes the markers of absent files. */
    List<String> scanDirectory() throws IOException {
        SortedSet<String> fileNames = new TreeSet<>(disk.listFiles());
        for (String name : fileNames.tailSet(MARKER_PREFIX)) {
            if (name.startsWith(MARKER_PREFIX) && !fileNames.contains(name.substring(MARKER_PREFIX.length()))) {
                deleteMarker(name);
            }
        }
        return fileNames.stream().filter(BlobNames::isBlobName).toList();
    }

    /** Marks the listed files of {@code kind} that the directory lacks as damaged. */
    void markVanishedFiles(BlobKind kind) throws IOException {
        Map<String, Long> generations = new TreeMap<>();
        getNames(kind).forEach(name -> generations.put(name, getGeneration(name)));
        disk.listFiles().forEach(generations::remove);
        generations.forEach((name, generation) -> markDamaged(name, generation, "it is not in the directory"));
    }

    /** Lists the durable file {@code name}, or throws if it has been deleted since the caller wrote or checked it. */
    void addFile(String name) throws IOException {
        directoryLock.lock();
        try (ByteSource source = disk.openFile(name)) {
            deleteMarker(MARKER_PREFIX + name);
            entries.put(name, new Entry(source.getSize(), ++lastGeneration));
            damagedNames.remove(name);
            Stream.of(BlobKind.values())
                    .filter(kind -> kind.matchesName(name))
                    .forEach(kind -> getNames(kind).add(name));
            changeCount.incrementAndGet();
        } finally {
            directoryLock.unlock();
        }
    }

    void deleteFile(String name) throws IOException {
        directoryLock.lock();
        try {
            disk.deleteFile(name);
            removeEntry(name);
            damagedNames.remove(name);
            changeCount.incrementAndGet();
        } finally {
            directoryLock.unlock();
        }
    }

    /** Stops listing file {@code name}, unless a file of another {@code generation} has replaced it. */
    void markDamaged(String name, long generation, String reason) {
        directoryLock.lock();
        try {
            if (getGeneration(name) == generation && removeEntry(name)) {
                LOG.warn("File {} is damaged: {}", name, reason);
                damagedNames.add(name);
                createMarker(MARKER_PREFIX + name);
                changeCount.incrementAndGet();
            }
        } finally {
            directoryLock.unlock();
        }
    }

    private boolean removeEntry(String name) {
        namesByKind.values().forEach(names -> names.remove(name));
        return entries.remove(name) != null;
    }

    /** Without its marker, the damage is found again by the next read or scrub. */
    private void createMarker(String markerName) {
        try {
            disk.createFile(markerName).close();
            disk.syncDirectory();
        } catch (IOException error) {
            LOG.debug("Creating {} failed: {}", markerName, error.toString());
        }
    }

    /** A read-only disk must still serve its intact files, so a failure is ignored. */
    private void deleteMarker(String markerName) {
        try {
            disk.deleteFile(markerName);
        } catch (IOException error) {
            LOG.debug("Deleting {} failed: {}", markerName, error.toString());
        }
    }

    private record Entry(long size, long generation) {}
}
