package org.gngtree.core.gng;

import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.CentreSet;
import org.gngtree.core.kernel.NearestCentreFinder;
import org.jspecify.annotations.Nullable;

/**
 * The assignment function of one tree node, used by construction and by verification. It maps a row to the child with
 * the nearest centre (see {@link NearestCentreFinder}) or, where the rows could not be separated, by equal id ranges.
 * Immutable.
 */
public final class Splitter {
    public static final int MAX_CHILD_COUNT = CentreSet.MAX_CENTRE_COUNT;

    private static final byte KIND_CENTRES = 1;
    private static final byte KIND_ID_RANGES = 2;

    private final int childCount;
    private final @Nullable CentreSet centres;
    private final long minId;
    private final long idsPerChild;

    private Splitter(int childCount, @Nullable CentreSet centres, long minId, long idsPerChild) {
        this.childCount = childCount;
        this.centres = centres;
        this.minId = minId;
        this.idsPerChild = idsPerChild;
    }

    /** Creates a splitter with one child for each of the row-major {@code centres}. */
    public static Splitter ofCentres(float[] centres, int dimension) {
        CentreSet centreSet = new CentreSet(centres, dimension);
        return new Splitter(centreSet.getCentreCount(), centreSet, 0, 0);
    }

    /** Creates a splitter that divides the ids from {@code minId} to {@code maxId}, inclusive, into equal ranges. */
    public static Splitter ofIdRanges(long minId, long maxId, int childCount) {
        if (childCount < 2 || childCount > MAX_CHILD_COUNT) {
            throw new IllegalArgumentException("childCount must be 2 to " + MAX_CHILD_COUNT + ", got " + childCount);
        }
        return new Splitter(childCount, null, minId, (maxId - minId) / childCount + 1);
    }

    /** Returns an equal splitter that takes less memory, and longer to {@link #createAssigner create an assigner}. */
    public Splitter removePadding() {
        return centres == null ? this : new Splitter(childCount, centres.removePadding(), 0, 0);
    }

    /** Returns the number of child indexes. A child may receive no rows. */
    public int getChildCount() {
        return childCount;
    }

    public boolean isSplitById() {
        return centres == null;
    }

    /** Returns a row-major copy of the centres, which is empty for a split by id. */
    public float[] getCentres() {
        return centres == null ? new float[0] : centres.toRowMajor();
    }

    /** Sets {@code childIndexes[i]} to the child of row {@code rowIndexes[i]}, for i from {@code start} below {@code end}. */
    public void assignRows(RowBlock rows, int[] rowIndexes, int start, int end, int[] childIndexes) {
        Assigner assigner = createAssigner();
        for (int index = start; index < end; index += NearestCentreFinder.BATCH_SIZE) {
            int rowCount = Math.min(NearestCentreFinder.BATCH_SIZE, end - index);
            assigner.assignBatch(rows, rowIndexes, index, rowCount, childIndexes, index);
        }
    }

    public Assigner createAssigner() {
        return new Assigner();
    }

    /** Returns the child index of each of {@code rowCount} consecutive rows. */
    public int[] assignRows(RowBlock rows, int firstRow, int rowCount) {
        int[] childIndexes = new int[rowCount];
        assignRows(rows, RowGroups.createRange(firstRow, rowCount), 0, rowCount, childIndexes);
        return childIndexes;
    }

    /** Returns the child whose centre is nearest to {@code vector}, or 0 for a split by id. */
    public int findNearestChild(float[] vector) {
        return centres == null ? 0 : assignRows(RowBlock.wrap(vector.length, 0, vector), 0, 1)[0];
    }

    /** Returns the number of bytes that {@link #writeTo} writes. */
    public int getSerializedSize() {
        return 2
                + (centres == null
                        ? 2 * Long.BYTES
                        : Integer.BYTES + childCount * centres.getDimension() * Float.BYTES);
    }

    /**
     * Writes uint8 kind and uint8 child count, then either int32 dimension and the row-major float32 centres, or int64
     * minimum id and int64 ids per child, in the byte order of {@code buffer}.
     */
    public void writeTo(ByteBuffer buffer) {
        buffer.put(centres == null ? KIND_ID_RANGES : KIND_CENTRES).put((byte) childCount);
        if (centres == null) {
            buffer.putLong(minId).putLong(idsPerChild);
        } else {
            buffer.putInt(centres.getDimension());
            Buffers.putFloats(buffer, centres.toRowMajor());
        }
    }

    public static Splitter readFrom(ByteBuffer buffer) {
        byte kind = buffer.get();
        int childCount = buffer.get();
        if (kind == KIND_ID_RANGES) {
            return new Splitter(childCount, null, buffer.getLong(), buffer.getLong());
        }
        if (kind != KIND_CENTRES) {
            throw new IllegalArgumentException("unknown splitter kind " + kind);
        }
        int dimension = buffer.getInt();
        return ofCentres(Buffers.getFloats(buffer, childCount * dimension), dimension);
    }

    public byte[] toBytes() {
        return Buffers.encode(getSerializedSize(), this::writeTo);
    }

    public static Splitter fromBytes(byte[] bytes) {
        return readFrom(Buffers.wrap(bytes));
    }

    /** Applies this splitter to batches of rows. Holds scratch space, so is not thread-safe. */
    public final class Assigner {
        private final @Nullable NearestCentreFinder finder = centres == null ? null : new NearestCentreFinder(centres);

        private Assigner() {}

        /**
         * Sets {@code childIndexes[offset + i]} to the child of row {@code rowIndexes[start + i]}, for at most {@link
         * NearestCentreFinder#BATCH_SIZE} rows.
         */
        public void assignBatch(
                RowBlock rows, int[] rowIndexes, int start, int rowCount, int[] childIndexes, int offset) {
            if (finder != null) {
                finder.matchRows(rows.getValues(), rowIndexes, start, rowCount, false);
                finder.copyNearestCentres(childIndexes, offset, rowCount);
                return;
            }
            for (int index = 0; index < rowCount; index++) {
                long range = (rows.getIds()[rowIndexes[start + index]] - minId) / idsPerChild;
                childIndexes[offset + index] = Math.clamp(range, 0, childCount - 1);
            }
        }
    }
}
