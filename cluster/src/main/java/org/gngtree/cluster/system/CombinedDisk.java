package org.gngtree.cluster.system;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.core.data.ByteSource;

/**
 * Several directories, usually on different devices, as one disk. A file stays in the directory in which it was created. A directory that
 * fails makes the whole disk fail, since listings, deletions and syncs involve all. Thread-safe. See journal/data-directories.md.
 *
 * <p>A crash or a returning directory can leave a name in two directories. Reads then use either file, and a deletion or a rename removes both.
 * Renames to one name and its deletions exclude each other, and an open or a listing never misses a name whose file is being replaced.
 */
public final class CombinedDisk implements Disk {
    private static final char PIN_SEPARATOR = '@';

    private final List<Disk> directories;

    /** Only saves searches, so it may lack any file. */
    private final Map<String, Disk> directoriesByName = new ConcurrentHashMap<>();

    private final AtomicInteger creationCount = new AtomicInteger();
    private final NameLocks locks = new NameLocks();

    /** The names that each running listing has found, under a key of its own. */
    private final Map<Object, Set<String>> runningListings = new ConcurrentHashMap<>();

    private CombinedDisk(List<Disk> directories) {
        this.directories = List.copyOf(directories);
    }

    /** Returns the disk with the files of all {@code directories}, of which there must be at least one. */
    public static Disk combineDirectories(List<Disk> directories) {
        return directories.size() == 1 ? directories.getFirst() : new CombinedDisk(directories);
    }

    @Override
    public int getDirectoryCount() {
        return directories.size();
    }

    @Override
    public WritableFile createFile(String name) throws IOException {
        return directories.get(chooseDirectory(name)).createFile(name);
    }

    /** Omits a directory that is full or has failed, and so cannot take the marked file either. */
    @Override
    public void createMarker(String name) throws IOException {
        List<IOException> errors = new ArrayList<>();
        for (Disk directory : directories) {
            try {
                directory.createMarker(name);
            } catch (IOException error) {
                errors.add(error);
            }
        }
        if (errors.size() == directories.size()) {
            throw errors.getFirst();
        }
    }

    @Override
    public String pinName(String name, int directoryIndex) {
        return name + PIN_SEPARATOR + directoryIndex;
    }

    @Override
    public WritableFile createCachedFile(String name) throws IOException {
        return directories.get(chooseDirectory(name)).createCachedFile(name);
    }

    /** Takes the directories in turn, which uses all devices, but skips those with less than half of the most free space. */
    private int chooseDirectory(String name) throws IOException {
        if (hasFile(name)) {
            throw new FileAlreadyExistsException(name);
        }
        int separatorIndex = name.indexOf(PIN_SEPARATOR);
        if (separatorIndex >= 0) {
            return Integer.parseInt(name.substring(separatorIndex + 1));
        }
        long[] usableBytes = new long[directories.size()];
        long maxBytes = 0;
        for (int index = 0; index < usableBytes.length; index++) {
            usableBytes[index] = directories.get(index).getUsableBytes();
            maxBytes = Math.max(maxBytes, usableBytes[index]);
        }
        while (true) {
            int index = Math.floorMod(creationCount.getAndIncrement(), usableBytes.length);
            if (usableBytes[index] >= maxBytes / 2) {
                return index;
            }
        }
    }

    private boolean hasFile(String name) throws IOException {
        try (var _ = accessFile(name, directory -> directory.openFile(name))) {
            return true;
        } catch (NoSuchFileException error) {
            return false;
        }
    }

    @Override
    public ByteSource openFile(String name) throws IOException {
        return accessReplaceableFile(name, directory -> directory.openFile(name));
    }

    @Override
    public ByteSource openUncached(String name) throws IOException {
        return accessReplaceableFile(name, directory -> directory.openUncached(name));
    }

    /** The replaced file is deleted only once the new one is durable, because it may be the last copy of some rows. */
    @Override
    public void renameFile(String source, String target) throws IOException {
        try (var _ = locks.lockName(target)) {
            replaceFile(source, target);
        }
    }

    private void replaceFile(String source, String target) throws IOException {
        Disk holder = accessFile(source, directory -> {
            directory.renameFile(source, target);
            return directory;
        });
        directoriesByName.remove(source);
        directoriesByName.put(target, holder);
        holder.syncDirectory();
        // A listing may have passed the holder before the rename, and reach the replaced file after its deletion.
        runningListings.values().forEach(names -> names.add(target));
        for (Disk directory : directories) {
            if (!directory.equals(holder)) {
                directory.deleteFile(source);
                directory.deleteFile(target);
            }
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        try (var _ = locks.lockName(name)) {
            for (Disk directory : directories) {
                directory.deleteFile(name);
            }
            directoriesByName.remove(name);
        }
    }

    @Override
    public List<String> listFiles() throws IOException {
        Set<String> names = new ConcurrentSkipListSet<>();
        Object key = new Object();
        runningListings.put(key, names);
        try {
            for (Disk directory : directories) {
                names.addAll(directory.listFiles());
            }
        } finally {
            runningListings.remove(key);
        }
        return List.copyOf(names);
    }

    @Override
    public void syncDirectory() throws IOException {
        for (Disk directory : directories) {
            directory.syncDirectory();
        }
    }

    /** Counts each volume once, and saturates, because elastic file systems report up to 2^63 bytes. */
    @Override
    public long getUsableBytes() throws IOException {
        Map<Long, Long> bytesByVolume = new HashMap<>();
        for (Disk directory : directories) {
            bytesByVolume.put(directory.getVolumeId(), directory.getUsableBytes());
        }
        return (long)
                bytesByVolume.values().stream().mapToDouble(Long::doubleValue).sum();
    }

    @Override
    public long getDirectoryUsableBytes(int directoryIndex) throws IOException {
        return directories.get(directoryIndex).getUsableBytes();
    }

    @Override
    public long getVolumeId() {
        return directories.getFirst().getVolumeId();
    }

    @Override
    public long getMachineMemoryBytes() {
        return directories.getFirst().getMachineMemoryBytes();
    }

    /** A search can miss a name that a rename moves to a directory that it has passed, so it confirms an absence under the lock. */
    private <T> T accessReplaceableFile(String name, FileAccess<T> access) throws IOException {
        try {
            return accessFile(name, access);
        } catch (NoSuchFileException _) {
            try (var _ = locks.lockName(name)) {
                return accessFile(name, access);
            }
        }
    }

    /** Applies {@code access} to the directory that has file {@code name}. A failing directory hides no file of another. */
    private <T> T accessFile(String name, FileAccess<T> access) throws IOException {
        Disk known = directoriesByName.get(name);
        int firstIndex = known == null ? 0 : directories.indexOf(known);
        IOException failure = new NoSuchFileException(name);
        for (int offset = 0; offset < directories.size(); offset++) {
            Disk directory = directories.get((firstIndex + offset) % directories.size());
            try {
                T result = access.accessFile(directory);
                directoriesByName.put(name, directory);
                return result;
            } catch (IOException error) {
                failure = error instanceof NoSuchFileException ? failure : error;
            }
        }
        throw failure;
    }

    @FunctionalInterface
    private interface FileAccess<T> {
        T accessFile(Disk directory) throws IOException;
    }
}
