package org.gngtree.core.cells;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.codes.SegmentDecoder;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowReader;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.SegmentSpan;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.shard.ShardSummary;

/**
 * Writes a {@link CellFile}: the header, a frame with the int32 dimension and a byte that is 1 if the cells are exact, and the groups of
 * consecutive rows. A group is a frame with its {@link CellGrid}, one column per axis and, unless the cells are exact, a column of errors.
 * A column is a section of records with one byte for each of 64 rows. The caller flushes and closes the output.
 */
public final class CellFileWriter {
    private static final String FORMAT_NAME = "cells";
    private static final int VERSION_INITIAL = 1;
    static final int MAX_GROUP_TILE_COUNT = 16;

    /** Bounds the buffer of a group, unless that has a single tile. */
    private static final int MAX_GROUP_VALUE_COUNT = 1 << 20;

    private final SectionWriter writer;
    private final int dimension;
    private final boolean isExact;
    private final float[] values;
    private final double[] errors;
    private final byte[][] columns;
    private final int[] packedCells;
    private final PrimitiveIterator.OfInt groupRowCounts;
    private int groupRowCount;
    private int rowCount;

    private CellFileWriter(OutputStream output, String instanceId, ShardShape shape, boolean isExact)
            throws IOException {
        this.isExact = isExact;
        dimension = shape.dimension();
        int[] rowCounts = divideRows(shape.sections(), dimension);
        groupRowCounts = Arrays.stream(rowCounts).iterator();
        int capacity = Math.ceilDiv(Arrays.stream(rowCounts).max().orElseThrow(), Long.SIZE) * Long.SIZE;
        values = new float[capacity * dimension];
        errors = new double[capacity];
        columns = new byte[dimension + (isExact ? 0 : 1)][capacity];
        packedCells = new int[Long.SIZE / Integer.BYTES * dimension];
        writer = new SectionWriter(output, createHeader(instanceId));
        writer.writeFrame(Buffers.encode(
                Integer.BYTES + 1, buffer -> buffer.putInt(dimension).put((byte) (isExact ? 1 : 0))));
        writer.extendSalt(computeContentKey(shape, isExact));
    }

    /** Starts a file of exact cells, which is complete once the returned sink has received all rows of {@code shape} in index order. */
    public static RowSink createSink(OutputStream output, String instanceId, ShardShape shape) throws IOException {
        CellFileWriter file = new CellFileWriter(output, instanceId, shape, true);
        return rows -> file.addRows(rows.getValues(), rows.getRowCount());
    }

    /** Writes the same bytes as {@link #createSink}, from the shard's stored rows. */
    public static void writeFromRows(OutputStream output, String instanceId, ShardSummary summary, RowReader rows)
            throws IOException {
        RowSink sink = createSink(output, instanceId, ShardShape.fromSummaries(summary.decodeSubtrees()));
        for (int firstRow = 0; firstRow < summary.getRowCount(); firstRow += BoxFilter.TILE_ROW_COUNT) {
            RowBlock block = rows.readRows(
                    firstRow, new long[(int) Math.min(BoxFilter.TILE_ROW_COUNT, summary.getRowCount() - firstRow)]);
            sink.addRows(block);
        }
    }

    /** Writes the cells of the points that the codes of {@code shard} decode to, and each point's error. */
    public static void writeFromCodes(OutputStream output, String instanceId, ShardIndex shard) throws IOException {
        CellFileWriter file = new CellFileWriter(
                output, instanceId, ShardShape.fromSummaries(shard.getSummary().decodeSubtrees()), false);
        for (IndexSubtree subtree : shard.getSubtrees()) {
            file.addSpan(subtree, subtree.getSpan());
        }
    }

    /** Returns about the size of a file. */
    public static long estimateFileSize(long rowCount, int dimension) {
        return rowCount * (dimension + 1);
    }

    static FileHeader createHeader(String instanceId) {
        return new FileHeader(FORMAT_NAME, VERSION_INITIAL, instanceId);
    }

    static long computeContentKey(ShardShape shape, boolean isExact) {
        return shape.computeContentKey(isExact ? 1 : 0);
    }

    /** Returns the row count of each group. Groups end with subtrees, so that their rows are similar, but small subtrees join the next. */
    static int[] divideRows(List<ShardShape.Section> subtrees, int dimension) {
        IntStream.Builder rowCounts = IntStream.builder();
        int pendingRowCount = 0;
        for (int index = 0; index < subtrees.size(); index++) {
            pendingRowCount += subtrees.get(index).rowCount();
            boolean endsGroup = pendingRowCount >= BoxFilter.TILE_ROW_COUNT || index == subtrees.size() - 1;
            while (endsGroup && pendingRowCount > 0) {
                int count = Math.min(pendingRowCount, getMaxGroupRowCount(dimension));
                rowCounts.add(count);
                pendingRowCount -= count;
            }
        }
        return rowCounts.build().toArray();
    }

    /** The buffer stays just below 4 MiB, from which the collector of a node would give it a region of its own. */
    private static int getMaxGroupRowCount(int dimension) {
        return Math.clamp((MAX_GROUP_VALUE_COUNT - 1) / dimension / BoxFilter.TILE_ROW_COUNT, 1, MAX_GROUP_TILE_COUNT)
                * BoxFilter.TILE_ROW_COUNT;
    }

    private void addSpan(IndexSubtree subtree, SegmentSpan span) throws IOException {
        for (SegmentSpan part : span.parts()) {
            addSpan(subtree, part);
        }
        if (!span.isSegment()) {
            return;
        }
        IndexSegment segment = subtree.getSegment(span);
        CodeSegment codes = segment.getCodes();
        try (SegmentDecoder decoder = codes == null ? null : new SegmentDecoder(codes)) {
            for (int row = span.firstRow(); row < span.endRow(); row++) {
                if (decoder != null && segment.countCodes(row, row + 1) > 0) {
                    addRow(decoder.decodeNextRow(), decoder.getError());
                } else {
                    // The index holds the values of this row, so no search reads its cells.
                    addRow(span.nodes().getFirst().box().lower(), Double.POSITIVE_INFINITY);
                }
            }
        }
    }

    private void addRow(float[] row, double error) throws IOException {
        errors[rowCount] = error;
        addRows(row, 1);
    }

    private void addRows(float[] source, int sourceRowCount) throws IOException {
        for (int row = 0; row < sourceRowCount; ) {
            if (rowCount == 0) {
                groupRowCount = groupRowCounts.nextInt();
            }
            int count = Math.min(sourceRowCount - row, groupRowCount - rowCount);
            System.arraycopy(source, row * dimension, values, rowCount * dimension, count * dimension);
            row += count;
            rowCount += count;
            if (rowCount == groupRowCount) {
                writeGroup();
            }
        }
    }

    private void writeGroup() throws IOException {
        CellGrid grid = CellGrid.fitRows(values, rowCount, dimension, !isExact);
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            encodeRecords(grid, firstRow);
        }
        for (int row = 0; row < rowCount && !isExact; row++) {
            columns[dimension][row] = (byte) grid.countCells(errors[row]);
        }
        writer.writeFrame(grid.toBytes());
        for (byte[] column : columns) {
            writer.writeBlocks(
                    Long.SIZE,
                    Math.ceilDiv(rowCount, Long.SIZE),
                    (record, count, bytes, offset) ->
                            System.arraycopy(column, record * Long.SIZE, bytes, offset, count * Long.SIZE));
        }
        rowCount = 0;
    }

    /** Transposes 64 rows, which stay in the L1 cache. Rows after the end of the group are padding. */
    private void encodeRecords(CellGrid grid, int firstRow) {
        for (int row = 0; row < Long.SIZE; row += Integer.BYTES) {
            CellKernels.SELECTED.encodeFourRows(
                    grid, values, (firstRow + row) * dimension, packedCells, row / Integer.BYTES * dimension);
        }
        for (int axis = 0; axis < dimension; axis++) {
            byte[] column = columns[axis];
            for (int word = 0; word < Long.SIZE / Long.BYTES; word++) {
                int index = 2 * word * dimension + axis;
                Buffers.LONGS.set(
                        column,
                        firstRow + word * Long.BYTES,
                        Integer.toUnsignedLong(packedCells[index])
                                | ((long) packedCells[index + dimension] << Integer.SIZE));
            }
        }
    }
}
