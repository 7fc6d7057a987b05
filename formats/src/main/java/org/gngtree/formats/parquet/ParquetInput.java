package org.gngtree.formats.parquet;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SeekableByteChannel;
import org.apache.commons.io.IOUtils;
import org.gngtree.formats.matrix.BinaryFile;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.storage.InputFile;

/** Serves Hardwood's reads of the footer, and a stream for each column. Not thread-safe. */
final class ParquetInput implements dev.hardwood.InputFile {
    /** The parsed footer takes up to this multiple of its stored size. */
    private static final int FOOTER_EXPANSION = 8;

    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private final DecoderLimit limit;
    private final String location;
    private final SeekableByteChannel channel;
    private long footerBytes;

    ParquetInput(InputFile input, DecoderLimit limit) throws IOException {
        this.limit = limit;
        location = input.getLocation();
        channel = input.openChannel();
    }

    /** Returns the memory that the parsed footer takes. */
    long getFooterBytes() {
        return footerBytes;
    }

    /** Returns the memory that parsing the footer would take. The parser reports a file without a valid trailer. */
    long estimateFooterBytes() throws IOException {
        long size = channel.size();
        if (size < TRAILER_BYTES) {
            return 0;
        }
        int footerLength = ByteBuffer.wrap(IOUtils.readFully(openStream(size - TRAILER_BYTES), Integer.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
        return FOOTER_EXPANSION * Math.min(size, Integer.toUnsignedLong(footerLength));
    }

    /** Returns the bytes from {@code start} to the end of the file. Several streams can be read in turn. */
    InputStream openStream(long start) {
        return new InputStream() {
            private long position = start;

            @Override
            public int read() throws IOException {
                byte[] bytes = readNBytes(1);
                return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                int byteCount = channel.position(position)
                        .read(ByteBuffer.wrap(bytes, offset, Math.min(length, BinaryFile.MAX_READ_BYTES)));
                position += Math.max(0, byteCount);
                return byteCount;
            }

            @Override
            public long skip(long byteCount) {
                position += byteCount;
                return byteCount;
            }
        };
    }

    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long position, int byteCount) throws IOException {
        if (position < 0 || byteCount < 0 || position + byteCount > channel.size()) {
            throw new EOFException("the range of " + byteCount + " bytes at " + position + " is outside the file");
        }
        footerBytes += (long) FOOTER_EXPANSION * byteCount;
        limit.checkBytes(location, footerBytes);
        return ByteBuffer.wrap(IOUtils.readFully(openStream(position), byteCount));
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
