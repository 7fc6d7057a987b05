package org.gngtree.cluster.label;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;

/**
 * An immutable file with the labels of one chunk. Reading a label verifies one or two 1 KiB blocks of offsets and one or
 * two of text, whatever the size of the file. Not thread-safe.
 */
public final class LabelFile {
    private static final String FORMAT_NAME = "labels";
    private static final int VERSION_INITIAL = 1;
    private static final int TEXT_RECORD_SIZE = 64;

    private final Section offsets;
    private final Section text;

    /** Checks the header and the file size. Labels are verified as they are read. */
    public LabelFile(ByteSource source, String instanceId) throws IOException {
        SectionReader reader = new SectionReader(source, createHeader(instanceId));
        ByteBuffer shape = Buffers.wrap(reader.readFrame());
        offsets = new Section(source, reader.skipRecords(Integer.BYTES, shape.getInt() + 1));
        text = new Section(
                source, reader.skipRecords(TEXT_RECORD_SIZE, Math.ceilDiv(shape.getInt(), TEXT_RECORD_SIZE)));
        reader.checkEndOfFile();
    }

    /**
     * Writes the header, a frame with int32 label count and int32 text size, one int32 offset record per label and one
     * for the end, and the concatenated UTF-8 text in zero-padded records of 64 bytes.
     */
    static void writeLabels(OutputStream output, String instanceId, LabelList labels) throws IOException {
        byte[] text = labels.text();
        SectionWriter writer = new SectionWriter(output, createHeader(instanceId));
        writer.writeFrame(Buffers.encode(
                2 * Integer.BYTES, shape -> shape.putInt(labels.countLabels()).putInt(text.length)));
        writer.writeRecords(
                Integer.BYTES,
                labels.offsets().length,
                (record, bytes, offset) -> Buffers.wrap(bytes).putInt(offset, labels.offsets()[record]));
        writer.writeRecords(TEXT_RECORD_SIZE, Math.ceilDiv(text.length, TEXT_RECORD_SIZE), (record, bytes, offset) -> {
            int size = Math.min(TEXT_RECORD_SIZE, text.length - record * TEXT_RECORD_SIZE);
            System.arraycopy(text, record * TEXT_RECORD_SIZE, bytes, offset, size);
            Arrays.fill(bytes, offset + size, offset + TEXT_RECORD_SIZE, (byte) 0);
        });
    }

    public int countLabels() {
        return offsets.layout.recordCount() - 1;
    }

    /** Returns the label of {@code row}. Ascending rows share their reads. */
    public String readLabel(int row) throws IOException {
        ByteBuffer bounds = Buffers.wrap(offsets.readBytes(row * Integer.BYTES, 2 * Integer.BYTES));
        int start = bounds.getInt();
        return new String(text.readBytes(start, bounds.getInt() - start), StandardCharsets.UTF_8);
    }

    private static FileHeader createHeader(String instanceId) {
        return new FileHeader(FORMAT_NAME, VERSION_INITIAL, instanceId);
    }

    /** Reads a record section as a sequence of bytes, and keeps the last block. */
    private static final class Section {
        private final ByteSource source;
        private final BlockLayout layout;
        private final RecordReader reader = new RecordReader();
        private int loadedBlock = -1;

        Section(ByteSource source, BlockLayout layout) {
            this.source = source;
            this.layout = layout;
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
                System.arraycopy(
                        reader.getBytes(), reader.locateRecord(record) + recordOffset, bytes, copiedSize, length);
                copiedSize += length;
            }
            return bytes;
        }
    }
}
