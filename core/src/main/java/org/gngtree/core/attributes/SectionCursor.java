package org.gngtree.core.attributes;

import java.io.IOException;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.RecordReader;

/** Reads a record section as a sequence of bytes, and keeps the last blocks. Not thread-safe. */
final class SectionCursor {
    private static final int MAX_BLOCK_COUNT = 64;

    private final ByteSource source;
    private final BlockLayout layout;
    private final RecordReader reader = new RecordReader();
    private int loadedStart;
    private int loadedEnd;

    SectionCursor(ByteSource source, BlockLayout layout) {
        this.source = source;
        this.layout = layout;
    }

    int getRecordCount() {
        return layout.recordCount();
    }

    long readLong(int index) throws IOException {
        return Buffers.wrap(readBytes(index * Long.BYTES, Long.BYTES)).getLong();
    }

    byte[] readBytes(int start, int size) throws IOException {
        byte[] bytes = new byte[size];
        for (int copiedSize = 0; copiedSize < size; ) {
            int record = (start + copiedSize) / layout.recordSize();
            int recordOffset = (start + copiedSize) % layout.recordSize();
            if (record < loadedStart || record >= loadedEnd) {
                int blockRecordCount = layout.getBlockRecordCount();
                int endRecord = Math.min(
                        Math.ceilDiv(start + size, layout.recordSize()), record + MAX_BLOCK_COUNT * blockRecordCount);
                loadedEnd = 0;
                reader.loadRecords(source, layout, record, endRecord);
                loadedStart = record - record % blockRecordCount;
                loadedEnd = Math.ceilDiv(endRecord, blockRecordCount) * blockRecordCount;
            }
            int length = Math.min(
                    size - copiedSize,
                    (layout.getBlockRecordCount() - record % layout.getBlockRecordCount()) * layout.recordSize()
                            - recordOffset);
            System.arraycopy(reader.getBytes(), reader.locateRecord(record) + recordOffset, bytes, copiedSize, length);
            copiedSize += length;
        }
        return bytes;
    }
}
