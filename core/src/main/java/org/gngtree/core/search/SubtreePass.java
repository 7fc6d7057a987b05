package org.gngtree.core.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.codes.CandidateSink;
import org.gngtree.core.codes.CodeProbe;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.codes.SegmentScanner;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.SegmentSpan;
import org.jspecify.annotations.Nullable;

/** Scans one subtree in row order for all tasks that visit it, so that they share each pass over its codes. */
final class SubtreePass {
    private final IndexSubtree subtree;
    private final List<Cursor> cursors = new ArrayList<>();

    /** The spans that are yet to be scanned, in row order. */
    private final Deque<PendingSpan> pendingSpans = new ArrayDeque<>();

    SubtreePass(IndexSubtree subtree) {
        this.subtree = subtree;
        pendingSpans.push(new PendingSpan(subtree.getSpan(), cursors));
    }

    /** Adds a visit of this subtree. A task has at most one. */
    void addVisit(QueryScanState search, SubtreeVisit visit) {
        cursors.add(new Cursor(new VisitScanner(search, visit), null));
    }

    /** Scans at most one segment, and returns whether any span is left. All visits must have been added. */
    boolean scanNextSpan() {
        PendingSpan next = pendingSpans.pop();
        scanSpan(next.span, next.cursors);
        return !pendingSpans.isEmpty();
    }

    private void scanSpan(SegmentSpan span, List<Cursor> parentCursors) {
        List<Cursor> accepted = new ArrayList<>();
        int firstRow = span.endRow();
        for (Cursor cursor : parentCursors) {
            IndexNode node = cursor.scanner.enterSpan(span) ? cursor.findAcceptedNode(span.nodes()) : null;
            if (node != null) {
                accepted.add(cursor);
                firstRow = Math.min(
                        firstRow,
                        Math.max(node.firstRow(), cursor.scanner.getVisit().firstRow()));
            }
        }
        if (accepted.isEmpty()) {
            return;
        }
        if (span.isSegment()) {
            scanSegment(
                    span,
                    subtree.getSegment(span),
                    Math.max(firstRow, span.firstRow()),
                    findEndRow(span, accepted),
                    accepted);
            return;
        }
        SplitPlanes planes = span.planes();
        accepted.replaceAll(
                cursor -> new Cursor(cursor.scanner, planes == null ? null : cursor.scanner.measureChildren(planes)));
        for (SegmentSpan part : span.parts().reversed()) {
            pendingSpans.push(new PendingSpan(part, accepted));
        }
    }

    /** Returns the row after the last one of {@code span} that any cursor accepts. */
    private static int findEndRow(SegmentSpan span, List<Cursor> accepted) {
        int endRow = span.firstRow();
        for (int index = 0; index < accepted.size() && endRow < span.endRow(); index++) {
            Cursor cursor = accepted.get(index);
            IndexNode node =
                    Objects.requireNonNull(cursor.findAcceptedNode(span.nodes().reversed()));
            endRow = Math.max(
                    endRow, Math.min(node.getEndRow(), cursor.scanner.getVisit().endRow()));
        }
        return Math.min(endRow, span.endRow());
    }

    private static void scanSegment(
            SegmentSpan span, IndexSegment segment, int firstRow, int endRow, List<Cursor> accepted) {
        accepted.forEach(cursor -> cursor.scanner.scanExactLeaves(segment));
        CodeSegment codes = segment.getCodes();
        if (codes == null || (!segment.getExactLeaves().isEmpty() && segment.countCodes(firstRow, endRow) == 0)) {
            return;
        }
        List<CodeProbe> probes = new ArrayList<>(accepted.size());
        List<CandidateSink> sinks = new ArrayList<>(accepted.size());
        for (Cursor cursor : accepted) {
            if (!cursor.scanner.scanCells(span, segment)) {
                probes.add(cursor.scanner.getProbe());
                sinks.add(cursor.scanner.createSink(segment, firstRow, endRow));
            }
        }
        if (!probes.isEmpty()) {
            SegmentScanner.scanRows(
                    codes, segment.countCodes(0, firstRow), segment.countCodes(0, endRow), probes, sinks);
        }
    }

    private record PendingSpan(SegmentSpan span, List<Cursor> cursors) {}

    /** @param siblings the plane bounds of the nodes of the current span, if their parent has planes */
    private record Cursor(VisitScanner scanner, SplitPlanes.@Nullable ChildBounds siblings) {
        @Nullable
        IndexNode findAcceptedNode(List<IndexNode> nodes) {
            for (IndexNode node : nodes) {
                if (scanner.acceptsNode(node, siblings)) {
                    return node;
                }
            }
            return null;
        }
    }
}
