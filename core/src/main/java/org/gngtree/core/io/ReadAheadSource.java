package org.gngtree.core.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;

/**
 * Serves small sequential reads from large ones, which the operating system does not do for direct I/O. Unlike other sources it is
 * not thread-safe, and closing it leaves the underlying source open.
 */
public final class ReadAheadSource implements ByteSource {
    private final ByteSource source;
    private final long size;
    private final AlignedBuffer aligned;
    private final ByteBuffer window;
    private long windowPosition;

    public ReadAheadSource(ByteSource source) throws IOException {
        this(source, AlignedBuffer.CAPACITY_BYTES);
    }

    /** Reads at most {@code maxWindowBytes} at once, which suits a caller that skips most of the file. */
    public ReadAheadSource(ByteSource source, int maxWindowBytes) throws IOException {
        this.source = source;
        size = source.getSize();
        aligned = AlignedBuffer.acquire();
        ByteBuffer view = aligned.createView();
        window = view.slice(0, Math.min(maxWindowBytes, view.capacity())).limit(0);
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        if (destination.remaining() > size - position) {
            throw new CorruptDataException("file is truncated: cannot read %d bytes at position %d"
                    .formatted(destination.remaining(), position));
        }
        if (destination.remaining() >= window.capacity()) {
            source.readFully(position, destination);
        }
        for (long next = position; destination.hasRemaining(); ) {
            if (next < windowPosition || next >= windowPosition + window.limit()) {
                loadWindow(next - next % window.capacity());
            }
            int offset = (int) (next - windowPosition);
            int count = Math.min(destination.remaining(), window.limit() - offset);
            destination.put(window.slice(offset, count));
            next += count;
        }
    }

    @Override
    public void close() {
        aligned.close();
    }

    /** Leaves the window empty if the read fails. */
    private void loadWindow(long position) throws IOException {
        int length = (int) Math.min(window.capacity(), size - position);
        windowPosition = position;
        source.readFully(position, window.limit(0).duplicate().limit(length));
        window.limit(length);
    }
}
