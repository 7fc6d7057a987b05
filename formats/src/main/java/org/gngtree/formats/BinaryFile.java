package org.gngtree.formats;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open input file with positional reads that report a premature end as a truncated file. */
final class BinaryFile implements Closeable {
    private final Path path;
    private final FileChannel channel;

    BinaryFile(Path path) throws IOException {
        this.path = path;
        channel = FileChannel.open(path);
    }

    Path getPath() {
        return path;
    }

    long getSize() throws IOException {
        return channel.size();
    }

    /** Returns {@code byteCount} bytes of the header as a little-endian buffer. */
    ByteBuffer readHeader(long position, int byteCount) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
        readBytes(position, buffer, byteCount, 0);
        return buffer;
    }

    /** Makes {@code buffer} hold {@code byteCount} bytes of the file, which are needed to read row {@code rowNumber}. */
    void readBytes(long position, ByteBuffer buffer, int byteCount, long rowNumber) throws IOException {
        buffer.clear().limit(byteCount);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new InvalidVectorFileException(
                        path, rowNumber, "cannot be read: the file is truncated at " + getSize() + " bytes");
            }
        }
        buffer.flip();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
