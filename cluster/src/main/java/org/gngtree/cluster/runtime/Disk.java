package org.gngtree.cluster.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.util.List;
import org.gngtree.core.data.ByteSource;

/**
 * One flat directory. File contents survive a power loss only after {@link WritableFile#syncContents}; creations,
 * renames and deletions only after {@link #syncDirectory}. An open file stays readable after its deletion.
 */
public interface Disk {
    /** Creates a file that does not exist yet. */
    WritableFile createFile(String name) throws IOException;

    /** Like {@link #createFile}, for bytes that should stay in the page cache. */
    default WritableFile createCachedFile(String name) throws IOException {
        return createFile(name);
    }

    /** Creates an empty file unless it exists. Each real directory gets one, so that it survives the loss of any other. */
    default void createMarker(String name) throws IOException {
        try {
            createFile(name).close();
        } catch (FileAlreadyExistsException _) {
            // Only the name of a marker matters.
        }
    }

    /** Returns the number of real directories behind this one, each of which can fail by itself. */
    default int getDirectoryCount() {
        return 1;
    }

    /** Returns a variant of {@code name} that {@link #createFile} puts into one of the {@link #getDirectoryCount} directories. */
    default String pinName(String name, int directoryIndex) {
        return name;
    }

    /** Opens a file, or throws {@link NoSuchFileException}. */
    ByteSource openFile(String name) throws IOException;

    /** Like {@link #openFile}, for bytes that are read once and should not displace others from the page cache. */
    default ByteSource openUncached(String name) throws IOException {
        return openFile(name);
    }

    /** Renames atomically, replacing an existing target. */
    void renameFile(String source, String target) throws IOException;

    /** Deletes a file if it exists. */
    void deleteFile(String name) throws IOException;

    /** Returns the names of all files in ascending order. */
    List<String> listFiles() throws IOException;

    void syncDirectory() throws IOException;

    long getUsableBytes() throws IOException;

    /** Returns the free space of one of the {@link #getDirectoryCount} directories. */
    default long getDirectoryUsableBytes(int directoryIndex) throws IOException {
        return getUsableBytes();
    }

    /** Returns a number that is equal for the disks of one machine that share their free space. */
    long getVolumeId();

    /** Returns the memory of the machine or container, which bounds the page cache, or 0 if it is unknown. */
    default long getMachineMemoryBytes() {
        return 0;
    }

    /** An unbuffered, append-only file. */
    interface WritableFile extends Closeable {
        /** Appends all remaining bytes of {@code source}. */
        void appendBytes(ByteBuffer source) throws IOException;

        void syncContents() throws IOException;
    }
}
