package org.gngtree.core.codes;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.io.Checksums;

/**
 * The codes of up to 32,768 consecutive rows: 6 bits per rotated axis, a byte per row that bounds its distance from its decoded
 * point, and a bounding box per block. At 64 dimensions that is 49.5 bytes per row. Thread-safe once encoded.
 *
 * <p>A block has 64 rows, a run 16 blocks, and a stage 16 axes. A column holds one axis of one block, with a code in the low 6
 * bits of each byte. Every fourth stage is packed: it has no columns, and its codes occupy the high 2 bits of the three stages
 * before it, least significant bits first. The last block is filled with copies of the last row.
 */
public final class CodeSegment {
    public static final int MAX_ROW_COUNT = 32_768;

    public static final int BLOCK_ROW_COUNT = 64;
    public static final int MAX_BLOCK_COUNT = MAX_ROW_COUNT / BLOCK_ROW_COUNT;

    static final int RUN_BLOCK_COUNT = 16;
    static final int STAGE_AXIS_COUNT = 16;
    static final int GROUP_STAGE_COUNT = CodeBasis.GROUP_AXIS_COUNT / STAGE_AXIS_COUNT;
    static final int FULL_BLOCK_SIZE = STAGE_AXIS_COUNT * BLOCK_ROW_COUNT;
    static final float MAX_FINITE_ERROR = 7.5f;

    /** An error byte is a float with 4 exponent and 4 mantissa bits, from 2^-13. */
    private static final int ERROR_SHIFT = 19;

    private static final int ERROR_BASE = Float.floatToRawIntBits(0x1p-13f) >> ERROR_SHIFT;
    private static final int INFINITE_ERROR = 255;
    /** Replaces the grid of a segment that uses the codebook of its subtree. No grid starts with this value. */
    private static final int SHARED_GRID = Integer.MIN_VALUE;

    private static final int HEADER_SIZE = 2 * Integer.BYTES;
    private static final int ARRAY_OVERHEAD_BYTES = 24;

    final Codebook codebook;

    /** Whether {@link #codebook} is that of the subtree, or has only its basis. */
    private final boolean isGridShared;

    final CodeBasis basis;
    final Normalization normalization;
    final CodeGrid grid;
    final int blockCount;
    final int stageCount;
    /** By stage: the columns of each block, padded so that a kernel can read 16 columns of the last. */
    private volatile ColumnStore columnStore;
    /** For each axis of stage 0: the lowest cell of every block, then the highest. Padded by one vector. */
    final byte[] boxes;

    private final byte[] errors;

    /** Like {@link #errors}, in the maximum norm of the input axes. Empty if the file has none. */
    private byte[] axisErrors = {};

    /** The serialized part of an array. */
    private record Section(byte[] bytes, int offset, int size) {}

    CodeSegment(Codebook codebook, boolean isGridShared, int rowCount) {
        this.isGridShared = isGridShared;
        this.codebook = codebook;
        basis = codebook.basis;
        normalization = codebook.normalization;
        grid = codebook.grid;
        blockCount = Math.ceilDiv(rowCount, BLOCK_ROW_COUNT);
        stageCount = Math.ceilDiv(basis.dimension, STAGE_AXIS_COUNT);
        errors = new byte[rowCount];

        boxes = new byte[2 * getAxisCount(0) * blockCount + BLOCK_ROW_COUNT];
        byte[][] columns = new byte[stageCount][];
        Arrays.setAll(
                columns,
                stage -> new byte[isPacked(stage) ? 0 : (blockCount - 1) * getBlockSize(stage) + FULL_BLOCK_SIZE]);
        columnStore = new ColumnStore.OnHeap(columns, null);
    }

    /** Encodes 1 to {@link #MAX_ROW_COUNT} rows with a grid of their own. The result has the same bytes on every machine. */
    public static CodeSegment encodeRows(CodeBasis basis, RowBlock rows) {
        basis.checkDimension(rows.getDimension());
        checkRowCount(rows.getRowCount());
        SegmentEncoder encoder =
                SegmentEncoder.startWithOwnGrid(basis, rows, RowGroups.createRange(0, rows.getRowCount()));
        encoder.addRows(rows);
        return encoder.getSegment();
    }

    /**
     * Writes, little-endian: the int32 row count; {@link #SHARED_GRID} or the result of {@link Codebook#writeGrid}; the error bytes; the boxes; and the
     * columns by run, stage, block and axis.
     */
    public byte[] toBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(getSerializedSize()).order(ByteOrder.LITTLE_ENDIAN);
        buffer.putInt(getRowCount());
        if (isGridShared) {
            buffer.putInt(SHARED_GRID);
        } else {
            codebook.writeGrid(buffer);
        }
        listSections().forEach(section -> buffer.put(section.bytes(), section.offset(), section.size()));
        return buffer.array();
    }

    /** Throws {@link IllegalArgumentException} if {@code bytes} is not a serialized segment with the dimension of its subtree's {@code codebook} */
    public static CodeSegment fromBytes(Codebook codebook, byte[] bytes) {
        if (bytes.length < HEADER_SIZE) {
            throw new IllegalArgumentException("a code segment of " + bytes.length + " bytes has no header");
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int rowCount = buffer.getInt();
        checkRowCount(rowCount);
        boolean isGridShared = buffer.getInt(Integer.BYTES) == SHARED_GRID;
        CodeSegment segment = new CodeSegment(
                isGridShared ? codebook : Codebook.readGrid(codebook.basis, buffer), isGridShared, rowCount);
        if (bytes.length != segment.getSerializedSize()) {
            throw new IllegalArgumentException("a code segment of " + rowCount + " rows must have "
                    + segment.getSerializedSize() + " bytes, got " + bytes.length);
        }

        buffer.position(segment.getHeaderSize());
        segment.listSections().forEach(section -> buffer.get(section.bytes(), section.offset(), section.size()));
        segment.prepareForScans();
        return segment;
    }

    /**
     * Returns an error byte for each row that bounds the offset of its decoded point on every input axis. At 64 dimensions that is under half of their distance. {@link #toBytes} omits these bytes, and the caller must not modify them.
     */
    public byte[] getAxisErrorBytes() {
        return axisErrors;
    }

    /** Reads the result of {@link #getAxisErrorBytes}. Call it before the segment is shared. */
    public void readAxisErrors(ByteBuffer buffer) {
        allocateAxisErrors();
        buffer.get(axisErrors);
    }

    void allocateAxisErrors() {
        axisErrors = new byte[errors.length];
    }

    public int getRowCount() {
        return errors.length;
    }

    /** Returns whether each row's code and error depend only on that row and {@code subtreeCodebook}. */
    public boolean usesCodebook(Codebook subtreeCodebook) {
        return isGridShared && codebook.getHash() == subtreeCodebook.getHash();
    }

    public long getMemoryBytes() {
        long columnBytes = switch (columnStore) {
            case ColumnStore.OnHeap store -> store.getByteCount() + 2L * ARRAY_OVERHEAD_BYTES * stageCount;
            case ColumnStore.InFile store -> 2L * (Integer.BYTES * store.offsets().length + ARRAY_OVERHEAD_BYTES);
        };
        return (isGridShared ? 0 : 3L * (Float.BYTES * grid.steps().length + ARRAY_OVERHEAD_BYTES))
                + errors.length
                + axisErrors.length
                + boxes.length
                + columnBytes;
    }

    /**
     * Frees the columns, which later scans read from {@code file}. Running scans are unaffected. It may be called once.
     *
     * @param position where the file holds the result of {@link #toBytes}
     */
    public void pageOutColumns(CodeFile file, long position) {
        byte[][] columns = getHeapColumns();
        int[] checksums = new int[getRunCount() * stageCount];
        int[] offsets = new int[checksums.length + 1];
        for (int page = 0; page < checksums.length; page++) {
            Section section = getPage(columns, page / stageCount, page % stageCount);
            checksums[page] = Checksums.computeCrc(section.bytes(), section.offset(), section.size());
            offsets[page + 1] = offsets[page] + section.size();
        }
        columnStore = new ColumnStore.InFile(
                file, position + getSerializedSize() - offsets[checksums.length], offsets, checksums);
    }

    /** Returns a segment with the codebook of this one and the errors of {@code rows}, whose columns and boxes are yet to be set. */
    CodeSegment createSubset(int[] rows) {
        CodeSegment subset = new CodeSegment(codebook, isGridShared, rows.length);
        for (int index = 0; index < rows.length; index++) {
            subset.errors[index] = errors[rows[index]];
        }
        return subset;
    }

    /** Sets one axis of a block's box from the mask {@code usedCells}. */
    void setCellRange(int block, int axis, int minCell, int maxCell) {
        int offset = 2 * axis * blockCount + block;
        boxes[offset] = (byte) minCell;
        boxes[offset + blockCount] = (byte) maxCell;
    }

    /** Rearranges the complete columns. */
    void prepareForScans() {
        columnStore = ColumnStore.OnHeap.createForScans(getHeapColumns(), basis.dimension);
    }

    ColumnStore getColumnStore() {
        return columnStore;
    }

    byte[][] getHeapColumns() {
        if (columnStore instanceof ColumnStore.OnHeap store) {
            return store.joinColumns();
        }
        throw new IllegalStateException("the columns of the segment are paged out");
    }

    static boolean isPacked(int stage) {
        return stage % GROUP_STAGE_COUNT == GROUP_STAGE_COUNT - 1;
    }

    int getAxisCount(int stage) {
        return Math.min(STAGE_AXIS_COUNT, basis.dimension - stage * STAGE_AXIS_COUNT);
    }

    /** Returns the distance in bytes between the blocks of a stage; for a packed stage, after unpacking. */
    int getBlockSize(int stage) {
        return isPacked(stage) ? FULL_BLOCK_SIZE : getAxisCount(stage) * BLOCK_ROW_COUNT;
    }

    /** Returns an upper bound, possibly infinite, of the computed distance between a rotated row and its decoded point. */
    float getError(int row) {
        return decodeError(errors[row]);
    }

    /** Returns an upper bound, possibly infinite, of the difference on any input axis between a normalized row and its restored decoded point. */
    float computeAxisBound(int row, float maxDecodedNorm) {
        float error = getError(row);
        return (axisErrors.length == 0 ? error : decodeError(axisErrors[row])) + computeMargin(error, maxDecodedNorm);
    }

    /** Covers the rounding of a rotation and of its inverse, which grows with the Euclidean norms. */
    static float computeMargin(float error, float maxDecodedNorm) {
        return SegmentScanner.RELATIVE_MARGIN * (maxDecodedNorm + error);
    }

    private static float decodeError(byte errorByte) {
        int code = Byte.toUnsignedInt(errorByte);
        return code == INFINITE_ERROR
                ? Float.POSITIVE_INFINITY
                : Float.intBitsToFloat((code + ERROR_BASE) << ERROR_SHIFT);
    }

    void setError(int row, float error) {
        errors[row] = encodeError(error);
    }

    void setAxisError(int row, float error) {
        axisErrors[row] = encodeError(error);
    }

    static byte encodeError(float error) {
        int code = (Float.floatToRawIntBits(error) >> ERROR_SHIFT) + 1 - ERROR_BASE;
        return (byte) Math.min(Math.max(code, 0), INFINITE_ERROR);
    }

    private int getBlockCount(int run) {
        return Math.min(RUN_BLOCK_COUNT, blockCount - run * RUN_BLOCK_COUNT);
    }

    private int getRunCount() {
        return Math.ceilDiv(blockCount, RUN_BLOCK_COUNT);
    }

    private Section getPage(byte[][] columns, int run, int stage) {
        int blockSize = isPacked(stage) ? 0 : getBlockSize(stage);
        return new Section(columns[stage], run * RUN_BLOCK_COUNT * blockSize, getBlockCount(run) * blockSize);
    }

    private List<Section> listSections() {
        byte[][] columns = getHeapColumns();
        List<Section> sections = new ArrayList<>();
        sections.add(new Section(errors, 0, errors.length));
        sections.add(new Section(boxes, 0, boxes.length - BLOCK_ROW_COUNT));
        for (int run = 0; run < getRunCount(); run++) {
            for (int stage = 0; stage < stageCount; stage++) {
                sections.add(getPage(columns, run, stage));
            }
        }
        return sections;
    }

    private int getHeaderSize() {
        return isGridShared ? HEADER_SIZE : Integer.BYTES + Codebook.getGridSize(basis.dimension);
    }

    private int getSerializedSize() {
        return getHeaderSize() + listSections().stream().mapToInt(Section::size).sum();
    }

    private static void checkRowCount(int rowCount) {
        if (rowCount < 1 || rowCount > MAX_ROW_COUNT) {
            throw new IllegalArgumentException(
                    "the row count of a code segment must be 1 to " + MAX_ROW_COUNT + ", got " + rowCount);
        }
    }
}
