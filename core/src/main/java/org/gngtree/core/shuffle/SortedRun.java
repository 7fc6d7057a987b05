package org.gngtree.core.shuffle;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.NodeOrder;

/**
 * Rows in memory as {@link RowSegments}, sorted by the rank of their subtree. A segment has rows of one subtree, unless subtrees have so few
 * rows that the index would grow with their number. Not thread-safe.
 */
public final class SortedRun {
    /** Bounds the segments that end at a subtree's last row, and thus the size of an {@link Index}. */
    private static final int MAX_BOUNDARY_COUNT = 1 << 16;

    private final AssignedRows rows;
    private final int[] rowIndexes;
    private final int[] segmentStarts;
    private final Index index;
    private final RowSegments.Encoder encoder;

    /** Sorts {@code rows} into segments of at most {@code maxSegmentRowCount} rows. */
    public SortedRun(AssignedRows rows, NodeOrder order, int maxSegmentRowCount) {
        int rowCount = rows.rows().getRowCount();
        int[] ranks = order.listRanks(rows.treeNodeIds(), rowCount);
        RowGroups groups = RowGroups.sort(ranks, order.getRankCount(), 0);
        this.rows = rows;
        rowIndexes = groups.getRowIndexes();
        segmentStarts = findSegmentStarts(groups, maxSegmentRowCount);
        index = new Index(new int[getSegmentCount()], new int[getSegmentCount()]);
        Arrays.setAll(index.firstRanks, segment -> ranks[rowIndexes[segmentStarts[segment]]]);
        Arrays.setAll(index.lastRanks, segment -> ranks[rowIndexes[segmentStarts[segment + 1] - 1]]);
        encoder = new RowSegments.Encoder(rows.rows().getDimension());
    }

    /** Returns the position of each segment's first row, followed by the row count. */
    private static int[] findSegmentStarts(RowGroups groups, int maxRowCount) {
        int rowCount = groups.getRowIndexes().length;
        int minRowCount = Math.ceilDiv(rowCount, MAX_BOUNDARY_COUNT);
        IntStream.Builder starts = IntStream.builder().add(0);
        for (int rank = 0, start = 0; start < rowCount; rank++) {
            int end = groups.getStart(rank + 1);
            while (end - start > maxRowCount) {
                start += maxRowCount;
                starts.add(start);
            }
            if (end - start >= minRowCount || end == rowCount) {
                start = end;
                starts.add(start);
            }
        }
        return starts.build().toArray();
    }

    public int getSegmentCount() {
        return segmentStarts.length - 1;
    }

    /** Returns a value that does not reference the rows. */
    public Index getIndex() {
        return index;
    }

    /** Returns a segment in a heap buffer that the next call overwrites. */
    public ByteBuffer encodeSegment(int segmentIndex) {
        encoder.addRows(rows, rowIndexes, segmentStarts[segmentIndex], segmentStarts[segmentIndex + 1]);
        return encoder.finishSegment();
    }

    /** The lowest and the highest subtree rank in each segment. Immutable. */
    public static final class Index {
        private final int[] firstRanks;
        private final int[] lastRanks;

        private Index(int[] firstRanks, int[] lastRanks) {
            this.firstRanks = firstRanks;
            this.lastRanks = lastRanks;
        }

        /** Returns the index of the segments of {@code parts}, whose ranks must ascend from one to the next. */
        public static Index concatenate(List<Index> parts) {
            return new Index(
                    parts.stream()
                            .flatMapToInt(part -> Arrays.stream(part.firstRanks))
                            .toArray(),
                    parts.stream()
                            .flatMapToInt(part -> Arrays.stream(part.lastRanks))
                            .toArray());
        }

        /** Returns the ascending segments that together hold all rows of {@code ascendingRanks}, and possibly a few others. */
        public int[] findSegments(int[] ascendingRanks) {
            IntStream.Builder segments = IntStream.builder();
            int segment = 0;
            for (int rank : ascendingRanks) {
                segment = skipLowerSegments(segment, rank);
                while (segment < firstRanks.length && firstRanks[segment] <= rank) {
                    segments.add(segment++);
                }
            }
            return segments.build().toArray();
        }

        /** Returns the first segment from {@code start} on whose last rank is at least {@code rank}. */
        private int skipLowerSegments(int start, int rank) {
            int low = start;
            for (int high = lastRanks.length; low < high; ) {
                int middle = (low + high) >>> 1;
                if (lastRanks[middle] < rank) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }
}
