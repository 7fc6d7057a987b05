package org.gngtree.formats.matrix;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SeekableByteChannel;
import org.gngtree.formats.reader.InvalidVectorFileException;

/** An open input file with positional reads that report a premature end as a truncated file. */
public final class BinaryFile implements Closeable {
    /** A file channel reads through a direct buffer of the requested size, which its thread then keeps. */
    public static final int MAX_READ_BYTES = 8 << 20;

    private final String location;
    private final SeekableByteChannel channel;

    public BinaryFile(String location, SeekableByteChannel channel) {
        this.location = location;
        this.channel = channel;
    }

    public String getLocation() {
        return location;
    }

    public long getSize() throws IOException {
        return channel.size();
    }

    /** Returns {@code byteCount} bytes of the header as a little-endian buffer. */
    public ByteBuffer readHeader(long position, int byteCount) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
        readBytes(position, buffer, byteCount, 0);
        return buffer;
    }

    /** Makes {@code buffer} hold {@code byteCount} bytes of the file, which are needed to read row {@code rowNumber}. */
    public void readBytes(long position, ByteBuffer buffer, int byteCount, long rowNumber) throws IOException {
        buffer.clear().limit(byteCount);
        channel.position(position);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer) < 0) {
                throw new InvalidVectorFileException(
                        location, rowNumber, "cannot be read: the file is truncated at " + getSize() + " bytes");
            }
        }
        buffer.flip();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
