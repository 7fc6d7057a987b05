package org.gngtree.core.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
    private static final int MAX_READ_SIZE = ByteSource.CACHED_PIECE_SIZE;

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

    /** Verifies the float32 records from {@code firstRecord} to {@code endRecord}, and copies them to the start of {@code destination}. */
    public static void readRows(
            ByteSource source, BlockLayout layout, int firstRecord, int endRecord, float[] destination)
            throws IOException {
        Objects.checkFromIndexSize(
                0, (endRecord - firstRecord) * (layout.recordSize() / Float.BYTES), destination.length);
        streamRows(source, layout, firstRecord, endRecord, destination, (_, _) -> {});
    }

    /**
     * Like {@link #readRows}, in batches that each overwrite {@code buffer} and fill it, except the last. The size of the reads does not
     * depend on the buffer, so they can suit the device while the batches suit the processor's cache.
     */
    public static void streamRows(
            ByteSource source, BlockLayout layout, int firstRecord, int endRecord, float[] buffer, BatchVisitor visitor)
            throws IOException {
        Objects.checkFromToIndex(firstRecord, endRecord, layout.recordCount());
        int capacity = buffer.length / (layout.recordSize() / Float.BYTES);
        source.visitPieces(
                layout.getBlockPosition(firstRecord),
                layout.getBlockEndPosition(endRecord),
                layout.getBlockSize(),
                (position, piece) -> {
                    int pieceEnd = Math.min(endRecord, layout.countRecordsBefore(position + piece.limit()));
                    for (int start = Math.max(firstRecord, layout.countRecordsBefore(position)); start < pieceEnd; ) {
                        int batchStart = start - (start - firstRecord) % capacity;
                        int batchEnd = batchStart + Math.min(capacity, endRecord - batchStart);
                        int end = Math.min(batchEnd, pieceEnd);
                        long startPosition = layout.getBlockPosition(start);
                        ByteBuffer blocks = piece.slice((int) (startPosition - position), (int)
                                (layout.getBlockEndPosition(end) - startPosition));
                        decodeBlocks(layout, startPosition, blocks, batchStart, batchEnd, buffer);
                        if (end == batchEnd) {
                            visitor.visitBatch(batchStart, batchEnd - batchStart);
                        }
                        start = end;
                    }
                });
    }

    private static void decodeBlocks(
            BlockLayout layout, long position, ByteBuffer blocks, int firstRecord, int endRecord, float[] destination)
            throws CorruptDataException {
        int blockSize = layout.getBlockSize();
        int blockRecordCount = layout.getBlockRecordCount();
        int dimension = layout.recordSize() / Float.BYTES;
        int record = layout.countRecordsBefore(position);
        MemorySegment segment = MemorySegment.ofBuffer(blocks.order(ByteOrder.LITTLE_ENDIAN));
        ByteBuffer data = blocks.duplicate();
        for (int offset = 0; offset < blocks.limit(); offset += blockSize, record += blockRecordCount) {
            int start = Math.max(record, firstRecord);
            int count = Math.min(blockRecordCount, endRecord - record) - (start - record);
            // The copy comes first, because it loads the block into the cache faster than the checksum does.
            FloatCodec.decodeFloats(
                    segment,
                    offset + (start - record) * layout.recordSize(),
                    destination,
                    (start - firstRecord) * dimension,
                    count * dimension);
            int dataEnd = Math.min(offset + blockSize, blocks.limit()) - Integer.BYTES;
            if (blocks.getInt(dataEnd)
                    != Checksums.computeSaltedCrc(
                            data.limit(dataEnd).position(offset), layout.salt(), position + offset)) {
                throw createChecksumError(position + offset);
            }
        }
    }

    private static CorruptDataException createChecksumError(long position) {
        return new CorruptDataException("block at position " + position + " fails its checksum");
    }

    /** Reads the blocks that hold the records from {@code firstRecord} to {@code endRecord}, exclusive. */
    public void loadRecords(ByteSource source, BlockLayout layout, int firstRecord, int endRecord) throws IOException {
        Objects.checkFromToIndex(firstRecord, endRecord, layout.recordCount());
        salt = layout.salt();
        recordSize = layout.recordSize();
        blockRecordCount = layout.getBlockRecordCount();
        blockSize = layout.getBlockSize();
        firstLoadedRecord = firstRecord - firstRecord % blockRecordCount;
        loadedPosition = layout.getBlockPosition(firstRecord);
        verifiedBlock = -1;
        int size = Math.toIntExact(layout.getBlockEndPosition(endRecord) - loadedPosition);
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
                throw createChecksumError(position);
            }
            verifiedBlock = block;
        }
        return blockOffset + (record - firstLoadedRecord - block * blockRecordCount) * recordSize;
    }

    /** Reads all blocks of a section, and throws {@link CorruptDataException} if one fails its checksum. */
    public void checkRecords(ByteSource source, BlockLayout layout) throws IOException {
        for (int record = 0; record < layout.recordCount(); ) {
            int endRecord = record + Math.min(getMaxLoadCount(layout), layout.recordCount() - record);
            loadRecords(source, layout, record, endRecord);
            for (; record < endRecord; record += blockRecordCount) {
                locateRecord(record);
            }
        }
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
        for (int index = 0; index < records.length; ) {
            int end = findReadEnd(layout, records, index);
            loadRecords(source, layout, records[index], records[end - 1] + 1);
            for (; index < end; index++) {
                FloatCodec.decodeFloats(bytes, locateRecord(records[index]), values, 0, values.length);
                visitor.accept(values, index);
            }
        }
    }

    /** Receives the batches of {@link #streamRows}. */
    @FunctionalInterface
    public interface BatchVisitor {
        /** The buffer starts with {@code recordCount} verified records from {@code firstRecord} on. */
        void visitBatch(int firstRecord, int recordCount);
    }

    /**
     * Announces the reads of {@link #visitRows}, so that the disk serves them concurrently. That takes a fifth of the time for
     * uncached records; see journal/row-prefetch.md.
     */
    public static void prefetchRows(ByteSource source, BlockLayout layout, int[] records) {
        for (int index = 0; index < records.length; ) {
            long position = layout.getBlockPosition(records[index]);
            index = findReadEnd(layout, records, index);
            source.prefetchRange(position, layout.getBlockEndPosition(records[index - 1] + 1) - position);
        }
    }

    /** Returns the index after the last of the {@code records} that share a read with the one at {@code index}. */
    private static int findReadEnd(BlockLayout layout, int[] records, int index) {
        int maxDistance = 1 + MAX_GAP_SIZE / layout.recordSize();
        int maxLoadCount = getMaxLoadCount(layout);
        int end = index + 1;
        while (end < records.length
                && Integer.compareUnsigned(records[end] - records[end - 1], maxDistance) <= 0
                && records[end] - records[index] < maxLoadCount) {
            end++;
        }
        return end;
    }
}
