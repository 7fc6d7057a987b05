package org.gngtree.core.search;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.codes.CandidateSink;
import org.gngtree.core.codes.CodeProbe;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.filter.BoxBounds;
import org.gngtree.core.shard.CodedRows;
import org.gngtree.core.shard.ExactRows;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.SegmentSpan;
import org.jspecify.annotations.Nullable;

/**
 * Applies one task's pruning tests to the nodes and rows of one {@link SubtreeVisit}. Not thread-safe.
 *
 * <p>A row outside the {@link RowMask} must never reach the {@link CandidateSet}, where its upper bound would exclude true hits.
 */
final class VisitScanner {
    private static final long[] NO_BLOCKS = new long[CodeSegment.MAX_BLOCK_COUNT / Long.SIZE];

    private final QueryScanState search;
    private final QueryShape shape;
    private final CandidateSet candidates;
    private final SubtreeVisit visit;
    private final IndexSubtree subtree;
    private final RowRanges ranges;
    private final @Nullable RowMask mask;
    private boolean isDeferred;
    private int spanFirstRow;
    private int spanEndRow;

    VisitScanner(QueryScanState search, SubtreeVisit visit) {
        this.search = search;
        this.visit = visit;
        shape = search.getShape();
        candidates = search.getCandidates();
        subtree = visit.subtree();
        mask = search.findRowMask(visit.shard());
        ranges = new RowRanges(visit, shape, candidates.getLimit());
    }

    /**
     * Returns whether the visit continues with {@code span}. Spans must come in row order: a task with too many candidates
     * defers the rows from {@code span} on to a later round.
     */
    boolean enterSpan(SegmentSpan span) {
        if (isDeferred || !overlapsRows(span.firstRow(), span.endRow()) || search.updateCancellation()) {
            return false;
        }
        if (candidates.isFull()) {
            search.deferVisit(visit.withRows(Math.max(visit.firstRow(), span.firstRow()), visit.endRow()));
            isDeferred = true;
        }
        return !isDeferred && trimSpan(span);
    }

    /** Sets the rows of the current span to those from its first to its last accepted node, and returns whether there is one. */
    private boolean trimSpan(SegmentSpan span) {
        spanFirstRow = span.firstRow();
        spanEndRow = span.endRow();
        // Where the axes are correlated, hyperboxes seldom exclude a node from a ball that the planes have not.
        // A box tests the leaves of a segment instead.
        if (shape instanceof QueryShape.Ball ? !search.getNodeTests().shouldTest() : span.isSegment()) {
            return true;
        }
        IndexNode first = findAcceptedNode(span.nodes());
        if (first != null && span.nodes().size() > 1) {
            spanFirstRow = first.firstRow();
            spanEndRow = Objects.requireNonNull(findAcceptedNode(span.nodes().reversed()))
                    .getEndRow();
        }
        return first != null;
    }

    /** Tests {@code node} by the splitting hyperplanes, its hyperbox and its id range. */
    private boolean acceptsNode(IndexNode node) {
        if (!overlapsRows(node.firstRow(), node.getEndRow())) {
            return false;
        }
        // Among duplicates of the query, and in a full page, the ids decide without the box.
        boolean isAccepted = candidates.canAccept(node.minId(), node.maxId(), 0)
                && candidates.canAccept(
                        node.minId(), node.maxId(), shape.measureBox(node.box(), candidates.getLimit()));
        if (!isAccepted) {
            search.getNodeTests().countExclusion();
        }
        return isAccepted;
    }

    private boolean overlapsRows(int firstRow, int endRow) {
        return visit.overlapsRows(firstRow, endRow)
                && ranges.overlapsRows(firstRow, endRow, candidates.getLimit())
                && (mask == null || mask.containsRows(firstRow, endRow, 1));
    }

    private boolean isMaskedOut(int row) {
        return mask != null && !mask.containsRow(row);
    }

    /** Returns the first of {@code nodes} that can hold a hit, or null. */
    private @Nullable IndexNode findAcceptedNode(List<IndexNode> nodes) {
        for (IndexNode node : nodes) {
            if (acceptsNode(node)) {
                return node;
            }
        }
        return null;
    }

    CodeProbe getProbe() {
        return search.getProbe();
    }

    void scanExactLeaves(IndexSegment segment) {
        for (IndexSegment.ExactLeaf leaf : segment.getExactLeaves()) {
            if (acceptsNode(leaf.node()) && !search.updateCancellation()) {
                scanExactRows(leaf.node(), leaf.rows());
            }
        }
    }

    private void scanExactRows(IndexNode leaf, ExactRows rows) {
        ExactRows.RowConsumer consumer = (offset, distance) -> {
            if (distance <= candidates.getLimit() && !isMaskedOut(leaf.firstRow() + offset)) {
                search.addExactRow(subtree.getId(leaf.firstRow() + offset), distance);
            }
        };
        search.getCounts().countFilteredRows(leaf.rowCount());
        if (candidates.canAccept(
                leaf.minId(), leaf.maxId(), shape.measureBox(rows.getInlierBox(), candidates.getLimit()))) {
            search.getCounts().countDecodedRows(rows.measureInliers(shape, candidates.getLimit(), consumer));
        }
        search.getCounts().countDecodedRows(rows.measureOutliers(shape, consumer));
    }

    /** Scans the coded leaves of a segment for a box without their codes. Returns false, and has no effect, if the codes are needed. */
    boolean scanCells(SegmentSpan span) {
        BoxFilter filter = search.getBoxFilter();
        if (filter == null) {
            return false;
        }
        int rowCount = filter.startSegment(subtree, span, (minId, maxId) -> candidates.canAccept(minId, maxId, 0));
        if (rowCount == 0) {
            return true;
        }
        if (filter.needsCells() && !search.filterByCells(visit.shard(), filter)) {
            return false;
        }
        search.getCounts().countFilteredRows(rowCount);
        filter.visitRows((row, isInside) -> {
            if (isMaskedOut(row)) {
                return;
            }
            long id = subtree.getId(row);
            if (isInside) {
                search.addExactRow(id, 0);
            } else if (candidates.canAccept(id, id, 0)) {
                candidates.addCandidate(
                        new CandidateSet.Candidate(visit.shard(), row, id, 0, Double.POSITIVE_INFINITY));
            }
        });
        return true;
    }

    /** Returns the codes to scan in {@code segment}, which must have some. A box needs all, because it maps codes to leaves. */
    CodedRows selectCodes(IndexSegment segment) {
        return mask == null || shape instanceof QueryShape.Box ? segment : mask.selectCodes(segment);
    }

    /** Returns the receiver of a scan of the {@code codes} of the {@code segment} that was entered last, or null if none of them can be a hit. */
    @Nullable
    CandidateSink createSink(IndexSegment segment, CodedRows codes) {
        int start = Math.max(spanFirstRow, visit.firstRow());
        int end = Math.min(spanEndRow, visit.endRow());
        long[] blocks = ranges.selectBlocks(codes, start, end, candidates.getLimit());
        MaskedSegment masked = mask != null && codes instanceof IndexSegment ? mask.getSegment(segment) : null;
        if (masked != null) {
            masked.retainBlocks(blocks);
        }
        if (Arrays.equals(blocks, NO_BLOCKS)) {
            return null;
        }
        IndexNode scanned = visit.scannedNode();
        int scannedCount = scanned == null
                ? 0
                : codes.countCodes(Math.max(start, scanned.firstRow()), Math.min(end, scanned.getEndRow()));
        return new SegmentSink(segment, codes, masked, blocks, codes.countCodes(start, end) - scannedCount);
    }

    private final class SegmentSink implements CandidateSink {
        private final IndexSegment segment;
        private final CodedRows codes;

        /** Null if all rows of {@link #codes} match. */
        private final @Nullable MaskedSegment masked;

        private final long[] blocks;

        /** Keeps a row that is scanned for another task, or for a second time, out of the counts. */
        private int uncountedRowCount;

        private int lastLeafRow = -1;
        private boolean isLeafInside;
        private boolean isLeafOutside;

        SegmentSink(
                IndexSegment segment, CodedRows codes, @Nullable MaskedSegment masked, long[] blocks, int rowCount) {
            this.codes = codes;
            this.masked = masked;
            this.blocks = blocks;
            this.segment = segment;
            uncountedRowCount = rowCount;
        }

        @Override
        public long[] getBlocks() {
            return blocks;
        }

        @Override
        public void countScannedRows(int rowCount) {
            int countedRowCount = Math.min(rowCount, uncountedRowCount);
            uncountedRowCount -= countedRowCount;
            search.getCounts().countFilteredRows(countedRowCount);
        }

        @Override
        public boolean acceptsRows(int firstCodeIndex, int endCodeIndex) {
            for (IndexNode leaf : segment.findLeaves(firstCodeIndex, endCodeIndex)) {
                classifyLeaf(leaf);
                if (!isLeafOutside && candidates.canAccept(leaf.minId(), leaf.maxId(), 0)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public long retainRows(int firstCodeIndex, long rows) {
            return masked == null ? rows : rows & masked.getMatches(firstCodeIndex);
        }

        @Override
        public double getLimit() {
            return candidates.getLimit();
        }

        @Override
        public void offerRow(int codeIndex, double rowLowerBound, double rowUpperBound) {
            int row = codes.findRow(codeIndex);
            long id = subtree.getId(row);
            if (row < spanFirstRow
                    || row >= spanEndRow
                    || !visit.overlapsRows(row, row + 1)
                    || !candidates.canAccept(id, id, rowLowerBound)) {
                return;
            }
            if (shape instanceof QueryShape.Box) {
                classifyLeaf(segment.findLeaves(codeIndex, codeIndex + 1).getFirst());
            }
            if (rowUpperBound == 0 || isLeafInside) {
                search.addExactRow(id, 0);
            } else if (!isLeafOutside) {
                candidates.addCandidate(
                        new CandidateSet.Candidate(visit.shard(), row, id, rowLowerBound, rowUpperBound));
            }
        }

        private void classifyLeaf(IndexNode leaf) {
            if (leaf.firstRow() != lastLeafRow && shape instanceof QueryShape.Box query) {
                lastLeafRow = leaf.firstRow();
                isLeafInside = BoxBounds.containsBox(query.box(), leaf.box());
                isLeafOutside = !BoxBounds.intersectsBox(query.box(), leaf.box());
            }
        }
    }
}
