package org.gngtree.cluster.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.runtime.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes, fsyncs and reads a small file periodically, to detect a disk that fails or hangs. See journal/disk-failures.md. A read of any
 * other file that exceeds the timeout counts as a hang too, because it cannot be cancelled and each repetition blocks another thread.
 */
public final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final long TIMEOUT_PROBE_COUNT = TIMEOUT.dividedBy(INTERVAL);

    private final Tasks tasks;
    private final BlobStore store;
    private final MonitoredDisk disk;

    /** The next read id at each recent probe. Unlike a clock, a count of probes does not advance while the process is paused. */
    private final Queue<Long> readIdLimits = new ArrayDeque<>();

    private volatile boolean hasHungRead;
    private volatile boolean isWritable = true;
    private volatile boolean isReadable = true;
    private volatile boolean isHung;

    public DiskProbe(Tasks tasks, BlobStore store, MonitoredDisk disk) {
        this.tasks = tasks;
        this.store = store;
        this.disk = disk;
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

    /** Returns whether the running probe or another read has exceeded the timeout. */
    public boolean isHung() {
        return isHung || hasHungRead;
    }

    /** Returns whether the running probe has exceeded the timeout, which indicates that the whole disk hangs. */
    public boolean isProbeHung() {
        return isHung;
    }

    /** Returns whether the write of the last finished probe succeeded. */
    boolean isWritable() {
        return isWritable;
    }

    private void checkRunningReads() {
        readIdLimits.add(disk.getNextReadId());
        if (readIdLimits.size() > TIMEOUT_PROBE_COUNT) {
            Optional<String> fileName = disk.findRunningRead(readIdLimits.remove());
            if (fileName.isPresent() && !hasHungRead) {
                LOG.warn(
                        "A read of {} has not finished in {} s; heartbeats stop until it does",
                        fileName.get(),
                        TIMEOUT.toSeconds());
            }
            hasHungRead = fileName.isPresent();
        }
    }

    private void probeDisk() {
        checkRunningReads();
        CompletableFuture<Boolean> result = tasks.forkTask(this::tryWriteFile);
        if (!tasks.awaitDone(result, TIMEOUT)) {
            isHung = true;
            LOG.warn(
                    "A probe of the disk has not finished in {} s; heartbeats stop until it does", TIMEOUT.toSeconds());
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

    private boolean tryWriteFile() {
        try (TemporaryFile file = store.createProbeFile()) {
            file.appendBytes(ByteBuffer.allocate(1));
            file.syncContents();
            isReadable = tryReadFile(file);
            return true;
        } catch (UncheckedIOException error) {
            if (isWritable) {
                LOG.warn("The disk accepts no writes: {}", String.valueOf(error.getCause()));
            }
            return false;
        }
    }
}
