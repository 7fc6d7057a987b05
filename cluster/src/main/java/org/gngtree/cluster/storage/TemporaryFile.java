package org.gngtree.cluster.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.BlockOutputStream;
import org.jspecify.annotations.Nullable;

/** A file of a {@link BlobStore} that is being written, or scratch data that needs no durability. One thread writes it. */
public final class TemporaryFile implements AutoCloseable {

    private final Disk disk;
    private final Scheduler scheduler;
    private final String temporaryName;
    private final IntactFiles intactFiles;
    private final Consumer<String> onFailedDeletion;
    private final WriteListener listener;
    private final Disk.WritableFile file;
    private final CRC32C checksum = new CRC32C();
    private @Nullable BlockOutputStream output;
    private @Nullable FileImage image;
    private long size;

    TemporaryFile(
            Disk disk,
            Scheduler scheduler,
            String temporaryName,
            IntactFiles intactFiles,
            Consumer<String> onFailedDeletion,
            WriteListener listener,
            boolean isCached) {
        this.listener = listener;
        this.onFailedDeletion = onFailedDeletion;
        this.disk = disk;
        this.scheduler = scheduler;
        this.temporaryName = temporaryName;
        this.intactFiles = intactFiles;
        this.file = scheduler.runWork(
                Scheduler.WorkClass.DISK,
                () -> isCached ? disk.createCachedFile(temporaryName) : disk.createFile(temporaryName));
    }

    /** Appends all later writes to {@code target} too. */
    public void copyWritesTo(FileImage target) {
        image = target;
    }

    /** Appends the remaining bytes of {@code source}. */
    public void appendBytes(ByteBuffer source) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            checksum.update(source.duplicate());
            writeBytes(source);
            return true;
        });
    }

    /** Appends what {@code writer} writes. */
    public <T> T writeContents(Scheduler.WorkClass workClass, FileWriter<T> writer) {
        return scheduler.runWork(workClass, () -> {
            try {
                T result = writer.writeFile(getOutput());
                finishOutput();
                return result;
            } finally {
                discardOutput();
            }
        });
    }

    /** Returns a stream that appends until {@link #finishOutput} is called. Use both within one unit of work. */
    public OutputStream getOutput() {
        if (output == null) {
            output = new BlockOutputStream(this::writeBytes);
        }
        return new CheckedOutputStream(output, checksum);
    }

    /** Appends the bytes that the stream has buffered, and releases its buffer. */
    public void finishOutput() throws IOException {
        getOutput().flush();
        discardOutput();
    }

    private void discardOutput() {
        if (output != null) {
            output.close();
            output = null;
        }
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
        commitFile(name, true);
        return describeAs(name);
    }

    /** Makes the file durable under {@code name}, and counts it among the intact files if {@code isBlob}. */
    void commitFile(String name, boolean isBlob) {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            try {
                file.syncContents();
                disk.renameFile(temporaryName, name);
                disk.syncDirectory();
            } catch (IOException error) {
                listener.recordFailure(0, error);
                throw error;
            }
            listener.recordCommit(size);
            if (isBlob) {
                intactFiles.addFile(name);
            }
            return true;
        });
    }

    /** Returns the result of {@link #commitAs} without committing. */
    public Blob describeAs(String name) {
        return new Blob(name, size, (int) checksum.getValue(), List.of());
    }

    /** Reads the bytes written so far from the device, and discards them. */
    void readContents() {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            try (ByteSource source = openSource()) {
                source.readFully(0, ByteBuffer.allocate(Math.toIntExact(size)));
                return true;
            }
        });
    }

    void syncContents() {
        scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
            file.syncContents();
            return true;
        });
    }

    @Override
    public void close() {
        discardOutput();
        try {
            scheduler.runWork(Scheduler.WorkClass.DISK, () -> {
                file.close();
                disk.deleteFile(temporaryName);
                return true;
            });
        } catch (UncheckedIOException error) {
            onFailedDeletion.accept(temporaryName);
            throw error;
        }
    }

    private void writeBytes(ByteBuffer source) throws IOException {
        if (image != null) {
            image.appendBytes(source.duplicate());
        }
        long previousSize = size;
        size += source.remaining();
        try {
            file.appendBytes(source);
        } catch (IOException error) {
            listener.recordFailure(previousSize, error);
            throw error;
        }
    }

    /** Receives the outcome of the writes of one file. */
    interface WriteListener {
        /** {@code acceptedBytes} is the size before a failed append, and 0 after a failed commit. */
        default void recordFailure(long acceptedBytes, IOException error) {}

        default void recordCommit(long size) {}
    }

    /** Writes to a stream that it does not close. */
    @FunctionalInterface
    public interface FileWriter<T> {
        T writeFile(OutputStream output) throws IOException;
    }
}
