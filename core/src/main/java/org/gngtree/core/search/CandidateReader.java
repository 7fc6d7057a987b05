package org.gngtree.core.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.shard.LeafRows;
import org.gngtree.core.shard.RowDecoder;
import org.gngtree.core.shard.ShardNode;
import org.gngtree.core.shard.StoredSubtree;
import org.jspecify.annotations.Nullable;

/**
 * Holds the rows that passed all filters of one query, until it reads them with few, coalesced reads and offers them to
 * the collector. Not thread-safe.
 */
final class CandidateReader {
    /** Candidates this close share a read. See journal/query-speed.md for other gaps. */
    private static final int MAX_GAP_BYTES = 16 * 1024;

    private static final int INITIAL_CAPACITY = 64;

    private final QueryShape shape;
    private final HitCollector collector;
    private final SearchCounts counts;
    private final RecordReader reader;
    private final RowDecoder decoder;
    private final float[] rowValues;
    private final List<LeafCandidates> leaves = new ArrayList<>();
    private int[] rows = new int[INITIAL_CAPACITY];
    private double[] lowerBounds = new double[INITIAL_CAPACITY];
    private int candidateCount;
    private StoredSubtree.@Nullable CodeSlice codeSlice;
    private @Nullable ShardNode codeLeaf;

    CandidateReader(QueryShape shape, HitCollector collector, SearchCounts counts, RecordReader reader, int dimension) {
        this.shape = shape;
        this.collector = collector;
        this.counts = counts;
        this.reader = reader;
        this.decoder = new RowDecoder(dimension);
        this.rowValues = new float[dimension];
    }

    int getCandidateCount() {
        return candidateCount;
    }

    /** Adds a row of the current leaf, in ascending order and numbered within its subtree. */
    void addCandidate(int row, double lowerBound) {
        if (candidateCount == rows.length) {
            rows = Arrays.copyOf(rows, 2 * candidateCount);
            lowerBounds = Arrays.copyOf(lowerBounds, 2 * candidateCount);
        }
        rows[candidateCount] = row;
        lowerBounds[candidateCount++] = lowerBound;
    }

    /** Assigns the candidates since the previous call to {@code leaf}. */
    void finishLeaf(StoredSubtree subtree, ShardNode leaf) {
        int start = leaves.isEmpty() ? 0 : leaves.getLast().end;
        if (candidateCount > start) {
            leaves.add(new LeafCandidates(subtree, leaf, start, candidateCount));
        }
    }

    /** Returns the codes of {@code leaf}, which are valid until the next call on this object that reads a file. */
    @SuppressWarnings("ReferenceEquality") // Equal nodes of different subtrees have their own codes.
    StoredSubtree.CodeSlice loadCodes(StoredSubtree subtree, ShardNode leaf) throws IOException {
        if (codeSlice == null || leaf != codeLeaf) {
            codeSlice = subtree.loadCodes(leaf, codeSlice);
            codeLeaf = leaf;
        }
        return codeSlice;
    }

    /** Reads the candidates whose lower bound is at most {@code limit}, and forgets all. */
    void readCandidates(double limit) throws IOException {
        for (LeafCandidates candidates : leaves) {
            ShardNode leaf = candidates.leaf;
            int end = candidates.start;
            double minLowerBound = Double.POSITIVE_INFINITY;
            for (int index = candidates.start; index < candidates.end; index++) {
                if (lowerBounds[index] <= limit
                        && collector.canAccept(leaf.minId(), leaf.maxId(), lowerBounds[index])) {
                    minLowerBound = Math.min(minLowerBound, lowerBounds[index]);
                    rows[end++] = rows[index];
                }
            }
            if (end > candidates.start) {
                LeafRows leafRows = candidates.subtree.openRows(leaf, loadCodes(candidates.subtree, leaf));
                offerRows(leafRows, leaf, minLowerBound, candidates.start, end);
            }
        }
        leaves.clear();
        candidateCount = 0;
    }

    private void offerRows(LeafRows leafRows, ShardNode leaf, double lowerBound, int start, int end)
            throws IOException {
        int loadedEnd = 0;
        for (int index = start; index < end; index++) {
            int row = rows[index];
            if (row >= loadedEnd) {
                loadedEnd = findReadEnd(leafRows, index, end);
                leafRows.loadRows(reader, row, loadedEnd);
                counts.countRead(loadedEnd - row);
            }
            long id = leafRows.decodeRow(reader, decoder, row, rowValues);
            counts.countComparison();
            collector.offerHit(id, shape.measureRow(rowValues, 0));
            // Ids ascend within a leaf, so all later rows have ids above this one.
            if (!collector.canAccept(id + 1, leaf.maxId(), lowerBound)) {
                return;
            }
        }
    }

    private int findReadEnd(LeafRows leafRows, int start, int end) {
        int maxGapRowCount = MAX_GAP_BYTES / leafRows.getRowSize();
        int maxEndRow = rows[start] + leafRows.getMaxLoadCount();
        int endRow = rows[start] + 1;
        for (int index = start + 1;
                index < end && rows[index] - endRow <= maxGapRowCount && rows[index] < maxEndRow;
                index++) {
            endRow = rows[index] + 1;
        }
        return endRow;
    }

    private record LeafCandidates(StoredSubtree subtree, ShardNode leaf, int start, int end) {}
}
