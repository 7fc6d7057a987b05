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

    /**
     * Returns a view for many small reads of cached bytes, which is closed with this source. If the file is truncated or the disk
     * fails, a read may deliver wrong bytes, and an {@link InternalError} soon after, so the caller must verify checksums and catch it.
     */
    default ByteSource mapContents() {
        return this;
    }
}
