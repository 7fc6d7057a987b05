package org.gngtree.core.codes;

import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.kernel.Hashes;

/**
 * Everything that maps a row to its code: a normalization, a basis and a grid. Every codebook gives valid bounds for every row, so it
 * need not be trained on the rows that it encodes. Immutable.
 */
public final class Codebook {
    private static final int BITS_PER_CODE = 6;
    private static final int MAX_SAMPLE_ROW_COUNT = 2048;
    private static final double MAX_RELATIVE_ERROR = 0.03;

    final CodeBasis basis;
    final Normalization normalization;
    final CodeGrid grid;

    private final TrainingIds basisIds;

    /** Empty if the grid was fitted to the rows of the basis. */
    private final TrainingIds gridIds;

    /** 0 until it is computed. */
    private volatile long hash;

    Codebook(CodeBasis basis, Normalization normalization, CodeGrid grid) {
        this(basis, normalization, grid, TrainingIds.NONE, TrainingIds.NONE);
    }

    private Codebook(
            CodeBasis basis, Normalization normalization, CodeGrid grid, TrainingIds basisIds, TrainingIds gridIds) {
        this.basisIds = basisIds;
        this.gridIds = gridIds;
        this.basis = basis;
        this.normalization = normalization;
        this.grid = grid;
    }

    /** Trains on at most 2,048 evenly spaced rows of {@code sample}, which must have one. */
    public static Codebook trainCodebook(RowBlock sample) {
        return fitGrid(CodeBasis.trainBasis(sample), sample).withIds(TrainingIds.fromRows(sample), TrainingIds.NONE);
    }

    /** Like {@link #trainCodebook}, with the basis of this codebook. */
    public Codebook refitGrid(RowBlock sample) {
        return fitGrid(basis, sample).withIds(basisIds, TrainingIds.fromRows(sample));
    }

    /** Returns whether {@code predicate} holds for the id of each row that this codebook was trained on. */
    public boolean isTrainedOnlyOn(LongPredicate predicate) {
        return basisIds.matchesAll(predicate) && gridIds.matchesAll(predicate);
    }

    private Codebook withIds(TrainingIds newBasisIds, TrainingIds newGridIds) {
        return new Codebook(basis, normalization, grid, newBasisIds, newGridIds);
    }

    private static Codebook fitGrid(CodeBasis basis, RowBlock sample) {
        return SegmentEncoder.fitCodebook(
                basis,
                sample,
                Normalization.sampleInliers(
                        sample, RowGroups.createRange(0, sample.getRowCount()), MAX_SAMPLE_ROW_COUNT));
    }

    /** Returns whether the errors of the rows of {@code sample} are at most about 1.5 times those of a codebook that is trained on them. */
    public boolean fitsRows(RowBlock sample) {
        return SegmentEncoder.measureRelativeError(this, sample, RowGroups.createRange(0, sample.getRowCount()))
                <= MAX_RELATIVE_ERROR;
    }

    /** Returns a codebook with the identity as its normalization, for segments that use only its basis. */
    public static Codebook wrapBasis(CodeBasis basis) {
        return new Codebook(
                basis, new Normalization(new float[basis.dimension], 1), CodeGrid.createEmpty(basis.dimension));
    }

    public CodeBasis getBasis() {
        return basis;
    }

    /**
     * Layout: uint8 bits per code, int32 size of the {@link CodeBasis}, the basis, the {@link TrainingIds} of the basis and
     * of the grid, and the result of {@link #writeGrid}.
     */
    public byte[] toBytes() {
        byte[] basisBytes = basis.toBytes();
        return Buffers.encode(
                1
                        + Integer.BYTES
                        + basisBytes.length
                        + basisIds.getSize()
                        + gridIds.getSize()
                        + getGridSize(basis.dimension),
                buffer -> {
                    buffer.put((byte) BITS_PER_CODE).putInt(basisBytes.length).put(basisBytes);
                    writeGrid(gridIds.writeTo(basisIds.writeTo(buffer)));
                });
    }

    /** Throws {@link IllegalArgumentException} if {@code bytes} has an invalid basis or grid. */
    public static Codebook fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        int bitCount = buffer.get();
        if (bitCount != BITS_PER_CODE) {
            throw new IllegalArgumentException(
                    "a codebook must have " + BITS_PER_CODE + " bits per code, got " + bitCount);
        }
        byte[] basisBytes = new byte[buffer.getInt()];
        buffer.get(basisBytes);
        TrainingIds basisIds = TrainingIds.readFrom(buffer);
        TrainingIds gridIds = TrainingIds.readFrom(buffer);
        return readGrid(CodeBasis.fromBytes(basisBytes), buffer).withIds(basisIds, gridIds);
    }

    /** Returns a non-cryptographic hash of {@link #toBytes}. */
    public long getHash() {
        if (hash == 0) {
            ByteBuffer buffer = Buffers.wrap(toBytes());
            long partialHash = buffer.get();
            while (buffer.hasRemaining()) {
                partialHash = Hashes.combine(
                        partialHash, buffer.remaining() < Integer.BYTES ? buffer.get() : buffer.getInt());
            }
            hash = partialHash;
        }
        return hash;
    }

    public long getMemoryBytes() {
        return basis.getMemoryBytes() + basisIds.getSize() + gridIds.getSize() + getGridSize(grid.steps().length);
    }

    static int getGridSize(int dimension) {
        return Integer.BYTES + 3 * Float.BYTES * dimension;
    }

    /** Writes the int32 exponent of the scale, and the float32 centre, step and curvature of each axis. */
    void writeGrid(ByteBuffer buffer) {
        buffer.putInt(Math.getExponent(normalization.scale()));
        for (int axis = 0; axis < basis.dimension; axis++) {
            buffer.putFloat(normalization.centre()[axis])
                    .putFloat(grid.steps()[axis])
                    .putFloat(grid.curvatures()[axis]);
        }
    }

    static Codebook readGrid(CodeBasis basis, ByteBuffer buffer) {
        if (buffer.remaining() < getGridSize(basis.dimension)) {
            throw new IllegalArgumentException(
                    "a grid must have " + getGridSize(basis.dimension) + " bytes, got " + buffer.remaining());
        }
        int exponent = buffer.getInt();
        if (Math.abs((long) exponent) > Normalization.MAX_SCALE_EXPONENT) {
            throw new IllegalArgumentException("a grid cannot have scale exponent " + exponent);
        }
        float[] centre = new float[basis.dimension];
        CodeGrid grid = CodeGrid.createEmpty(basis.dimension);
        for (int axis = 0; axis < basis.dimension; axis++) {
            centre[axis] = buffer.getFloat();
            grid.steps()[axis] = buffer.getFloat();
            grid.curvatures()[axis] = buffer.getFloat();
            if (!Float.isFinite(centre[axis]) || !grid.isValid(axis)) {
                throw new IllegalArgumentException("invalid centre or grid on axis " + axis);
            }
        }
        return new Codebook(basis, new Normalization(centre, Math.scalb(1.0, exponent)), grid);
    }
}
