package org.gngtree.formats.hdf5;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import org.apache.commons.io.IOUtils;
import org.gngtree.formats.storage.SourceException;
import org.jspecify.annotations.Nullable;

/**
 * The channel that jHDF reads. A read fills its buffer or fails, because jHDF continues a short read at the position of
 * its first byte. A failure of the storage is recorded, because jHDF replaces some exceptions without keeping the cause.
 */
final class MonitoredChannel implements SeekableByteChannel {
    private final SeekableByteChannel channel;
    private @Nullable SourceException sourceFailure;

    MonitoredChannel(SeekableByteChannel channel) {
        this.channel = channel;
    }

    void rethrowSourceFailure() throws SourceException {
        if (sourceFailure != null) {
            throw sourceFailure;
        }
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        try {
            int byteCount = destination.remaining();
            IOUtils.readFully(channel, destination);
            return byteCount;
        } catch (SourceException exception) {
            sourceFailure = exception;
            throw exception;
        }
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return channel.write(source);
    }

    @Override
    public long position() throws IOException {
        return channel.position();
    }

    @Override
    public SeekableByteChannel position(long newPosition) throws IOException {
        channel.position(newPosition);
        return this;
    }

    @Override
    public long size() throws IOException {
        return channel.size();
    }

    @Override
    public SeekableByteChannel truncate(long newSize) throws IOException {
        channel.truncate(newSize);
        return this;
    }

    @Override
    public boolean isOpen() {
        return channel.isOpen();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
