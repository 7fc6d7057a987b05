package org.gngtree.server.monitor;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.api.ApiJson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The audit log of one node, in JSON Lines. Each category has its own files, so that many queries or refusals cannot
 * rotate the changes away. Only the log's own threads write, so a request waits for a hung disk for a limited time at
 * most. A log that cannot be written fails no request; its entries are counted as dropped.
 */
public final class AuditLog implements AutoCloseable {
    /** The size from which a file is rotated. */
    public static final long DEFAULT_MAX_FILE_BYTES = 32 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
    private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

    /** Parameters are limited to 8 KiB per request, so a full queue holds about 80 MB in the worst case and usually 4. */
    private static final int MAX_QUEUED_ENTRY_COUNT = 10_000;

    private final Map<Category, Channel> channels = new EnumMap<>(Category.class);
    private final AtomicLong droppedEntryCount = new AtomicLong();
    private volatile boolean closed;

    private AuditLog(Path directory, long maxFileBytes) {
        for (Category category : Category.values()) {
            var file = new RotatingFile(directory, category.name().toLowerCase(Locale.ROOT), maxFileBytes);
            channels.put(category, new Channel(file, category == Category.ATTEMPTS || category == Category.CHANGES));
        }
    }

    /** Starts the threads that write to the existing {@code directory}. */
    public static AuditLog start(Path directory, long maxFileBytes) {
        var log = new AuditLog(directory, maxFileBytes);
        log.channels
                .values()
                .forEach(channel ->
                        Thread.ofPlatform().name("audit-log").daemon().start(channel::runWriter));
        return log;
    }

    /** Enqueues {@code entry}, which is written within about a second. */
    public void addEntry(Category category, AuditEntry entry) {
        Channel channel = getChannel(category);
        if (!channel.queue.offer(entry)) {
            droppedEntryCount.incrementAndGet();
        } else if (channel.queue.size() == MAX_QUEUED_ENTRY_COUNT / 8) {
            channel.writeRequests.release();
        }
    }

    /**
     * Waits until the enqueued entries of {@code category} are written, and fsynced for attempts and changes. Gives up
     * after {@link #WRITE_TIMEOUT}, and then does not wait until the stalled write has ended. The entries stay enqueued.
     */
    public void flushEntries(Category category) {
        Channel channel = getChannel(category);
        CompletableFuture<Void> nextWrite = Objects.requireNonNull(channel.nextWrite.get());
        channel.writeRequests.release();
        if (!channel.isStalled && !closed) {
            try {
                nextWrite.get(WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException | ExecutionException exception) {
                channel.isStalled = !nextWrite.isDone();
                LOGGER.warn("the audit log was not written within {} s", WRITE_TIMEOUT.toSeconds());
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Writes the enqueued entries, and ends the writing threads. */
    @Override
    public void close() {
        channels.keySet().forEach(this::flushEntries);
        closed = true;
    }

    long getDroppedEntryCount() {
        return droppedEntryCount.get();
    }

    private Channel getChannel(Category category) {
        return Objects.requireNonNull(channels.get(category));
    }

    /** The kinds of entry. */
    public enum Category {
        /** Changes that are about to run. */
        ATTEMPTS,
        CHANGES,
        QUERIES,
        /** Requests that access control refused. */
        REFUSALS
    }

    private final class Channel {
        private final RotatingFile file;
        private final boolean isDurable;
        private final BlockingQueue<AuditEntry> queue = new LinkedBlockingQueue<>(MAX_QUEUED_ENTRY_COUNT);
        private final Semaphore writeRequests = new Semaphore(0);

        /** Completes after a write that starts later. */
        private final AtomicReference<CompletableFuture<Void>> nextWrite =
                new AtomicReference<>(new CompletableFuture<>());

        private volatile boolean isStalled;

        Channel(RotatingFile file, boolean isDurable) {
            this.file = file;
            this.isDurable = isDurable;
        }

        void runWriter() {
            try {
                while (!closed) {
                    var _ = writeRequests.tryAcquire(FLUSH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                    writeRequests.drainPermits();
                    CompletableFuture<Void> write = nextWrite.getAndSet(new CompletableFuture<>());
                    writeEntries();
                    isStalled = false;
                    write.complete(null);
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
            }
        }

        private void writeEntries() {
            List<AuditEntry> entries = new ArrayList<>();
            if (queue.drainTo(entries) == 0) {
                return;
            }
            try {
                var lines = new ByteArrayOutputStream();
                for (AuditEntry entry : entries) {
                    lines.writeBytes(ApiJson.MAPPER.writeValueAsBytes(entry));
                    lines.write('\n');
                }
                file.appendLines(lines.toByteArray(), isDurable);
            } catch (IOException | JacksonException exception) {
                droppedEntryCount.addAndGet(entries.size());
                LOGGER.warn("cannot write {} entries to the audit log: {}", entries.size(), exception.toString());
            }
        }
    }
}
