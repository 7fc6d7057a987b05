package org.gngtree.core.attributes;

import java.io.IOException;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.RecordReader;

/** Reads a record section as a sequence of bytes, and keeps the last block. Not thread-safe. */
final class SectionCursor {
    private final ByteSource source;
    private final BlockLayout layout;
    private final RecordReader reader = new RecordReader();
    private int loadedBlock = -1;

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
            int block = record / layout.getBlockRecordCount();
            if (block != loadedBlock) {
                reader.loadRecords(source, layout, record, record + 1);
                loadedBlock = block;
            }
            int length = Math.min(size - copiedSize, layout.recordSize() - recordOffset);
            System.arraycopy(reader.getBytes(), reader.locateRecord(record) + recordOffset, bytes, copiedSize, length);
            copiedSize += length;
        }
        return bytes;
    }
}
