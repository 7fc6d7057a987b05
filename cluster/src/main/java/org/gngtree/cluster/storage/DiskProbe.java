package org.gngtree.cluster.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes, fsyncs and reads a small file in each directory periodically, to detect a disk that fails or hangs. See journal/disk-failures.md. An operation on any
 * other file that exceeds its timeout counts as a hang too, because it cannot be cancelled and each repetition blocks another thread.
 * The exception is a read of the scrubber; see {@link MonitoredDisk#listIsolatedFiles}.
 */
public final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Bounds what a file system allocates for a file of one byte and its directory entry. */
    private static final long MAX_PROBE_BYTES = 1 << 20;

    private final Tasks tasks;
    private final BlobStore store;
    private final MonitoredDisk disk;

    private Set<String> loggedNames = Set.of();
    private volatile boolean hasHungOperation;
    private volatile boolean isWritable = true;
    private volatile boolean isReadable = true;
    private volatile boolean isHung;

    public DiskProbe(Tasks tasks, BlobStore store, MonitoredDisk disk) {
        this.tasks = tasks;
        this.store = store;
        this.disk = disk;
    }

    /** Writes {@code bytes} to a temporary file, and reads them from the device. */
    public void writeAndRead(ByteBuffer bytes) {
        try (TemporaryFile file = store.createProbeFile(0)) {
            file.appendBytes(bytes);
            file.readContents();
        }
    }

    public void start() {
        tasks.repeatWhile("Probing the disk", () -> true, INTERVAL, this::probeDisk);
    }

    /**
     * Returns whether the disk hangs, or the last probe could not read what it had written. Such a
     * disk would accept every repaired file, so its worker must count as down.
     */
    public boolean isUnusable() {
        return isHung() || !isReadable;
    }

    /** Returns whether the running probe or another operation has exceeded its timeout. */
    public boolean isHung() {
        return isHung || hasHungOperation;
    }

    /** Returns whether the running probe has exceeded the timeout, which indicates that the whole disk hangs. */
    public boolean isProbeHung() {
        return isHung;
    }

    /** Returns whether the write of the last finished probe succeeded. */
    boolean isWritable() {
        return isWritable;
    }

    private void checkRunningOperations() {
        Optional<MonitoredDisk.Operation> operation = disk.findOverdueOperation(disk.advanceClock(INTERVAL));
        if (operation.isPresent() && !hasHungOperation) {
            LOG.warn(
                    "A {} of {} has not finished in {} s; heartbeats stop until it does",
                    operation.get().type(),
                    operation.get().fileName(),
                    operation.get().timeoutSeconds());
        }
        hasHungOperation = operation.isPresent();
        Set<String> isolatedNames = disk.listIsolatedFiles();
        if (!loggedNames.containsAll(isolatedNames)) {
            LOG.warn(
                    "A read of {} has not finished in {} s; the replica counts as missing until it does",
                    String.join(", ", new TreeSet<>(isolatedNames)),
                    TIMEOUT.toSeconds());
        }
        loggedNames = isolatedNames;
    }

    void probeDisk() {
        checkRunningOperations();
        CompletableFuture<Boolean> result = tasks.forkTask(this::tryWriteFiles);
        if (!tasks.awaitDone(result, TIMEOUT)) {
            isHung = true;
            LOG.warn(
                    "A probe of the disk has not finished in {} s; heartbeats stop until it does", TIMEOUT.toSeconds());
            // The probe may wait for a thread that a hung read holds.
            while (!tasks.awaitDone(result, INTERVAL)) {
                checkRunningOperations();
            }
            checkRunningOperations();
        }
        try {
            isWritable = Tasks.joinUnwrapped(result);
        } finally {
            isHung = false;
        }
    }

    private boolean tryReadFile(TemporaryFile file) {
        try {
            file.readContents();
            return true;
        } catch (UncheckedIOException error) {
            if (isReadable) {
                LOG.warn(
                        "The disk fails reads; heartbeats stop until one succeeds: {}",
                        String.valueOf(error.getCause()));
            }
            return false;
        }
    }

    /** Returns whether every directory accepts a write, except full ones beside one that does. Those get no new files. */
    private boolean tryWriteFiles() {
        int directoryCount = disk.getDirectoryCount();
        int fullCount = 0;
        for (int index = 0; index < directoryCount; index++) {
            try (TemporaryFile file = store.createProbeFile(index)) {
                file.appendBytes(ByteBuffer.allocate(1));
                file.syncContents();
                if (!tryReadFile(file)) {
                    isReadable = false;
                    return true;
                }
            } catch (UncheckedIOException error) {
                if (++fullCount == directoryCount || !isDirectoryFull(index)) {
                    if (isWritable) {
                        LOG.warn(
                                "The disk accepts no writes in data directory {} of {}: {}",
                                index + 1,
                                directoryCount,
                                String.valueOf(error.getCause()));
                    }
                    return false;
                }
            }
        }
        isReadable = true;
        return true;
    }

    private boolean isDirectoryFull(int directoryIndex) {
        try {
            return store.getDirectoryUsableBytes(directoryIndex) < MAX_PROBE_BYTES;
        } catch (UncheckedIOException error) {
            return false;
        }
    }
}
