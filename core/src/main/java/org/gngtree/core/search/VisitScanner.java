package org.gngtree.core.search;

import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.codes.CandidateSink;
import org.gngtree.core.codes.CodeProbe;
import org.gngtree.core.filter.BoxBounds;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.shard.ExactRows;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.SegmentSpan;
import org.jspecify.annotations.Nullable;

/** Applies one task's pruning tests to the nodes and rows of one {@link SubtreeVisit}. Not thread-safe. */
final class VisitScanner {
    private final QueryScanState search;
    private final QueryShape shape;
    private final CandidateSet candidates;
    private final SubtreeVisit visit;
    private final IndexSubtree subtree;
    private final double lowerBound;
    private boolean isDeferred;

    VisitScanner(QueryScanState search, SubtreeVisit visit) {
        this.search = search;
        this.visit = visit;
        shape = search.getShape();
        candidates = search.getCandidates();
        subtree = visit.subtree();
        lowerBound = Math.max(
                visit.lowerBound(), shape.measureRegion(subtree.getRegion()).lowerBound());
    }

    /**
     * Returns whether the visit continues with {@code span}. Spans must come in row order: a task with too many candidates
     * defers the rows from {@code span} on to a later round.
     */
    boolean enterSpan(SegmentSpan span) {
        if (isDeferred || !visit.overlapsRows(span.firstRow(), span.endRow()) || search.updateCancellation()) {
            return false;
        }
        if (candidates.isFull()) {
            search.deferVisit(visit.withRows(Math.max(visit.firstRow(), span.firstRow()), visit.endRow()));
            isDeferred = true;
        }
        return !isDeferred;
    }

    SplitPlanes.ChildBounds measureChildren(SplitPlanes planes) {
        return planes.new ChildBounds(shape.getCentre(), Halfspace.createUnbounded(shape.getCentre().length));
    }

    /** Tests {@code node} by the plane to its nearest sibling, its hyperbox and its id range. */
    boolean acceptsNode(IndexNode node, SplitPlanes.@Nullable ChildBounds siblings) {
        double limit = candidates.getLimit();
        return visit.overlapsRows(node.firstRow(), node.getEndRow())
                && lowerBound <= limit
                && (siblings == null || siblings.computeLowerBound(node.childIndex()) <= shape.getSquaredExtent(limit))
                && candidates.canAccept(node.minId(), node.maxId(), shape.measureBox(node.box(), limit));
    }

    SubtreeVisit getVisit() {
        return visit;
    }

    CodeProbe getProbe() {
        return search.getProbe(visit.shard());
    }

    void scanExactLeaves(IndexSegment segment) {
        for (IndexSegment.ExactLeaf leaf : segment.getExactLeaves()) {
            if (acceptsNode(leaf.node(), null) && !search.updateCancellation()) {
                scanExactRows(leaf.node(), leaf.rows());
            }
        }
    }

    private void scanExactRows(IndexNode leaf, ExactRows rows) {
        ExactRows.RowConsumer consumer = (offset, distance) -> {
            if (distance <= candidates.getLimit()) {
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
    boolean scanCells(SegmentSpan span, IndexSegment segment) {
        BoxFilter filter = search.getBoxFilter();
        if (filter == null) {
            return false;
        }
        filter.startSegment(subtree.getRoot().box(), span);
        int rowCount = 0;
        boolean needsLeaves = filter.testsLeaves() || !segment.getExactLeaves().isEmpty();
        for (IndexNode node : needsLeaves ? segment.getCodedLeaves() : span.nodes()) {
            rowCount += candidates.canAccept(node.minId(), node.maxId(), 0) ? filter.addNode(node) : 0;
        }
        if (filter.needsCells() && !search.filterByCells(visit.shard(), filter)) {
            return false;
        }
        search.getCounts().countFilteredRows(rowCount);
        filter.visitRows((row, isInside) -> {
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

    /** Returns the receiver of a scan of the codes of the rows from {@code firstRow} to {@code endRow}, exclusive. */
    CandidateSink createSink(IndexSegment segment, int firstRow, int endRow) {
        int start = Math.max(firstRow, visit.firstRow());
        int end = Math.min(endRow, visit.endRow());
        IndexNode scanned = visit.scannedNode();
        int scannedCount = scanned == null
                ? 0
                : segment.countCodes(Math.max(start, scanned.firstRow()), Math.min(end, scanned.getEndRow()));
        return new SegmentSink(segment, segment.countCodes(start, end) - scannedCount);
    }

    private final class SegmentSink implements CandidateSink {
        private final IndexSegment segment;

        /** Keeps a row that is scanned for another task, or for a second time, out of the counts. */
        private int uncountedRowCount;

        private int lastLeafRow = -1;
        private boolean isLeafInside;
        private boolean isLeafOutside;

        SegmentSink(IndexSegment segment, int rowCount) {
            this.segment = segment;
            uncountedRowCount = rowCount;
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
        public double getLimit() {
            return candidates.getLimit();
        }

        @Override
        public void offerRow(int codeIndex, double rowLowerBound, double rowUpperBound) {
            int row = segment.findRow(codeIndex);
            long id = subtree.getId(row);
            if (!visit.overlapsRows(row, row + 1) || !candidates.canAccept(id, id, rowLowerBound)) {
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
