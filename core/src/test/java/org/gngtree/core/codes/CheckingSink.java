package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.fail;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.ReferenceDistance;

/** A sink that knows every row's reference distance, and fails on any violation of the contract of {@link CandidateSink}. */
final class CheckingSink implements CandidateSink {
    private final CodeProbe probe;
    private final double[] distances;
    private final int k;
    private final PriorityQueue<Double> upperBounds = new PriorityQueue<>(Comparator.reverseOrder());
    private final BitSet offeredRows = new BitSet();
    private final BitSet retainedRows = new BitSet();
    private double limit;

    private CheckingSink(CodeProbe probe, double[] distances, int k, double limit) {
        this.probe = probe;
        this.distances = distances;
        this.k = k;
        this.limit = limit;
    }

    /** The limit is the k-th smallest upper bound so far. */
    static CheckingSink createForNearest(RowBlock rows, float[] vector, int k) {
        return new CheckingSink(
                CodeProbe.createForVector(vector), measureRows(rows, vector), k, Double.POSITIVE_INFINITY);
    }

    /** The limit is exactly the distance of the k-th nearest row. */
    static CheckingSink createForRadius(RowBlock rows, float[] vector, int k) {
        double[] distances = measureRows(rows, vector);
        double[] sortedDistances = distances.clone();
        Arrays.sort(sortedDistances);
        return new CheckingSink(
                CodeProbe.createForVector(vector), distances, Integer.MAX_VALUE, sortedDistances[k - 1]);
    }

    static CheckingSink createForBox(RowBlock rows, float[] lower, float[] upper) {
        double[] distances = new double[rows.getRowCount()];
        for (int index = 0; index < distances.length * lower.length; index++) {
            float value = rows.getValues()[index];
            if (value < lower[index % lower.length] || value > upper[index % lower.length]) {
                distances[index / lower.length] = Double.POSITIVE_INFINITY;
            }
        }
        return new CheckingSink(CodeProbe.createForBox(lower, upper), distances, Integer.MAX_VALUE, 0);
    }

    static void checkScan(CodeSegment segment, int firstRow, int endRow, List<CheckingSink> sinks) {
        sinks.forEach(sink -> sink.retainedRows.set(firstRow, endRow));
        SegmentScanner.scanRows(segment, sinks.stream().map(sink -> sink.probe).toList(), sinks);
        for (CheckingSink sink : sinks) {
            for (int row = 0; row < sink.distances.length; row++) {
                boolean isInRange = row >= firstRow && row < endRow;
                if (sink.offeredRows.get(row) ? !isInRange : isInRange && sink.distances[row] <= sink.limit) {
                    fail(
                            "row %d at distance %s: offered=%s for range %d to %d and limit %s",
                            row, sink.distances[row], sink.offeredRows.get(row), firstRow, endRow, sink.limit);
                }
            }
        }
    }

    long countCertainRows() {
        return upperBounds.stream().filter(upperBound -> upperBound == 0).count();
    }

    int getOfferedRowCount() {
        return offeredRows.cardinality();
    }

    @Override
    public long[] getBlocks() {
        BitSet blocks = new BitSet();
        blocks.set(0, Math.ceilDiv(distances.length, CodeSegment.BLOCK_ROW_COUNT));
        return blocks.toLongArray();
    }

    @Override
    public long retainRows(int firstRow, long rows) {
        return rows
                & Arrays.copyOf(retainedRows.get(firstRow, firstRow + Long.SIZE).toLongArray(), 1)[0];
    }

    /** Returns a sink for other {@code rows} with the same probe, and so with its tables, and with the present limit. */
    CheckingSink continueWithRows(RowBlock rows) {
        return new CheckingSink(probe, measureRows(rows, probe.lower), Integer.MAX_VALUE, limit);
    }

    @Override
    public double getLimit() {
        return limit;
    }

    @Override
    public void offerRow(int rowInSegment, double lowerBound, double upperBound) {
        if (!(lowerBound <= distances[rowInSegment] && distances[rowInSegment] <= upperBound)) {
            fail(
                    "row %d has distance %s outside [%s, %s]",
                    rowInSegment, distances[rowInSegment], lowerBound, upperBound);
        }
        if (rowInSegment < offeredRows.length()) {
            fail("row %d was offered after row %d", rowInSegment, offeredRows.length() - 1);
        }
        offeredRows.set(rowInSegment);
        upperBounds.add(upperBound);
        if (upperBounds.size() > k) {
            upperBounds.remove();
        }
        if (upperBounds.size() == k) {
            limit = upperBounds.element();
        }
    }

    private static double[] measureRows(RowBlock rows, float[] vector) {
        double[] distances = new double[rows.getRowCount()];
        Arrays.setAll(
                distances,
                row -> ReferenceDistance.computeSquaredDistance(vector, rows.getValues(), row * vector.length));
        return distances;
    }
}
