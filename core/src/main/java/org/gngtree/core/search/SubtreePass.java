package org.gngtree.core.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.core.codes.CandidateSink;
import org.gngtree.core.codes.CodeProbe;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.codes.SegmentScanner;
import org.gngtree.core.shard.CodedRows;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.SegmentSpan;

/** Scans one subtree in row order for all tasks that visit it, so that they share each pass over its codes. */
public final class SubtreePass {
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

    /** Takes over the visits of {@code other}, which has the same subtree and other tasks. Neither pass may have started. */
    void addVisits(SubtreePass other) {
        searches.addAll(other.searches);
        visits.addAll(other.visits);
    }

    int getVisitCount() {
        return visits.size();
    }

    IndexSubtree getSubtree() {
        return subtree;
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
                scanners.add(new VisitScanner(searches.get(index), visits.get(index)));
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
        if (segment.getCodes() == null) {
            return;
        }
        // The tasks of a request share one mask, so there is seldom a second batch.
        Map<CodedRows, ProbeBatch> batches = new LinkedHashMap<>(2);
        for (VisitScanner scanner : accepted) {
            if (scanner.scanCells(span)) {
                continue;
            }
            CodedRows codes = scanner.selectCodes(segment);
            CandidateSink sink = scanner.createSink(segment, codes);
            if (sink != null) {
                ProbeBatch batch =
                        batches.computeIfAbsent(codes, _ -> new ProbeBatch(new ArrayList<>(), new ArrayList<>()));
                batch.probes.add(scanner.getProbe());
                batch.sinks.add(sink);
            }
        }
        batches.forEach((codes, batch) ->
                SegmentScanner.scanRows(Objects.requireNonNull(codes.getCodes()), batch.probes, batch.sinks));
    }

    private record ProbeBatch(List<CodeProbe> probes, List<CandidateSink> sinks) {}

    private record PendingSpan(SegmentSpan span, List<VisitScanner> scanners) {}
}
