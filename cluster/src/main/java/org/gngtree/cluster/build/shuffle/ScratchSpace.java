package org.gngtree.cluster.build.shuffle;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.ByteSource;

/** Append-only bytes that need no durability. One thread appends, while others may read the earlier appends. */
sealed interface ScratchSpace extends AutoCloseable {
    /** Appends what {@code writer} writes, and returns its result. */
    <T> T appendContents(Scheduler.WorkClass workClass, TemporaryFile.FileWriter<T> writer);

    /** Fills the remainder of {@code destination} with the bytes at {@code position}. Call it from a unit of work. */
    void readFully(long position, ByteBuffer destination) throws IOException;

    @Override
    void close();

    /** A temporary file. */
    final class OnDisk implements ScratchSpace {
        private final Scheduler scheduler;
        private final TemporaryFile file;
        private final ByteSource source;

        OnDisk(Scheduler scheduler, BlobStore store, long expectedBytes) {
            this.scheduler = scheduler;
            this.file = store.createTemporaryFile(expectedBytes);
            try {
                this.source = scheduler.runWork(Scheduler.WorkClass.DISK, file::openSource);
            } catch (RuntimeException error) {
                file.close();
                throw error;
            }
        }

        @Override
        public <T> T appendContents(Scheduler.WorkClass workClass, TemporaryFile.FileWriter<T> writer) {
            return file.writeContents(workClass, writer);
        }

        @Override
        public void readFully(long position, ByteBuffer destination) throws IOException {
            source.readFully(position, destination);
        }

        @Override
        public void close() {
            try (file) {
                scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
                    source.close();
                    return true;
                });
            }
        }
    }

    /** One array, which the collector does not copy if it is large. */
    final class OnHeap extends ByteArrayOutputStream implements ScratchSpace {
        private final Scheduler scheduler;

        OnHeap(Scheduler scheduler, long expectedBytes) {
            super(Math.toIntExact(expectedBytes));
            this.scheduler = scheduler;
        }

        @Override
        public <T> T appendContents(Scheduler.WorkClass workClass, TemporaryFile.FileWriter<T> writer) {
            return scheduler.runWork(workClass, () -> writer.writeFile(this));
        }

        @Override
        public synchronized void readFully(long position, ByteBuffer destination) throws IOException {
            if (position + destination.remaining() > count) {
                throw new EOFException("the sorted rows have been discarded");
            }
            destination.put(buf, Math.toIntExact(position), destination.remaining());
        }

        /** A late request can keep the run reachable after its reservation has ended. */
        @Override
        public synchronized void close() {
            buf = new byte[0];
            count = 0;
        }
    }
}
