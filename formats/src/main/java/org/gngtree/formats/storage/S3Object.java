package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;

/** One revision of an object. Every read is conditional on the entity tag. */
record S3Object(S3Client client, String location, long size, String entityTag) implements InputFile {
    private static final int MIN_REQUEST_BYTES = 64 << 10;
    private static final int MAX_REQUEST_BYTES = 8 << 20;

    @Override
    public String getLocation() {
        return location;
    }

    @Override
    public String getAbsoluteLocation() {
        return location;
    }

    @Override
    public String getRevision() {
        return size + " bytes, entity tag " + entityTag.replace("\"", "");
    }

    @Override
    public boolean isUnchanged() {
        return true;
    }

    @Override
    public SeekableByteChannel openChannel() {
        return new RangeChannel();
    }

    /** Reads through range requests, whose size doubles while the reads are sequential. */
    private final class RangeChannel implements SeekableByteChannel {
        private byte[] range = new byte[0];
        private long rangePosition;
        private long position;
        private boolean open = true;

        @Override
        public int read(ByteBuffer destination) throws IOException {
            if (position >= size) {
                return -1;
            }
            long rangeEnd = rangePosition + range.length;
            if (position < rangePosition || position >= rangeEnd) {
                long byteCount = Math.max(destination.remaining(), position == rangeEnd ? 2L * range.length : 0);
                byteCount = Math.min(Math.clamp(byteCount, MIN_REQUEST_BYTES, MAX_REQUEST_BYTES), size - position);
                range = client.readRange(S3Object.this, position, (int) byteCount);
                rangePosition = position;
            }
            int offset = (int) (position - rangePosition);
            int byteCount = Math.min(destination.remaining(), range.length - offset);
            destination.put(range, offset, byteCount);
            position += byteCount;
            return byteCount;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public SeekableByteChannel position(long newPosition) {
            position = newPosition;
            return this;
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public int write(ByteBuffer source) {
            throw new NonWritableChannelException();
        }

        @Override
        public SeekableByteChannel truncate(long newSize) {
            throw new NonWritableChannelException();
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() {
            open = false;
        }
    }
}
