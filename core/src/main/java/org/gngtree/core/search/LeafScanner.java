package org.gngtree.core.search;

import java.io.IOException;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.LeafFilter;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.LeafRows;
import org.gngtree.core.shard.RepeatedRow;
import org.gngtree.core.shard.ShardNode;
import org.gngtree.core.shard.StoredSubtree;
import org.jspecify.annotations.Nullable;

/**
 * Offers the rows of leaves to one query's collector: filters by code, then reads the candidates with few, coalesced reads
 * and measures them. Not thread-safe.
 */
final class LeafScanner {
    /** Candidates this close share a read. See journal/query-speed.md for other gaps. */
    private static final int MAX_GAP_BYTES = 16 * 1024;

    private final QueryShape shape;
    private final HitCollector collector;
    private final SearchCounts counts;
    private final LeafFilter filter;
    private final RecordReader reader;
    private final float[] rowValues;
    private long[] masks = {};
    private int[] candidates = {};
    private StoredSubtree.@Nullable CodeSlice codeSlice;

    LeafScanner(QueryShape shape, HitCollector collector, SearchCounts counts, RecordReader reader, int dimension) {
        this.shape = shape;
        this.collector = collector;
        this.counts = counts;
        this.reader = reader;
        this.filter = shape.createFilter();
        this.rowValues = new float[dimension];
    }

    /** Returns the array in which the caller selects the rows of the next leaf, with one mask per code block. */
    long[] getMasks(int rowCount) {
        if (rowCount > candidates.length) {
            masks = new long[2 * LeafCodes.getBlockCount(rowCount)];
            candidates = new int[masks.length * LeafCodes.BLOCK_ROW_COUNT];
        }
        return masks;
    }

    /** Scans the selected rows of a leaf whose {@code lowerBound} the collector accepts. Returns whether it read any. */
    boolean scanLeaf(StoredSubtree subtree, ShardNode leaf, double lowerBound) throws IOException {
        excludeRepeatedRow(leaf);
        double limit = collector.getDistanceLimit();
        StoredSubtree.CodeSlice slice = subtree.loadCodes(leaf, codeSlice);
        codeSlice = slice;
        if (limit < Double.POSITIVE_INFINITY) {
            filter.filterLeaf(leaf.region(), limit, slice.codes(), slice.offset(), leaf.rowCount(), masks);
        }
        int candidateCount = 0;
        for (int block = 0; block < LeafCodes.getBlockCount(leaf.rowCount()); block++) {
            int firstRow = leaf.firstRow() + block * LeafCodes.BLOCK_ROW_COUNT;
            for (long mask = masks[block]; mask != 0; mask &= mask - 1) {
                candidates[candidateCount++] = firstRow + Long.numberOfTrailingZeros(mask);
            }
        }
        if (candidateCount > 0) {
            offerCandidates(subtree.openRows(leaf, slice), leaf, lowerBound, candidateCount);
        }
        return candidateCount > 0;
    }

    private void excludeRepeatedRow(ShardNode leaf) {
        RepeatedRow repeatedRow = leaf.repeatedRow();
        if (repeatedRow != null
                && !collector.canAccept(leaf.minId(), leaf.maxId(), shape.measureRow(repeatedRow.values(), 0))) {
            for (int block = 0; block < repeatedRow.masks().length; block++) {
                masks[block] &= ~repeatedRow.masks()[block];
            }
        }
    }

    private void offerCandidates(LeafRows rows, ShardNode leaf, double lowerBound, int candidateCount)
            throws IOException {
        int loadedEnd = 0;
        for (int index = 0; index < candidateCount; index++) {
            int row = candidates[index];
            if (row >= loadedEnd) {
                loadedEnd = findReadEnd(rows, index, candidateCount);
                rows.loadRows(reader, row, loadedEnd);
                counts.countRead(loadedEnd - row);
            }
            long id = rows.decodeRow(reader, row, rowValues);
            counts.countComparison();
            collector.offerHit(id, shape.measureRow(rowValues, 0));
            // Ids ascend within a leaf, so all later rows have ids above this one.
            if (!collector.canAccept(id + 1, leaf.maxId(), lowerBound)) {
                return;
            }
        }
    }

    private int findReadEnd(LeafRows rows, int firstIndex, int candidateCount) {
        int maxGapRowCount = MAX_GAP_BYTES / rows.getRowSize();
        int maxEndRow = candidates[firstIndex] + rows.getMaxLoadCount();
        int endRow = candidates[firstIndex] + 1;
        for (int index = firstIndex + 1;
                index < candidateCount && candidates[index] - endRow <= maxGapRowCount && candidates[index] < maxEndRow;
                index++) {
            endRow = candidates[index] + 1;
        }
        return endRow;
    }
}
