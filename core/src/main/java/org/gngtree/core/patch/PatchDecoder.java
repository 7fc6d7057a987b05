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
    public PatchDecoder(ByteSource base, String baseInstanceId) throws IOException {
        IndexDirectory directory = IndexDirectory.readFrom(base, baseInstanceId);
        dimension = IndexLayout.readDimension(directory);
        int maxRowCount = Math.toIntExact(directory.summary().getRowCount());
        table = new CodeTable(
                new CodeFrame(dimension, 0).getColumnCount(), maxRowCount + PatchEncoder.countMaxArrivals(maxRowCount));
        int firstRow = 0;
        for (IndexLayout.Segment segment : loadCodes(base, directory).listSegments()) {
            table.setIds(firstRow, segment.ids());
            firstRow += segment.ids().length;
        }
    }

    private IndexLayout loadCodes(ByteSource base, IndexDirectory directory) throws IOException {
        try (ByteSource buffered = new ReadAheadSource(base)) {
            return IndexLayout.readFrom(buffered, directory, (frame, position) -> {
                buffered.readFully(position, ByteBuffer.wrap(allocateFrame(frame.getSize()), 0, frame.getSize()));
                table.loadFrame(frame, frameBytes, baseRowCount);
                baseRowCount += frame.getRowCount();
            });
        }
    }

    /** Writes the file. If {@code patch} was encoded for another base, it writes wrong bytes or throws an unchecked exception. */
    public void applyPatch(byte[] patch, OutputStream output) throws IOException {
        for (ByteBuffer buffer = Buffers.wrap(patch); buffer.remaining() > Long.BYTES; ) {
            byte type = buffer.get();
            int count = buffer.getInt();
            switch (type) {
                case PatchEncoder.LITERAL -> output.write(patch, skipBytes(buffer, count), count);
                case PatchEncoder.CODES -> writeCodes(patch, buffer, new CodeFrame(dimension, count), output);
                case PatchEncoder.IDS -> writeIds(count, buffer.get(), buffer.getLong(), output);
                default -> throw new IllegalArgumentException("patch has the unknown operation type " + type);
            }
        }
    }

    private void writeCodes(byte[] patchBytes, ByteBuffer patch, CodeFrame frame, OutputStream output)
            throws IOException {
        Objects.checkIndex(frame.getRowCount() - 1, CodeSegment.MAX_ROW_COUNT);
        byte[] bytes = allocateFrame(frame.getSize());
        patch.get(bytes, 0, CodeFrame.ERROR_OFFSET).get(bytes, frame.getBoxOffset(), frame.getBoxSize());
        int[] rows = new int[frame.getRowCount()];
        int bitCount = PatchEncoder.countRowBits(baseRowCount);
        int numberOffset = skipBytes(patch, PatchEncoder.computeNumberBytes(rows.length, bitCount));
        int idSize = patch.get();
        int nextRow = baseRowCount;
        for (int code = 0; code < rows.length; code++) {
            long bits = (long) Buffers.LONGS.get(patchBytes, numberOffset + code * bitCount / Byte.SIZE);
            rows[code] = (int) (bits >>> (code * bitCount % Byte.SIZE) & ((1L << bitCount) - 1)) - 1;
            if (rows[code] == BaseRows.NO_ROW) {
                long id = IdColumn.decodeDifference(patchBytes, skipBytes(patch, idSize), idSize);
                byte error = patch.get();
                table.loadRow(nextRow, patchBytes, skipBytes(patch, frame.getColumnCount()), error, id);
                rows[code] = nextRow++;
            }
        }
        if (ids.remaining() < rows.length) {
            ids = LongBuffer.allocate(2 * ids.position() + rows.length).put(ids.flip());
        }
        table.storeFrame(frame, rows, bytes, ids);
        output.write(bytes, 0, frame.getSize());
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
