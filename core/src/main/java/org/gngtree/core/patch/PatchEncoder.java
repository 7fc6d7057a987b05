package org.gngtree.core.patch;

import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Optional;
import org.gngtree.core.codes.CodeFrame;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.shard.IdColumn;
import org.gngtree.core.shard.IndexLayout;

/**
 * Describes an index file by its difference from a <i>base</i> file that has many of its rows under the same codebooks. A patch is a
 * sequence of operations, each with a type byte, and eight zero bytes. It is only sent, never stored. See journal/index-patches.md.
 */
public final class PatchEncoder {
    /** The int32 size, and that many bytes of the file. */
    static final byte LITERAL = 0;

    /**
     * A {@link CodeFrame}: its int32 row count, the bytes before its errors, and its boxes. Then for each row, in {@link #countRowBits}
     * bits, 0 for an <i>arrival</i> or its number among the {@link BaseRows} plus one. Then the uint8 size of an id, and each arrival's id,
     * error and code bytes.
     */
    static final byte CODES = 1;

    /** The ids of the last rows of {@link #CODES} operations: their int32 count, the uint8 size of each, and the int64 that they count from. */
    static final byte IDS = 2;

    /**
     * Like {@link #CODES}, for two files with axis errors, which exist from feature level 2 on. It includes those errors, and has the bytes
     * between them and the frame after the row count. An arrival has its axis error before its error.
     */
    static final byte CODES_WITH_AXIS_ERRORS = 3;

    /** Sending a smaller share of a segment's rows by number saves less than extracting the arrivals costs. */
    private static final double MIN_KEPT_FRACTION = 0.25;

    /** Fewer saved bytes do not repay reading the base. */
    private static final double MAX_SIZE_FRACTION = 0.75;

    /** The ids of both layouts, and the slots of the {@link BaseRows}. */
    private static final int ID_BYTES_PER_ROW = 32;

    private final ByteSource file;
    private final BaseRows baseRows;
    private final boolean omitsAxisErrors;
    private final ByteArrayOutputStream patch = new ByteArrayOutputStream();
    private byte[] frameBytes = {};
    private long position;

    private PatchEncoder(ByteSource file, IndexLayout base, boolean omitsAxisErrors) {
        this.file = file;
        this.omitsAxisErrors = omitsAxisErrors;
        baseRows = new BaseRows(base);
    }

    /** Returns an upper bound of the memory that encoding or applying a patch takes for a file of {@code rowCount} rows. */
    public static long estimateMemoryBytes(long fileSize, long rowCount, long baseSize) {
        return (long) (Math.max(fileSize, baseSize) * (1.5 + (double) ID_BYTES_PER_ROW * rowCount / fileSize));
    }

    /** Returns the patch for {@code file}, or empty if it would not be much smaller. */
    public static Optional<byte[]> encodePatch(ByteSource file, String instanceId, IndexLayout base)
            throws IOException {
        IndexLayout layout = IndexLayout.readFrom(file, instanceId);
        PatchEncoder encoder = new PatchEncoder(file, base, layout.hasAxisErrors() && base.hasAxisErrors());
        for (IndexLayout.SubtreeFrames subtree : layout.subtrees()) {
            encoder.addSubtree(subtree);
        }
        if (encoder.patch.size() + file.getSize() - encoder.position > MAX_SIZE_FRACTION * file.getSize()) {
            return Optional.empty();
        }
        encoder.addLiteral(file.getSize());
        encoder.patch.writeBytes(new byte[Long.BYTES]);
        return Optional.of(encoder.patch.toByteArray());
    }

    /** Returns the most arrivals of one {@link #CODES} operation. */
    static int countMaxArrivals(int baseRowCount) {
        return (int) Math.min(CodeSegment.MAX_ROW_COUNT, baseRowCount / MIN_KEPT_FRACTION);
    }

    static int countRowBits(int baseRowCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(baseRowCount);
    }

    static int computeNumberBytes(int rowCount, int rowBitCount) {
        return Math.ceilDiv(rowCount * rowBitCount, Byte.SIZE);
    }

    private void addSubtree(IndexLayout.SubtreeFrames subtree) throws IOException {
        int addedRowCount = 0;
        for (IndexLayout.Segment segment : subtree.segments()) {
            int[] rows = baseRows.findRows(segment);
            int arrivalCount = 0;
            for (int row : rows) {
                arrivalCount += row == BaseRows.NO_ROW ? 1 : 0;
            }
            if (rows.length - arrivalCount >= MIN_KEPT_FRACTION * rows.length) {
                addCodes(segment, rows, arrivalCount, IdColumn.computeIdSize(0, subtree.maxId()));
                addedRowCount += rows.length;
            }
        }
        if (addedRowCount == subtree.rowCount()) {
            int idSize = IdColumn.computeIdSize(subtree.minId(), subtree.maxId());
            addLiteral(subtree.idPosition());
            patch.writeBytes(Buffers.encode(
                    2 + Integer.BYTES + Long.BYTES,
                    buffer -> buffer.put(IDS)
                            .putInt(subtree.rowCount())
                            .put((byte) idSize)
                            .putLong(subtree.minId())));
            position += (long) addedRowCount * idSize;
        }
    }

    private void addCodes(IndexLayout.Segment segment, int[] rows, int arrivalCount, int idSize) throws IOException {
        CodeFrame frame = segment.frame();
        int axisErrorCount = omitsAxisErrors ? rows.length : 0;
        int gapSize = omitsAxisErrors ? IndexLayout.AXIS_ERROR_GAP_BYTES : 0;
        addLiteral(segment.position() - gapSize - axisErrorCount);
        byte[] axisErrors = readBytes(new byte[axisErrorCount], axisErrorCount);
        addOperation(omitsAxisErrors ? CODES_WITH_AXIS_ERRORS : CODES, rows.length);
        patch.writeBytes(readBytes(new byte[gapSize], gapSize));
        frameBytes = frameBytes.length < frame.getSize() ? new byte[frame.getSize()] : frameBytes;
        byte[] bytes = readBytes(frameBytes, frame.getSize());
        patch.write(bytes, 0, CodeFrame.ERROR_OFFSET);
        patch.write(bytes, frame.getBoxOffset(), frame.getBoxSize());
        addRowNumbers(rows);
        patch.write(idSize);

        int[] columnOffsets = new int[frame.getColumnCount()];
        byte[] arrivals = new byte[arrivalCount * (idSize + CodeTable.ERROR_COUNT + columnOffsets.length) + Long.BYTES];
        int offset = 0;
        for (int code = 0; code < rows.length; code++) {
            int lane = code % BLOCK_ROW_COUNT;
            if (lane == 0) {
                frame.locateColumns(code / BLOCK_ROW_COUNT, columnOffsets);
            }
            if (rows[code] == BaseRows.NO_ROW) {
                Buffers.LONGS.set(arrivals, offset, segment.ids()[code]);
                offset += idSize;
                if (omitsAxisErrors) {
                    arrivals[offset++] = axisErrors[code];
                }
                arrivals[offset++] = bytes[CodeFrame.ERROR_OFFSET + code];
                for (int columnOffset : columnOffsets) {
                    arrivals[offset++] = bytes[columnOffset + lane];
                }
            }
        }
        patch.write(arrivals, 0, offset);
    }

    private void addRowNumbers(int[] rows) {
        int bitCount = countRowBits(baseRows.getRowCount());
        int size = computeNumberBytes(rows.length, bitCount);
        byte[] bytes = new byte[size + Long.BYTES];
        long pendingBits = 0;
        for (int code = 0; code < rows.length; code++) {
            int shift = code * bitCount % Byte.SIZE;
            pendingBits |= (rows[code] + 1L) << shift;
            Buffers.LONGS.set(bytes, code * bitCount / Byte.SIZE, pendingBits);
            pendingBits >>>= (shift + bitCount) / Byte.SIZE * Byte.SIZE;
        }
        patch.write(bytes, 0, size);
    }

    private void addLiteral(long endPosition) throws IOException {
        int size = Math.toIntExact(endPosition - position);
        addOperation(LITERAL, size);
        patch.writeBytes(readBytes(new byte[size], size));
    }

    private void addOperation(byte type, int count) {
        patch.writeBytes(
                Buffers.encode(1 + Integer.BYTES, buffer -> buffer.put(type).putInt(count)));
    }

    private byte[] readBytes(byte[] bytes, int size) throws IOException {
        SectionReader.readBytes(file, position, bytes, size);
        position += size;
        return bytes;
    }
}
