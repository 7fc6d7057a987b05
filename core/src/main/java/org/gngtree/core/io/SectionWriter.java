package org.gngtree.core.io;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.kernel.Hashes;

/**
 * Writes a file as a {@link FileHeader} followed by checksummed sections, each a frame or the records of a {@link BlockLayout}.
 * Numbers are little-endian, without alignment. {@link SectionReader} reads the file. Not thread-safe.
 *
 * <p>A salted checksum is the CRC32C, exclusive-or the low 32 bits of {@code combine(salt, position)}, where the position is the
 * offset of the frame or block. {@code combine(key, n)} is output n, counted from 0, of SplitMix64 seeded with the key. The salt
 * starts at 0, and becomes {@code combine(salt, b)} for each signed byte b of the header.
 */
public final class SectionWriter {
    static final int FRAME_PREFIX_SIZE = 2 * Integer.BYTES;
    private static final int WRITE_SIZE = 128 * 1024;

    private final OutputStream output;
    private final long headerSalt;
    private byte[] recordBytes = {};
    private long salt;
    private long position;

    /** The position from which the checksums of frames count. */
    private long origin;

    /** Writes the header. The caller flushes and closes {@code output}. */
    public SectionWriter(OutputStream output, FileHeader header) throws IOException {
        this.output = output;
        this.headerSalt = header.computeSalt();
        this.salt = headerSalt;
        writeBytes(header.toBytes());
    }

    public long getPosition() {
        return position;
    }

    /** Binds all later checksums to {@code key}, for files whose instance id does not determine their content. */
    public void extendSalt(long key) {
        salt = Hashes.combine(salt, key);
    }

    /** Writes a section that is read as a whole: int32 size, its complement, the payload and its salted CRC32C. */
    public void writeFrame(byte[] payload) throws IOException {
        int checksum = Checksums.computeSaltedCrc(payload, 0, payload.length, salt, position - origin);
        writeBytes(Buffers.allocate(FRAME_PREFIX_SIZE)
                .putInt(payload.length)
                .putInt(~payload.length)
                .array());
        writeBytes(payload);
        writeBytes(Buffers.allocate(Integer.BYTES).putInt(checksum).array());
    }

    /** Ends the file with a frame that {@link SectionReader#readFooter} reads first, so it has the header's salt. */
    public void writeFooter(byte[] payload) throws IOException {
        endPart();
        writeFrame(payload);
    }

    /** Starts frames whose checksums depend on {@code key}, but not on the file or on their position in it. See {@link SectionReader#openPart}. */
    public void startPart(long key) {
        salt = key;
        origin = position;
    }

    /** Returns to the header's salt. */
    public void endPart() {
        salt = headerSalt;
        origin = 0;
    }

    /** Like {@link #writeBlocks}, with one call of {@code encoder} per record. */
    public void writeRecords(int recordSize, int recordCount, RecordEncoder encoder) throws IOException {
        writeBlocks(recordSize, recordCount, (firstRecord, count, bytes, offset) -> {
            for (int index = 0; index < count; index++) {
                encoder.encodeRecord(firstRecord + index, bytes, offset + index * recordSize);
            }
        });
    }

    /** Writes a {@link BlockLayout} section, calling {@code encoder} for each block in ascending order. */
    public void writeBlocks(int recordSize, int recordCount, BlockEncoder encoder) throws IOException {
        BlockLayout layout = new BlockLayout(position, recordSize, recordCount, salt);
        int blockRecordCount = layout.getBlockRecordCount();
        int blockSize = layout.getBlockSize();
        long sectionSize = layout.getEndPosition() - position;
        int capacity = (int) Math.min(sectionSize, WRITE_SIZE + blockSize) + Long.BYTES;
        if (recordBytes.length < capacity) {
            recordBytes = new byte[capacity];
        }
        byte[] bytes = recordBytes;
        ByteBuffer buffer = Buffers.wrap(bytes);
        int offset = 0;
        for (int record = 0; record < recordCount; ) {
            int blockOffset = offset;
            int count = Math.min(blockRecordCount, recordCount - record);
            encoder.encodeRecords(record, count, bytes, offset);
            record += count;
            offset += count * recordSize;
            buffer.putInt(
                    offset,
                    Checksums.computeSaltedCrc(bytes, blockOffset, offset - blockOffset, salt, position + blockOffset));
            offset += Integer.BYTES;
            if (offset >= WRITE_SIZE || record == recordCount) {
                output.write(bytes, 0, offset);
                position += offset;
                offset = 0;
            }
        }
    }

    /** Writes a section without framing. The caller stores its size and its checksums in a frame. */
    public void writeBytes(byte[] bytes) throws IOException {
        for (int offset = 0; offset < bytes.length; offset += WRITE_SIZE) {
            output.write(bytes, offset, Math.min(WRITE_SIZE, bytes.length - offset));
        }
        position += bytes.length;
    }

    /** Serializes records. */
    @FunctionalInterface
    public interface RecordEncoder {
        /** Stores one record at {@code offset} of {@code destination}. It may overwrite the next eight bytes too. */
        void encodeRecord(int record, byte[] destination, int offset);
    }

    /** Serializes the records of a block. */
    @FunctionalInterface
    public interface BlockEncoder {
        /** Stores {@code count} records, from {@code firstRecord} on, at {@code offset} of {@code destination}. */
        void encodeRecords(int firstRecord, int count, byte[] destination, int offset);
    }
}
