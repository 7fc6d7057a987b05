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
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.api.ApiJson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log of one node, in JSON Lines. Each category has its own files, so that many queries or refusals cannot
 * rotate the changes away. A request only enqueues its entry, and so never waits for a busy disk unless it flushes. A
 * log that cannot be written fails no request; its entries are counted as dropped.
 */
public final class AuditLog implements AutoCloseable {
    /** The size from which a file is rotated. */
    public static final long DEFAULT_MAX_FILE_BYTES = 32 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
    private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);

    /** Parameters are limited to 8 KiB per request, so a full queue holds about 80 MB in the worst case and usually 4. */
    private static final int MAX_QUEUED_ENTRY_COUNT = 10_000;

    private final Map<Category, Channel> channels = new EnumMap<>(Category.class);
    private final AtomicLong droppedEntryCount = new AtomicLong();
    private final Semaphore flushRequests = new Semaphore(0);
    private volatile boolean closed;

    private AuditLog(Path directory, long maxFileBytes) {
        for (Category category : Category.values()) {
            var file = new RotatingFile(directory, category.name().toLowerCase(Locale.ROOT), maxFileBytes);
            channels.put(category, new Channel(new LinkedBlockingQueue<>(MAX_QUEUED_ENTRY_COUNT), file));
        }
    }

    /** Starts the thread that writes to the existing {@code directory}. */
    public static AuditLog start(Path directory, long maxFileBytes) {
        var log = new AuditLog(directory, maxFileBytes);
        Thread.ofPlatform().name("audit-log").daemon().start(log::runWriter);
        return log;
    }

    /** Enqueues {@code entry}, which is written within about a second. */
    public void addEntry(Category category, AuditEntry entry) {
        BlockingQueue<AuditEntry> queue = getChannel(category).queue;
        if (!queue.offer(entry)) {
            droppedEntryCount.incrementAndGet();
        } else if (queue.size() == MAX_QUEUED_ENTRY_COUNT / 8) {
            flushRequests.release();
        }
    }

    /** Writes the enqueued entries of {@code category}. Changes are also fsynced. */
    public void flushEntries(Category category) {
        Channel channel = getChannel(category);
        synchronized (channel.file) {
            List<AuditEntry> entries = new ArrayList<>();
            if (channel.queue.drainTo(entries) == 0) {
                return;
            }
            var lines = new ByteArrayOutputStream();
            for (AuditEntry entry : entries) {
                lines.writeBytes(ApiJson.MAPPER.writeValueAsBytes(entry));
                lines.write('\n');
            }
            try {
                channel.file.appendLines(lines.toByteArray(), category == Category.CHANGES);
            } catch (IOException exception) {
                droppedEntryCount.addAndGet(entries.size());
                LOGGER.warn("cannot write {} entries to the audit log: {}", entries.size(), exception.toString());
            }
        }
    }

    /** Writes the enqueued entries, and ends the writing thread. */
    @Override
    public void close() {
        closed = true;
        flushRequests.release();
        channels.keySet().forEach(this::flushEntries);
    }

    long getDroppedEntryCount() {
        return droppedEntryCount.get();
    }

    private void runWriter() {
        try {
            while (!closed) {
                var _ = flushRequests.tryAcquire(FLUSH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                channels.keySet().forEach(this::flushEntries);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private Channel getChannel(Category category) {
        return Objects.requireNonNull(channels.get(category));
    }

    /** The kinds of entry. */
    public enum Category {
        CHANGES,
        QUERIES,
        /** Requests that access control refused. */
        REFUSALS
    }

    private record Channel(BlockingQueue<AuditEntry> queue, RotatingFile file) {}
}
