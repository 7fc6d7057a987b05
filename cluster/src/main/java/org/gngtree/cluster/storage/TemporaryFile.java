package org.gngtree.cluster.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ByteSource;

/** A file of a {@link BlobStore} that is being written, or scratch data that needs no durability. One thread writes it. */
public final class TemporaryFile implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    private final Disk disk;
    private final Scheduler scheduler;
    private final String temporaryName;
    private final IntactFiles intactFiles;
    private final Disk.WritableFile file;
    private final CRC32C checksum = new CRC32C();
    private long size;

    TemporaryFile(Disk disk, Scheduler scheduler, String temporaryName, IntactFiles intactFiles) {
        this.disk = disk;
        this.scheduler = scheduler;
        this.temporaryName = temporaryName;
        this.intactFiles = intactFiles;
        this.file = scheduler.runWork(Scheduler.WorkClass.DISK, () -> disk.createFile(temporaryName));
    }

    /** Appends the remaining bytes of {@code source}. */
    public void appendBytes(ByteBuffer source) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            writeBytes(source);
            return true;
        });
    }

    /** Appends what {@code writer} writes. */
    public <T> T writeContents(Scheduler.WorkClass workClass, FileWriter<T> writer) {
        return scheduler.runWork(workClass, () -> {
            BlockStream output = new BlockStream();
            T result = writer.writeFile(output);
            output.drainBuffer();
            return result;
        });
    }

    /** Opens the bytes written so far for reads that bypass the page cache. Call it from a unit of work. */
    public ByteSource openSource() throws IOException {
        return disk.openUncached(temporaryName);
    }

    /** Returns whether the bytes written so far are those of {@code blob}. */
    public boolean matchesBlob(Blob blob) {
        return size == blob.size() && (int) checksum.getValue() == blob.checksum();
    }

    /** Makes the file durable under {@code name} and returns it with no replicas. */
    public Blob commitAs(String name) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            file.syncContents();
            disk.renameFile(temporaryName, name);
            disk.syncDirectory();
            intactFiles.addFile(name);
            return true;
        });
        return new Blob(name, size, (int) checksum.getValue(), List.of(), 0);
    }

    void syncContents() {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            file.syncContents();
            return true;
        });
    }

    @Override
    public void close() {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            file.close();
            disk.deleteFile(temporaryName);
            return true;
        });
    }

    private void writeBytes(ByteBuffer source) throws IOException {
        ByteBuffer written = source.duplicate();
        file.appendBytes(source);
        size += written.remaining();
        checksum.update(written);
    }

    /** Writes to a stream that it does not close. */
    @FunctionalInterface
    public interface FileWriter<T> {
        T writeFile(OutputStream output) throws IOException;
    }

    /** Unlike a BufferedOutputStream, it writes only full buffers, so that all appends but the last are whole blocks. */
    private final class BlockStream extends OutputStream {
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int copiedCount = 0; copiedCount < length; ) {
                int count = Math.min(length - copiedCount, buffer.remaining());
                buffer.put(bytes, offset + copiedCount, count);
                copiedCount += count;
                if (!buffer.hasRemaining()) {
                    drainBuffer();
                }
            }
        }

        void drainBuffer() throws IOException {
            writeBytes(buffer.flip());
            buffer.clear();
        }
    }
}
