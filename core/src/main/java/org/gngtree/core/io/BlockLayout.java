package org.gngtree.core.io;

/**
 * The geometry of a section of fixed-size records. Records are grouped into blocks of at most 1 KiB (or one record),
 * each followed by its salted CRC32C, so that one record can be read and verified without reading much else.
 *
 * @param position the section's offset in the file
 * @param salt the file's checksum salt
 */
public record BlockLayout(long position, int recordSize, int recordCount, long salt) {
    private static final int TARGET_BLOCK_SIZE = 1024;

    /** Returns the size of {@code recordCount} records with the checksums of their blocks. */
    public static long computeSectionSize(int recordSize, long recordCount) {
        return recordCount * recordSize + Math.ceilDiv(recordCount, countBlockRecords(recordSize)) * Integer.BYTES;
    }

    private static int countBlockRecords(int recordSize) {
        return Math.max(1, TARGET_BLOCK_SIZE / recordSize);
    }

    /** Returns the number of records in every block but the last. */
    public int getBlockRecordCount() {
        return countBlockRecords(recordSize);
    }

    /** Returns the size of a full block, including its checksum. */
    int getBlockSize() {
        return getBlockRecordCount() * recordSize + Integer.BYTES;
    }

    /** Returns the position of the block that holds {@code record}. */
    long getBlockPosition(int record) {
        return position + (long) (record / getBlockRecordCount()) * getBlockSize();
    }

    /** Returns the end of the block that holds the record before {@code endRecord}. */
    long getBlockEndPosition(int endRecord) {
        return Math.min(
                getEndPosition(), position + (long) Math.ceilDiv(endRecord, getBlockRecordCount()) * getBlockSize());
    }

    /** Returns the number of records before {@code blockPosition}, which is the start or the end of a block. */
    int countRecordsBefore(long blockPosition) {
        return (int)
                Math.min(recordCount, Math.ceilDiv(blockPosition - position, getBlockSize()) * getBlockRecordCount());
    }

    public long getEndPosition() {
        return position + computeSectionSize(recordSize, recordCount);
    }
}
