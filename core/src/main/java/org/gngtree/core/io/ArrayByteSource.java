package org.gngtree.core.io;

import java.nio.ByteBuffer;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;

/** A {@link ByteSource} over a byte array, which is not copied. */
public final class ArrayByteSource implements ByteSource {
    private final byte[] bytes;

    public ArrayByteSource(byte[] bytes) {
        this.bytes = bytes;
    }

    @Override
    public long getSize() {
        return bytes.length;
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws CorruptDataException {
        int length = destination.remaining();
        if (position + length > bytes.length) {
            throw new CorruptDataException("file is truncated: cannot read %d bytes at position %d of %d"
                    .formatted(length, position, bytes.length));
        }
        destination.put(bytes, (int) position, length);
    }

    @Override
    public void close() {}
}
