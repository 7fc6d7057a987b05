package org.gngtree.core.search;

import java.io.IOException;
import java.util.BitSet;
import org.gngtree.core.filter.CodeFilter;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.ShardNode;
import org.gngtree.core.shard.StoredSubtree;
import org.jspecify.annotations.Nullable;

/**
 * Offers the rows of leaves to one query's collector: filters by code, then reads the candidates with few, coalesced reads
 * and measures them. Not thread-safe.
 *
 * <p>No code can exclude a row that ties with the k-th hit. So a row that repeats its predecessor is read only if that
 * predecessor's distance and id show that it can still enter the answer.
 */
final class LeafScanner {
    /** Candidates this close share a read: copying the gap from the page cache costs about as much as a few system calls. */
    private static final int MAX_GAP_BYTES = 16 * 1024;

    private final QueryShape shape;
    private final HitCollector collector;
    private final CodeFilter filter;
    private final RecordReader reader = new RecordReader();
    private final float[] rowValues;
    private final BitSet candidates = new BitSet();
    private final BitSet repeatCandidates = new BitSet();
    private StoredSubtree.@Nullable CodeSlice codeSlice;

    LeafScanner(QueryShape shape, HitCollector collector, int dimension) {
        this.shape = shape;
        this.collector = collector;
        this.filter = new CodeFilter(dimension);
        this.rowValues = new float[dimension];
    }

    /** Scans a leaf whose {@code lowerBound} the collector accepts. */
    void scanLeaf(StoredSubtree subtree, ShardNode leaf, double lowerBound) throws IOException {
        selectCandidates(subtree, leaf);
        repeatCandidates.clear();
        offerRows(subtree, leaf, lowerBound, false);
        offerRows(subtree, leaf, lowerBound, true);
    }

    private void selectCandidates(StoredSubtree subtree, ShardNode leaf) throws IOException {
        double limit = collector.getDistanceLimit();
        StoredSubtree.CodeSlice slice = null;
        if (limit < Double.POSITIVE_INFINITY) {
            shape.prepareFilter(filter, leaf.region(), limit);
            slice = subtree.loadCodes(leaf, codeSlice);
            codeSlice = slice;
        }
        candidates.clear();
        int bytesPerRow = LeafCodes.getBytesPerRow(rowValues.length);
        for (int firstRow = 0; firstRow < leaf.rowCount(); firstRow += LeafCodes.BLOCK_ROW_COUNT) {
            int rowCount = Math.min(LeafCodes.BLOCK_ROW_COUNT, leaf.rowCount() - firstRow);
            long mask = LeafCodes.getRowMask(rowCount) & ~leaf.getRepeatMask(firstRow / LeafCodes.BLOCK_ROW_COUNT);
            if (slice != null && mask != 0) {
                mask = filter.filterBlock(slice.codes(), slice.offset() + firstRow * bytesPerRow, rowCount, mask);
            }
            for (; mask != 0; mask &= mask - 1) {
                candidates.set(firstRow + Long.numberOfTrailingZeros(mask));
            }
        }
    }

    /** Offers the candidates or, in the second pass, the repeats that the first pass selected. */
    private void offerRows(StoredSubtree subtree, ShardNode leaf, double lowerBound, boolean repeatPass)
            throws IOException {
        BitSet rows = repeatPass ? repeatCandidates : candidates;
        int loadedEnd = 0;
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            if (row >= loadedEnd) {
                loadedEnd = findReadEnd(subtree, rows, row);
                subtree.loadRows(reader, leaf.firstRow() + row, leaf.firstRow() + loadedEnd);
            }
            long id = subtree.decodeRow(reader, leaf.firstRow() + row, rowValues);
            double distance = shape.measureRow(rowValues, 0);
            collector.offerHit(id, distance);
            // Ids ascend within a leaf, so all later rows have ids above this one.
            if (!collector.canAccept(id + 1, leaf.maxId(), lowerBound)) {
                return;
            }
            if (!repeatPass && collector.canAccept(id + 1, leaf.maxId(), distance)) {
                repeatCandidates.set(row + 1, leaf.findRepeatEnd(row));
            }
        }
    }

    private static int findReadEnd(StoredSubtree subtree, BitSet rows, int firstRow) {
        int maxGapRowCount = MAX_GAP_BYTES / subtree.getRowSize();
        int maxLoadCount = subtree.getMaxLoadCount();
        int endRow = firstRow + 1;
        for (int row = rows.nextSetBit(endRow);
                row >= 0 && row - endRow <= maxGapRowCount && row - firstRow < maxLoadCount;
                row = rows.nextSetBit(endRow)) {
            endRow = row + 1;
        }
        return endRow;
    }
}
