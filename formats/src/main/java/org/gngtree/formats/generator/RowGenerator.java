package org.gngtree.formats.generator;

import java.io.IOException;
import java.util.Objects;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;

/**
 * Generates a synthetic dataset. A row is a pure function of the parameters and its row number, with the same bits on
 * every machine, so any process can generate any range. Thread-safe; holds about 12 KB per dimension.
 */
public final class RowGenerator implements RowSource {
    private final RowModel model;
    private final long seed;
    private final long skippedRowCount;
    private final long totalRowCount;
    private final int dimension;
    private final boolean sorted;

    private RowGenerator(
            RowModel model, long seed, long skippedRowCount, long totalRowCount, int dimension, boolean sorted) {
        this.model = model;
        this.seed = seed;
        this.skippedRowCount = skippedRowCount;
        this.totalRowCount = totalRowCount;
        this.dimension = dimension;
        this.sorted = sorted;
    }

    /**
     * Creates a generator.
     *
     * @param sorted whether the rows are in cluster order; the clusters and their weights are the same either way
     * @throws IllegalArgumentException if {@code rowCount} or {@code dimension} is out of range
     */
    public static RowGenerator create(
            Distribution distribution, long seed, long rowCount, int dimension, boolean sorted) {
        checkRowCount(rowCount);
        if (dimension < 1 || dimension > RowBlock.MAX_DIMENSION) {
            throw new IllegalArgumentException(
                    "dimension must be 1 to " + RowBlock.MAX_DIMENSION + ", got " + dimension);
        }
        RowModel model = switch (distribution) {
            case SKEWED -> new GaussianMixtureModel(seed, dimension, ClusterWeights.createSkewed());
            case BALANCED -> new GaussianMixtureModel(seed, dimension, ClusterWeights.createEqual());
            case MANIFOLD -> new ManifoldModel(seed, dimension);
            case DUPLICATES ->
                new GaussianMixtureModel(seed, dimension, ClusterWeights.createSkewed()).createDuplicatesModel();
            case UNIFORM ->
                (random, quantile, deviationScale, row, scratch) -> drawUniformRow(random, deviationScale, row);
        };
        return new RowGenerator(model, seed, 0, rowCount, dimension, sorted);
    }

    /**
     * Returns the row number that follows {@code rowCount} rows from {@code firstRow}.
     *
     * @throws IllegalArgumentException if either is negative, or their sum overflows
     */
    public static long computeEndRow(long firstRow, long rowCount) {
        checkRowCount(rowCount);
        long maxFirstRow = Long.MAX_VALUE - rowCount;
        if (firstRow < 0 || firstRow > maxFirstRow) {
            throw new IllegalArgumentException("the first row must be 0 to " + maxFirstRow + ", got " + firstRow);
        }
        return firstRow + rowCount;
    }

    private static void checkRowCount(long rowCount) {
        if (rowCount < 0) {
            throw new IllegalArgumentException("count must not be negative, got " + rowCount);
        }
    }

    /** Returns a generator whose row 0 is row {@code rowCount} of this one. */
    public RowGenerator skipRows(long rowCount) {
        Objects.checkFromToIndex(0, rowCount, getRowCount());
        return new RowGenerator(model, seed, skippedRowCount + rowCount, totalRowCount, dimension, sorted);
    }

    @Override
    public int getDimension() {
        return dimension;
    }

    @Override
    public long getRowCount() {
        return totalRowCount - skippedRowCount;
    }

    /** Stores {@code rowCount} rows from row number {@code firstRow} at the start of {@code destination}. */
    public void generateRows(long firstRow, int rowCount, float[] destination) {
        Objects.checkFromIndexSize(firstRow, rowCount, getRowCount());
        float[] row = new float[dimension];
        float[] scratch = new float[dimension];
        for (int index = 0; index < rowCount; index++) {
            long rowNumber = skippedRowCount + firstRow + index;
            RandomSequence random = new RandomSequence(seed, RandomSequence.Purpose.ROWS, rowNumber);
            double quantile = sorted ? (rowNumber + 0.5) / totalRowCount : random.nextFraction();
            model.drawRow(random, quantile, 1, row, scratch);
            System.arraycopy(row, 0, destination, index * dimension, dimension);
        }
    }

    /**
     * Stores a draw from the same distribution, independent of the rows, at the start of {@code destination}.
     *
     * @param deviationScale multiplies the distance from the cluster's centre; 1 for an ordinary draw
     */
    public void generateProbe(long probeIndex, double deviationScale, float[] destination) {
        RandomSequence random = new RandomSequence(seed, RandomSequence.Purpose.PROBES, probeIndex);
        float[] row = new float[dimension];
        model.drawRow(random, random.nextFraction(), (float) deviationScale, row, new float[dimension]);
        System.arraycopy(row, 0, destination, 0, dimension);
    }

    @Override
    public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
        for (long firstRow = 0; firstRow < getRowCount(); firstRow += maxBlockRowCount) {
            int rowCount = (int) Math.min(maxBlockRowCount, getRowCount() - firstRow);
            float[] values = new float[Math.multiplyExact(rowCount, dimension)];
            generateRows(firstRow, rowCount, values);
            consumer.acceptBlock(RowBlock.wrap(dimension, firstRow, values));
        }
    }

    private static void drawUniformRow(RandomSequence random, float deviationScale, float[] row) {
        for (int axis = 0; axis < row.length; axis++) {
            row[axis] = deviationScale * random.nextSignedFraction();
        }
    }
}
