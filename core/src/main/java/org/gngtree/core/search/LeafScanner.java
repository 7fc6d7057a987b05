package org.gngtree.core.search;

import java.io.IOException;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.LeafFilter;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.RepeatedRow;
import org.gngtree.core.shard.ShardNode;
import org.gngtree.core.shard.StoredSubtree;
import org.jspecify.annotations.Nullable;

/**
 * Filters the rows of leaves by their codes for one query. With a {@link LimitPredictor} it reads the candidates last, when
 * the limit is tightest; without one it reads them after each leaf. Not thread-safe.
 */
final class LeafScanner {
    /** Bounds the candidates held where codes cannot separate rows, as among duplicates. Each hit adds to the bound. */
    private static final int MAX_CANDIDATE_COUNT = 8192;

    private static final int MAX_CANDIDATES_PER_HIT = 32;

    private final QueryShape shape;
    private final HitCollector collector;
    private final @Nullable LimitPredictor predictor;
    private final LeafFilter filter;
    private final CandidateReader candidates;
    private final int dimension;
    private final int maxCandidateCount;
    private long[] masks = {};

    LeafScanner(
            Query query,
            HitCollector collector,
            @Nullable LimitPredictor predictor,
            SearchCounts counts,
            RecordReader reader) {
        this.collector = collector;
        this.predictor = predictor;
        shape = QueryShape.of(query);
        dimension = query.getDimension();
        filter = shape.createFilter();
        candidates = new CandidateReader(shape, collector, counts, reader, dimension);
        maxCandidateCount =
                predictor == null ? 0 : MAX_CANDIDATE_COUNT + MAX_CANDIDATES_PER_HIT * query.getMaxHitCount();
    }

    /** Returns the squared distance above which rows are skipped. It never increases. */
    double getLimit() {
        double limit = collector.getDistanceLimit();
        return (predictor != null && predictor.getLimit() < limit) ? predictor.getLimit() : limit;
    }

    /** Returns false if a node whose rows are at least {@code lowerBound} away is skipped. */
    boolean acceptsNode(ShardNode node, double lowerBound) {
        return lowerBound <= getLimit() && collector.canAccept(node.minId(), node.maxId(), lowerBound);
    }

    /** Returns the array in which the caller selects the rows of the next leaf, with one mask per code block. */
    long[] getMasks(int rowCount) {
        if (LeafCodes.getBlockCount(rowCount) > masks.length) {
            masks = new long[2 * LeafCodes.getBlockCount(rowCount)];
        }
        return masks;
    }

    /** Scans the selected rows of an accepted leaf. Returns whether it read any candidates. */
    boolean scanLeaf(StoredSubtree subtree, ShardNode leaf, double lowerBound) throws IOException {
        excludeRepeatedRow(leaf);
        StoredSubtree.CodeSlice slice = candidates.loadCodes(subtree, leaf);
        filter.filterLeaf(leaf.region(), getLimit(), slice.codes(), slice.offset(), leaf.rowCount(), masks);
        for (int block = 0; block < LeafCodes.getBlockCount(leaf.rowCount()); block++) {
            for (long mask = masks[block]; mask != 0; mask &= mask - 1) {
                measureRow(
                        leaf, slice, block * LeafCodes.BLOCK_ROW_COUNT + Long.numberOfTrailingZeros(mask), lowerBound);
            }
        }
        candidates.finishLeaf(subtree, leaf);
        boolean shouldRead = candidates.getCandidateCount() > maxCandidateCount;
        if (shouldRead) {
            readCandidates();
        }
        return shouldRead;
    }

    void readCandidates() throws IOException {
        candidates.readCandidates(getLimit());
    }

    private void measureRow(ShardNode leaf, StoredSubtree.CodeSlice slice, int row, double leafLowerBound) {
        LeafFilter.CellDistance cell = filter.measureCell(
                slice.codes(),
                slice.offset() + LeafCodes.locateRow(row, dimension),
                LeafCodes.getStride(row, leaf.rowCount()));
        if (cell.lowerBound() <= getLimit()) {
            candidates.addCandidate(leaf.firstRow() + row, Math.max(leafLowerBound, cell.lowerBound()));
            if (predictor != null) {
                predictor.addCandidate(cell);
            }
        }
    }

    private void excludeRepeatedRow(ShardNode leaf) {
        RepeatedRow repeatedRow = leaf.repeatedRow();
        if (repeatedRow != null && !acceptsNode(leaf, shape.measureRow(repeatedRow.values(), 0))) {
            for (int block = 0; block < repeatedRow.masks().length; block++) {
                masks[block] &= ~repeatedRow.masks()[block];
            }
        }
    }
}
