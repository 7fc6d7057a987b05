package org.gngtree.formats;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.concurrent.locks.ReentrantLock;
import org.gngtree.formats.storage.InputFile;

/** Serves Hardwood's range reads. */
final class ParquetInput implements dev.hardwood.InputFile {
    private static final int PAGE_HEADER_RANGE_BYTES = 1024;

    private final String location;
    private final SeekableByteChannel channel;
    private final ReentrantLock lock = new ReentrantLock();

    ParquetInput(InputFile input) throws IOException {
        location = input.getLocation();
        channel = input.openChannel();
    }

    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long position, int byteCount) throws IOException {
        // Hardwood 1.0.1 reads a page header with a range that can pass the end of a file with a short footer.
        long requiredBytes = byteCount <= PAGE_HEADER_RANGE_BYTES ? 0 : byteCount;
        if (position < 0 || byteCount < 0 || position + requiredBytes > channel.size()) {
            throw new EOFException("the range of " + byteCount + " bytes at " + position + " is outside the file");
        }

        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(byteCount, channel.size() - position));
        lock.lock();
        try {
            channel.position(position);
            while (buffer.hasRemaining()) {
                if (channel.read(buffer) < 0) {
                    throw new EOFException("the file is truncated at " + channel.size() + " bytes");
                }
            }
        } finally {
            lock.unlock();
        }
        return buffer.flip();
    }

    @Override
    public long length() throws IOException {
        return channel.size();
    }

    @Override
    public String name() {
        return location;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
