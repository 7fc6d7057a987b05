package org.gngtree.core.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.kernel.Hashes;

/** Reads the sections of a file in the order in which {@link SectionWriter} wrote them. Not thread-safe. */
public final class SectionReader {
    /** The JDK copies a heap read through a cached direct buffer of the same size, so reads are bounded. */
    private static final int MAX_READ_SIZE = 256 * 1024;

    private final ByteSource source;
    /** The size of the file, without a footer that has been read. */
    private long fileSize;

    private long salt;
    private long position;

    /** The position from which the checksums of frames count. */
    private long origin;

    /** Checks that the file starts with {@code expectedHeader}. */
    public SectionReader(ByteSource source, FileHeader expectedHeader) throws IOException {
        this(source, expectedHeader, source.getSize());
        expectedHeader.checkFile(source);
    }

    private SectionReader(ByteSource source, FileHeader header, long fileSize) {
        this.source = source;
        this.fileSize = fileSize;
        this.salt = header.computeSalt();
        this.position = header.toBytes().length;
    }

    private SectionReader(ByteSource source, long key, long position, long size) {
        this.source = source;
        this.fileSize = position + size;
        this.salt = key;
        this.position = position;
        this.origin = position;
    }

    /** Reads the {@code size} bytes of frames that followed {@link SectionWriter#startPart}. */
    public static SectionReader openPart(ByteSource source, long key, long position, long size) {
        return new SectionReader(source, key, position, size);
    }

    /** Reads the frames from {@code position} on that have the salt of {@code header}, which it does not check. */
    public static SectionReader openAtPosition(ByteSource source, FileHeader header, long position) throws IOException {
        SectionReader reader = new SectionReader(source, header, source.getSize());
        reader.position = Math.max(reader.position, position);
        return reader;
    }

    /** Checks neither the header nor the size of the file. The salt still rejects the sections of another file. */
    public static SectionReader openDamaged(ByteSource source, FileHeader header) {
        return new SectionReader(source, header, Long.MAX_VALUE);
    }

    /** Reads {@code length} bytes at {@code position} to the start of {@code destination}, without verification. */
    public static void readBytes(ByteSource source, long position, byte[] destination, int length) throws IOException {
        for (int offset = 0; offset < length; offset += MAX_READ_SIZE) {
            source.readFully(
                    position + offset, ByteBuffer.wrap(destination, offset, Math.min(MAX_READ_SIZE, length - offset)));
        }
    }

    /** See {@link SectionWriter#extendSalt}. */
    public void extendSalt(long key) {
        salt = Hashes.combine(salt, key);
    }

    /** Returns the verified payload of the next frame. */
    public byte[] readFrame() throws IOException {
        long framePosition = position;
        int size = skipFrame();
        byte[] payload = new byte[size];
        readBytes(source, framePosition + SectionWriter.FRAME_PREFIX_SIZE, payload, size);
        ByteBuffer checksum = Buffers.allocate(Integer.BYTES);
        source.readFully(position - Integer.BYTES, checksum);
        if (checksum.getInt(0) != Checksums.computeSaltedCrc(payload, 0, size, salt, framePosition - origin)) {
            throw new CorruptDataException("frame at position " + framePosition + " fails its checksum");
        }
        return payload;
    }

    /** Returns the verified payload of the file's last frame. Call this before {@link #extendSalt}. */
    public byte[] readFooter(int payloadSize) throws IOException {
        long resumePosition = position;
        skipFrame(payloadSize);
        long footerPosition = fileSize - (position - resumePosition);
        position = footerPosition;
        byte[] payload = readFrame();
        checkEndOfFile();
        fileSize = footerPosition;
        position = resumePosition;
        return payload;
    }

    /** Returns the position of the next frame's payload. */
    public long getPayloadPosition() {
        return position + SectionWriter.FRAME_PREFIX_SIZE;
    }

    public long getSalt() {
        return salt;
    }

    /** Skips the next frame and returns the size of its payload. */
    public int skipFrame() throws IOException {
        ByteBuffer prefix = Buffers.allocate(SectionWriter.FRAME_PREFIX_SIZE);
        source.readFully(position, prefix);
        int size = prefix.getInt(0);
        if (size < 0 || size != ~prefix.getInt(Integer.BYTES)) {
            throw new CorruptDataException("frame at position " + position + " has a damaged size field");
        }
        skipFrame(size);
        return size;
    }

    /** Skips a frame of a known size without reading it. */
    public void skipFrame(int payloadSize) throws CorruptDataException {
        skipBytes((long) SectionWriter.FRAME_PREFIX_SIZE + payloadSize + Integer.BYTES);
    }

    /** Skips a record section and returns its layout, for use with a {@link RecordReader}. */
    public BlockLayout skipRecords(int recordSize, int recordCount) throws CorruptDataException {
        BlockLayout layout = new BlockLayout(position, recordSize, recordCount, salt);
        skipBytes(layout.getEndPosition() - position);
        return layout;
    }

    /** Skips an unframed section and returns its position. */
    public long skipBytes(long size) throws CorruptDataException {
        if (size > fileSize - position) {
            throw new CorruptDataException(
                    "file is truncated: it has %d bytes, expected at least %d".formatted(fileSize, position + size));
        }
        position += size;
        return position - size;
    }

    /** Checks that no bytes follow the last section. */
    public void checkEndOfFile() throws CorruptDataException {
        if (position != fileSize) {
            throw new CorruptDataException("file has %d bytes, expected %d".formatted(fileSize, position));
        }
    }
}
