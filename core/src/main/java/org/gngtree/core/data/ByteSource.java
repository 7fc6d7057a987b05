package org.gngtree.core.data;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open immutable file with thread-safe positional reads. */
public interface ByteSource extends Closeable {
    long getSize() throws IOException;

    /**
     * Fills the remainder of {@code destination} with the bytes at {@code position}.
     *
     * @throws CorruptDataException if the file ends before the buffer is full
     */
    void readFully(long position, ByteBuffer destination) throws IOException;
}
