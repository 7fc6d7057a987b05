package org.gngtree.cluster.rows;

import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the recently read files of one format open, so that a random read costs one system call. All methods do I/O and
 * must run in a unit of work. Thread-safe.
 *
 * @param <F> the parsed header of a file, which reads from the open source
 */
final class OpenFiles<F> {
    private static final int MAX_OPEN_FILE_COUNT = 1024;

    private final Disk disk;
    private final BlobStore store;

    /** In the order of their last use. */
    private final SequencedMap<String, Entry> entries = new LinkedHashMap<>();

    OpenFiles(Disk disk, BlobStore store) {
        this.disk = disk;
        this.store = store;
    }

    /** Applies {@code reader} to file {@code name}, which {@code parser} opens if necessary. An error that {@link BlobStore#indicatesDamage} marks the file. */
    <T> T readFile(String name, BlobStore.FileReader<F> parser, Reader<F, T> reader) throws IOException {
        long generation = store.getGeneration(name);
        try (Entry entry = acquireEntry(name, generation, parser)) {
            return reader.readFile(entry.file);
        } catch (IOException error) {
            if (BlobStore.indicatesDamage(error) && store.getGeneration(name) == generation) {
                store.markDamaged(name, error.toString());
            }
            throw error;
        }
    }

    /** Returns whether {@link #closeStaleFiles} has work. Does no I/O. */
    boolean hasStaleFiles() {
        return !listStaleEntries().isEmpty();
    }

    /** Closes the files that are deleted, replaced or damaged, which releases their disk space. */
    void closeStaleFiles() throws IOException {
        for (Entry entry : listStaleEntries()) {
            if (removeEntry(entry)) {
                entry.close();
            }
        }
    }

    private synchronized List<Entry> listStaleEntries() {
        return entries.values().stream()
                .filter(entry -> !store.isIntact(entry.name) || entry.generation != store.getGeneration(entry.name))
                .toList();
    }

    private synchronized boolean removeEntry(Entry entry) {
        return entries.remove(entry.name, entry);
    }

    private Entry acquireEntry(String name, long generation, BlobStore.FileReader<F> parser) throws IOException {
        synchronized (this) {
            Entry entry = entries.get(name);
            if (entry != null && entry.generation == generation) {
                entries.putLast(name, entry);
                entry.referenceCount.incrementAndGet();
                return entry;
            }
        }
        Entry opened = openEntry(name, generation, parser);
        Entry displaced = insertEntry(opened);
        if (displaced != null) {
            displaced.close();
        }
        return opened;
    }

    private Entry openEntry(String name, long generation, BlobStore.FileReader<F> parser) throws IOException {
        ByteSource source = disk.openFile(name);
        try {
            return new Entry(name, generation, source, parser.readFile(source));
        } catch (IOException | RuntimeException error) {
            source.close();
            throw error;
        }
    }

    /** Returns the entry that {@code entry} displaces. */
    private synchronized @Nullable Entry insertEntry(Entry entry) {
        Entry replaced = entries.putLast(entry.name, entry);
        return entries.size() > MAX_OPEN_FILE_COUNT ? entries.sequencedValues().removeFirst() : replaced;
    }

    /** Reads an open file. */
    @FunctionalInterface
    interface Reader<F, T> {
        T readFile(F file) throws IOException;
    }

    private final class Entry implements Closeable {
        private final String name;
        private final long generation;
        private final ByteSource source;
        private final F file;

        /** Counts the map's reference and the running reads, of which there is one at first. */
        private final AtomicInteger referenceCount = new AtomicInteger(2);

        Entry(String name, long generation, ByteSource source, F file) {
            this.name = name;
            this.generation = generation;
            this.source = source;
            this.file = file;
        }

        /** Releases one reference. */
        @Override
        public void close() throws IOException {
            if (referenceCount.decrementAndGet() == 0) {
                source.close();
            }
        }
    }
}
