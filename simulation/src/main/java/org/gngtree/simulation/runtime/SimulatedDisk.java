package org.gngtree.simulation.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * A directory in memory that outlives the processes of its machine. Directory changes are durable only after a
 * directory sync; a power loss keeps a random subset of the others, and an atomic rename is one change.
 */
public final class SimulatedDisk {
    private static final long CAPACITY_BYTES = 100L << 30;

    private final SimulationRandom random;
    private final Observer observer;
    private final SortedMap<String, SimulatedFile> files = new TreeMap<>();
    private final SortedMap<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private long usableBytes = CAPACITY_BYTES;
    private long maxFileBytes = Long.MAX_VALUE;

    SimulatedDisk(SimulationRandom random, Observer observer) {
        this.random = random;
        this.observer = observer;
    }

    /** Returns the interface through which {@code process} uses this disk. */
    public Disk openFor(SimulatedProcess process) {
        return new DiskHandle(this, process, observer);
    }

    public SortedMap<String, SimulatedFile> getFiles() {
        return Collections.unmodifiableSortedMap(files);
    }

    /** Returns whether {@code name} is undamaged and its directory entry survives a power loss. */
    public boolean hasIntactFile(String name) {
        SimulatedFile file = files.get(name);
        return file != null && !file.isDamaged() && file.equals(durableFiles.get(name));
    }

    /** Returns a backup of all files. */
    public SortedMap<String, SimulatedFile> copyFiles() {
        SortedMap<String, SimulatedFile> copy = new TreeMap<>();
        files.forEach((name, file) -> copy.put(name, file.createDurableCopy()));
        return copy;
    }

    /** Replaces all files, as when the disk is swapped or restored from a backup. */
    public void replaceFiles(SortedMap<String, SimulatedFile> newFiles) {
        unsyncedChanges.clear();
        files.clear();
        newFiles.forEach((name, file) -> files.put(name, file.createDurableCopy()));
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    /** Deletes a file durably, without the knowledge of the process. */
    public void destroyFile(String name) {
        files.remove(name);
        durableFiles.remove(name);
        unsyncedChanges.removeIf(change -> name.equals(change.addedName));
    }

    /** Lets another program take all free space except {@code remainingBytes}. */
    public void fillSpace(long remainingBytes) {
        usableBytes = remainingBytes;
    }

    public void freeSpace() {
        usableBytes = CAPACITY_BYTES;
    }

    /** Sets a file size limit, which does not show in the free space. */
    public void setMaxFileBytes(long byteCount) {
        maxFileBytes = byteCount;
    }

    long getMaxFileBytes() {
        return maxFileBytes;
    }

    long getUsableBytes() {
        return usableBytes;
    }

    /** Reserves up to {@code requestedBytes} and returns the reserved amount. */
    int allocateSpace(int requestedBytes) {
        int allocatedBytes = (int) Math.min(requestedBytes, usableBytes);
        usableBytes -= allocatedBytes;
        return allocatedBytes;
    }

    /** Atomically removes the entry {@code removedName} and links {@code file} as {@code addedName}. */
    void changeDirectory(@Nullable String removedName, @Nullable String addedName, SimulatedFile file) {
        DirectoryChange change = new DirectoryChange(removedName, addedName, file);
        SimulatedFile unlinkedFile = addedName == null ? file : files.get(addedName);
        change.applyTo(files);
        unsyncedChanges.add(change);
        if (unlinkedFile != null) {
            usableBytes += unlinkedFile.getSize();
        }
    }

    void syncDirectory() {
        unsyncedChanges.forEach(change -> change.applyTo(durableFiles));
        unsyncedChanges.clear();
    }

    void discardUnsyncedChanges() {
        double survivalProbability = random.drawElement(List.of(0.0, 0.5, 1.0));
        unsyncedChanges.removeIf(_ -> !random.drawChance(survivalProbability));
        syncDirectory();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(file -> file.discardUnsyncedContents(random));
    }

    private record DirectoryChange(
            @Nullable String removedName, @Nullable String addedName, SimulatedFile file) {
        void applyTo(Map<String, SimulatedFile> directory) {
            if (removedName != null) {
                directory.remove(removedName);
            }
            if (addedName != null) {
                directory.put(addedName, file);
            }
        }
    }

    /** The modifying operations of {@link Disk}. */
    public enum Operation {
        CREATE,
        SYNC_CONTENTS,
        RENAME,
        DELETE,
        SYNC_DIRECTORY
    }

    /** Is told of each modification by a process, and may inject a fault at that point. */
    @FunctionalInterface
    public interface Observer {
        /** Called after the operation. {@code fileName} is the target of a rename, and empty for a directory sync. */
        void observeOperation(Machine machine, Operation operation, String fileName, @Nullable SimulatedFile file);
    }
}
