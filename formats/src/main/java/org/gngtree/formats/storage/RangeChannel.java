package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads through range requests, whose size doubles while the reads are sequential. */
final class RangeChannel extends ReadOnlyChannel {
    private static final int MIN_RANGE_BYTES = 64 << 10;

    private final long size;
    private final int maxRangeBytes;
    private final RangeReader reader;

    private byte[] range = new byte[0];
    private long rangePosition;

    RangeChannel(long size, int maxRangeBytes, RangeReader reader) {
        this.size = size;
        this.maxRangeBytes = maxRangeBytes;
        this.reader = reader;
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        long position = position();
        if (position >= size) {
            return -1;
        }
        long rangeEnd = rangePosition + range.length;
        if (position < rangePosition || position >= rangeEnd) {
            long byteCount = Math.max(destination.remaining(), position == rangeEnd ? 2L * range.length : 0);
            byteCount = Math.min(Math.clamp(byteCount, MIN_RANGE_BYTES, maxRangeBytes), size - position);
            range = reader.readRange(position, (int) byteCount);
            rangePosition = position;
        }
        int offset = (int) (position - rangePosition);
        int byteCount = Math.min(destination.remaining(), range.length - offset);
        destination.put(range, offset, byteCount);
        position(position + byteCount);
        return byteCount;
    }

    @Override
    public long size() {
        return size;
    }

    /** Returns exactly {@code byteCount} bytes. */
    @FunctionalInterface
    interface RangeReader {
        byte[] readRange(long position, int byteCount) throws IOException;
    }
}
