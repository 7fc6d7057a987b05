package org.gngtree.core.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.gngtree.core.codes.CandidateSink;
import org.gngtree.core.codes.CodeProbe;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.codes.SegmentScanner;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.SegmentSpan;

/** Scans one subtree in row order for all tasks that visit it, so that they share each pass over its codes. */
final class SubtreePass {
    /** With so many tasks, each pays only a small part of the cache misses. */
    private static final int MIN_SHARED_TASK_COUNT = 8;

    private final IndexSubtree subtree;

    private final List<QueryScanState> searches = new ArrayList<>();
    private final List<SubtreeVisit> visits = new ArrayList<>();

    /** The spans that are yet to be scanned, in row order. */
    private final Deque<PendingSpan> pendingSpans = new ArrayDeque<>();

    SubtreePass(IndexSubtree subtree) {
        this.subtree = subtree;
    }

    /** Adds a visit of this subtree. A task has at most one. */
    void addVisit(QueryScanState search, SubtreeVisit visit) {
        searches.add(search);
        visits.add(visit);
    }

    Codebook getCodebook() {
        return subtree.getCodebook();
    }

    /** Scans at most one segment, and returns whether any span is left. All visits must have been added. */
    boolean scanNextSpan() {
        if (pendingSpans.isEmpty()) {
            // The planes are tested only now, with the limits that the earlier subtrees of the pass have lowered.
            List<VisitScanner> scanners = new ArrayList<>(visits.size());
            for (int index = 0; index < visits.size(); index++) {
                scanners.add(new VisitScanner(
                        searches.get(index), visits.get(index), visits.size() >= MIN_SHARED_TASK_COUNT));
            }
            scanSpan(subtree.getSpan(), scanners);
        } else {
            PendingSpan next = pendingSpans.pop();
            scanSpan(next.span, next.scanners);
        }
        return !pendingSpans.isEmpty();
    }

    private void scanSpan(SegmentSpan span, List<VisitScanner> parentScanners) {
        List<VisitScanner> accepted = new ArrayList<>(parentScanners.size());
        for (VisitScanner scanner : parentScanners) {
            if (scanner.enterSpan(span)) {
                accepted.add(scanner);
            }
        }
        if (accepted.isEmpty()) {
            return;
        }
        if (span.isSegment()) {
            scanSegment(span, subtree.getSegment(span), accepted);
        }
        for (int part = span.parts().size() - 1; part >= 0; part--) {
            pendingSpans.push(new PendingSpan(span.parts().get(part), accepted));
        }
    }

    private void scanSegment(SegmentSpan span, IndexSegment segment, List<VisitScanner> accepted) {
        if (!segment.getExactLeaves().isEmpty()) {
            accepted.forEach(scanner -> scanner.scanExactLeaves(segment));
        }
        CodeSegment codes = segment.getCodes();
        if (codes == null) {
            return;
        }
        List<CodeProbe> probes = new ArrayList<>(accepted.size());
        List<CandidateSink> sinks = new ArrayList<>(accepted.size());
        for (VisitScanner scanner : accepted) {
            CandidateSink sink = scanner.scanCells(span) ? null : scanner.createSink(segment);
            if (sink != null) {
                probes.add(scanner.getProbe());
                sinks.add(sink);
            }
        }
        if (!probes.isEmpty()) {
            SegmentScanner.scanRows(codes, probes, sinks);
        }
    }

    private record PendingSpan(SegmentSpan span, List<VisitScanner> scanners) {}
}
