package org.gngtree.core.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;

/**
 * Reads the records of {@link BlockLayout} sections through a reusable buffer. {@link #loadRecords} issues one read, and
 * {@link #locateRecord} verifies a block when a record in it is used. Not thread-safe.
 */
public final class RecordReader {
    /** A read of this size stays in the L2 cache while it is verified and decoded. */
    private static final int MAX_READ_SIZE = 256 * 1024;

    /** Copying a gap of one page costs about as much as another system call. */
    private static final int MAX_GAP_SIZE = 4096;

    private byte[] bytes = {};
    private ByteBuffer buffer = Buffers.wrap(bytes);
    private long salt;
    private int recordSize;
    private int blockRecordCount;
    private int blockSize;
    private long loadedPosition;
    private int firstLoadedRecord;
    private int verifiedBlock;

    /** Returns the largest number of records that one call of {@link #loadRecords} should request. */
    public static int getMaxLoadCount(BlockLayout layout) {
        return Math.max(1, MAX_READ_SIZE / layout.getBlockSize()) * layout.getBlockRecordCount();
    }

    /** Reads the blocks that hold the records from {@code firstRecord} to {@code endRecord}, exclusive. */
    public void loadRecords(ByteSource source, BlockLayout layout, int firstRecord, int endRecord) throws IOException {
        Objects.checkFromToIndex(firstRecord, endRecord, layout.recordCount());
        salt = layout.salt();
        recordSize = layout.recordSize();
        blockRecordCount = layout.getBlockRecordCount();
        blockSize = layout.getBlockSize();
        int firstBlock = firstRecord / blockRecordCount;
        firstLoadedRecord = firstBlock * blockRecordCount;
        loadedPosition = layout.position() + (long) firstBlock * blockSize;
        verifiedBlock = -1;
        long endPosition = layout.position() + (long) Math.ceilDiv(endRecord, blockRecordCount) * blockSize;
        int size = Math.toIntExact(Math.min(endPosition, layout.getEndPosition()) - loadedPosition);
        if (size + Long.BYTES > bytes.length) {
            bytes = new byte[Math.max(size, Math.min(2 * bytes.length, MAX_READ_SIZE)) + Long.BYTES];
            buffer = Buffers.wrap(bytes);
        }
        source.readFully(loadedPosition, buffer.clear().limit(size));
    }

    /** Verifies the block of a loaded record and returns the record's offset in {@link #getBytes}. */
    public int locateRecord(int record) throws CorruptDataException {
        int block = (record - firstLoadedRecord) / blockRecordCount;
        int blockOffset = block * blockSize;
        if (block != verifiedBlock) {
            int dataSize = Math.min(blockSize, buffer.limit() - blockOffset) - Integer.BYTES;
            long position = loadedPosition + blockOffset;
            if (buffer.getInt(blockOffset + dataSize)
                    != Checksums.computeSaltedCrc(bytes, blockOffset, dataSize, salt, position)) {
                throw new CorruptDataException("block at position " + position + " fails its checksum");
            }
            verifiedBlock = block;
        }
        return blockOffset + (record - firstLoadedRecord - block * blockRecordCount) * recordSize;
    }

    /** Returns the bytes of the last load and at least eight more. Only located records are verified. */
    public byte[] getBytes() {
        return bytes;
    }

    /**
     * Passes the float32 values of each of the ascending {@code records}, which may repeat, and its index in that array to
     * {@code visitor}. The next record overwrites the values. Records that are close to each other share one read.
     */
    public void visitRows(ByteSource source, BlockLayout layout, int[] records, ObjIntConsumer<float[]> visitor)
            throws IOException {
        float[] values = new float[layout.recordSize() / Float.BYTES];
        int maxDistance = 1 + MAX_GAP_SIZE / layout.recordSize();
        int maxLoadCount = getMaxLoadCount(layout);
        for (int index = 0; index < records.length; ) {
            int end = index + 1;
            while (end < records.length
                    && Integer.compareUnsigned(records[end] - records[end - 1], maxDistance) <= 0
                    && records[end] - records[index] < maxLoadCount) {
                end++;
            }
            loadRecords(source, layout, records[index], records[end - 1] + 1);
            for (; index < end; index++) {
                FloatCodec.decodeFloats(bytes, locateRecord(records[index]), values, 0, values.length);
                visitor.accept(values, index);
            }
        }
    }
}
