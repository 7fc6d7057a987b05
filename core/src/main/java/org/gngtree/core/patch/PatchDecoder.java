package org.gngtree.core.patch;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Objects;
import org.gngtree.core.codes.CodeFrame;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.ReadAheadSource;
import org.gngtree.core.shard.IdColumn;
import org.gngtree.core.shard.IndexDirectory;
import org.gngtree.core.shard.IndexLayout;

/**
 * Assembles an index file from a base file and the result of a {@link PatchEncoder}. It verifies neither the codes of the base nor the
 * patch, so the caller must check the result's checksum. Not thread-safe.
 */
public final class PatchDecoder {
    private final int dimension;
    private int baseRowCount;

    /** The rows of the base, followed by the arrivals of one frame. */
    private final CodeTable table;

    private byte[] frameBytes = {};

    /** The ids of the assembled rows since the last {@link PatchEncoder#IDS} operation. */
    private LongBuffer ids = LongBuffer.allocate(0);

    /** Reads the rows of {@code base} in one pass. It is not used afterwards. */
    public PatchDecoder(ByteSource base, String baseInstanceId, TablePool pool) throws IOException {
        IndexDirectory directory = IndexDirectory.readFrom(base, baseInstanceId);
        dimension = IndexLayout.readDimension(directory);
        int maxRowCount = Math.toIntExact(directory.summary().getRowCount());
        table = new CodeTable(
                new CodeFrame(dimension, 0).getColumnCount(),
                maxRowCount + PatchEncoder.countMaxArrivals(maxRowCount),
                pool);
        int firstRow = 0;
        for (IndexLayout.Segment segment : loadCodes(base, directory).listSegments()) {
            table.setIds(firstRow, segment.ids());
            firstRow += segment.ids().length;
        }
    }

    private IndexLayout loadCodes(ByteSource base, IndexDirectory directory) throws IOException {
        try (ByteSource buffered = new ReadAheadSource(base)) {
            return IndexLayout.readFrom(buffered, directory, (frame, position, axisErrors) -> {
                byte[] bytes = allocateFrame(CodeTable.computeBufferBytes(frame));
                buffered.readFully(position, ByteBuffer.wrap(bytes, 0, frame.getSize()));
                axisErrors.get(bytes, frame.getSize(), axisErrors.remaining());
                table.loadFrame(frame, bytes, baseRowCount);
                baseRowCount += frame.getRowCount();
            });
        }
    }

    /** Writes the file. Call it once. If {@code patch} was encoded for another base, it writes wrong bytes or throws an unchecked exception. */
    public void applyPatch(byte[] patch, OutputStream output) throws IOException {
        for (ByteBuffer buffer = Buffers.wrap(patch); buffer.remaining() > Long.BYTES; ) {
            byte type = buffer.get();
            int count = buffer.getInt();
            switch (type) {
                case PatchEncoder.LITERAL -> output.write(patch, skipBytes(buffer, count), count);
                case PatchEncoder.CODES, PatchEncoder.CODES_WITH_AXIS_ERRORS ->
                    writeCodes(patch, buffer, new CodeFrame(dimension, count), type != PatchEncoder.CODES, output);
                case PatchEncoder.IDS -> writeIds(count, buffer.get(), buffer.getLong(), output);
                default -> throw new IllegalArgumentException("patch has the unknown operation type " + type);
            }
        }
        table.releaseMemory();
    }

    private void writeCodes(
            byte[] patchBytes, ByteBuffer patch, CodeFrame frame, boolean hasAxisErrors, OutputStream output)
            throws IOException {
        Objects.checkIndex(frame.getRowCount() - 1, CodeSegment.MAX_ROW_COUNT);
        int gapSize = hasAxisErrors ? IndexLayout.AXIS_ERROR_GAP_BYTES : 0;
        int gapOffset = skipBytes(patch, gapSize);
        byte[] bytes = allocateFrame(CodeTable.computeBufferBytes(frame));
        patch.get(bytes, 0, CodeFrame.ERROR_OFFSET).get(bytes, frame.getBoxOffset(), frame.getBoxSize());
        int[] rows = readRowNumbers(patchBytes, patch, frame.getRowCount());
        loadArrivals(patchBytes, patch, rows, frame.getColumnCount(), hasAxisErrors);
        if (ids.remaining() < rows.length) {
            ids = LongBuffer.allocate(2 * ids.position() + rows.length).put(ids.flip());
        }
        table.storeFrame(frame, rows, bytes, ids);
        output.write(bytes, frame.getSize(), hasAxisErrors ? rows.length : 0);
        output.write(patchBytes, gapOffset, gapSize);
        output.write(bytes, 0, frame.getSize());
    }

    private int[] readRowNumbers(byte[] patchBytes, ByteBuffer patch, int rowCount) {
        int[] rows = new int[rowCount];
        int bitCount = PatchEncoder.countRowBits(baseRowCount);
        int offset = skipBytes(patch, PatchEncoder.computeNumberBytes(rowCount, bitCount));
        for (int code = 0, bit = 0; code < rowCount; code++, bit += bitCount) {
            long bits = (long) Buffers.LONGS.get(patchBytes, offset + (bit >>> 3));
            rows[code] = (int) (bits >>> (bit & 7) & ((1L << bitCount) - 1)) - 1;
        }
        return rows;
    }

    /** Adds the arrivals to the table, and replaces {@link BaseRows#NO_ROW} in {@code rows} by their numbers. */
    private void loadArrivals(byte[] patchBytes, ByteBuffer patch, int[] rows, int columnCount, boolean hasAxisErrors) {
        int idSize = patch.get();
        // Without an axis error, the last byte of the id stands for it.
        int errorOffset = hasAxisErrors ? idSize : idSize - 1;
        for (int code = 0, nextRow = baseRowCount; code < rows.length; code++) {
            if (rows[code] == BaseRows.NO_ROW) {
                int offset = skipBytes(patch, errorOffset + CodeTable.ERROR_COUNT + columnCount);
                table.loadRow(
                        nextRow,
                        patchBytes,
                        offset + errorOffset,
                        IdColumn.decodeDifference(patchBytes, offset, idSize));
                rows[code] = nextRow++;
            }
        }
    }

    private void writeIds(int count, int idSize, long minId, OutputStream output) throws IOException {
        int firstIndex = Objects.checkIndex(ids.position() - count, ids.position());
        byte[] bytes = allocateFrame(count * idSize + Long.BYTES);
        for (int row = 0; row < count; row++) {
            Buffers.LONGS.set(bytes, row * idSize, ids.get(firstIndex + row) - minId);
        }
        output.write(bytes, 0, count * idSize);
        ids.clear();
    }

    private byte[] allocateFrame(int size) {
        if (frameBytes.length < size) {
            frameBytes = new byte[size];
        }
        return frameBytes;
    }

    /** Returns the position of the skipped bytes. */
    private static int skipBytes(ByteBuffer buffer, int count) {
        int position = buffer.position();
        buffer.position(position + count);
        return position;
    }
}
