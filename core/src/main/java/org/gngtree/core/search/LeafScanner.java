package org.gngtree.core.search;

import java.io.IOException;
import java.util.BitSet;
import org.gngtree.core.filter.CodeFilter;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.RepeatedRow;
import org.gngtree.core.shard.ShardNode;
import org.gngtree.core.shard.StoredSubtree;
import org.jspecify.annotations.Nullable;

/**
 * Offers the rows of leaves to one query's collector: filters by code, then reads the candidates with few, coalesced reads
 * and measures them. Not thread-safe.
 */
final class LeafScanner {
    /** Candidates this close share a read. Smaller gaps save 2% of the time on cached files and double the read count. */
    private static final int MAX_GAP_BYTES = 64 * 1024;

    private final QueryShape shape;
    private final HitCollector collector;
    private final CodeFilter filter;
    private final RecordReader reader = new RecordReader();
    private final float[] rowValues;
    private final BitSet candidates = new BitSet();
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
        offerCandidates(subtree, leaf, lowerBound);
    }

    private void selectCandidates(StoredSubtree subtree, ShardNode leaf) throws IOException {
        double limit = collector.getDistanceLimit();
        StoredSubtree.CodeSlice slice = null;
        if (limit < Double.POSITIVE_INFINITY) {
            shape.prepareFilter(filter, leaf.region(), limit);
            slice = subtree.loadCodes(leaf, codeSlice);
            codeSlice = slice;
        }
        RepeatedRow repeatedRow = leaf.repeatedRow();
        long[] excludedMasks = (repeatedRow == null
                        || collector.canAccept(leaf.minId(), leaf.maxId(), shape.measureRow(repeatedRow.values(), 0)))
                ? null
                : repeatedRow.masks();
        candidates.clear();
        int bytesPerRow = LeafCodes.getBytesPerRow(rowValues.length);
        for (int firstRow = 0; firstRow < leaf.rowCount(); firstRow += LeafCodes.BLOCK_ROW_COUNT) {
            int rowCount = Math.min(LeafCodes.BLOCK_ROW_COUNT, leaf.rowCount() - firstRow);
            long mask = LeafCodes.getRowMask(rowCount);
            if (excludedMasks != null) {
                mask &= ~excludedMasks[firstRow / LeafCodes.BLOCK_ROW_COUNT];
            }
            if (slice != null && mask != 0) {
                mask = filter.filterBlock(slice.codes(), slice.offset() + firstRow * bytesPerRow, rowCount, mask);
            }
            for (; mask != 0; mask &= mask - 1) {
                candidates.set(firstRow + Long.numberOfTrailingZeros(mask));
            }
        }
    }

    private void offerCandidates(StoredSubtree subtree, ShardNode leaf, double lowerBound) throws IOException {
        int loadedEnd = 0;
        for (int row = candidates.nextSetBit(0); row >= 0; row = candidates.nextSetBit(row + 1)) {
            if (row >= loadedEnd) {
                loadedEnd = findReadEnd(subtree, row);
                subtree.loadRows(reader, leaf.firstRow() + row, leaf.firstRow() + loadedEnd);
            }
            long id = subtree.decodeRow(reader, leaf.firstRow() + row, rowValues);
            collector.offerHit(id, shape.measureRow(rowValues, 0));
            // Ids ascend within a leaf, so all later rows have ids above this one.
            if (!collector.canAccept(id + 1, leaf.maxId(), lowerBound)) {
                return;
            }
        }
    }

    private int findReadEnd(StoredSubtree subtree, int firstRow) {
        int maxGapRowCount = MAX_GAP_BYTES / subtree.getRowSize();
        int maxLoadCount = subtree.getMaxLoadCount();
        int endRow = firstRow + 1;
        for (int row = candidates.nextSetBit(endRow);
                row >= 0 && row - endRow <= maxGapRowCount && row - firstRow < maxLoadCount;
                row = candidates.nextSetBit(endRow)) {
            endRow = row + 1;
        }
        return endRow;
    }
}
