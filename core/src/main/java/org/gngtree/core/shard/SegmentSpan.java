package org.gngtree.core.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.core.codes.CodeSegment;

/**
 * Consecutive rows that a search accepts or excludes together: a run of sibling tree nodes, or a part of a large leaf. A
 * span of at most {@link CodeSegment#MAX_ROW_COUNT} rows is a segment; a larger one is a single node, divided into parts.
 * The longest run of its children within that limit forms each part, and a leaf is cut at the limit. Stored files depend on this rule.
 *
 * @param nodes the tree nodes that hold the rows
 * @param parts in row order; empty for a segment
 */
public record SegmentSpan(List<IndexNode> nodes, int firstRow, int endRow, List<SegmentSpan> parts) {
    /** Returns the span of {@code node}. The result depends on the tree alone, so index files do not store it. */
    static SegmentSpan divideNode(IndexNode node) {
        if (node.rowCount() <= CodeSegment.MAX_ROW_COUNT) {
            return createSegment(List.of(node), node.firstRow(), node.getEndRow());
        }
        return new SegmentSpan(
                List.of(node),
                node.firstRow(),
                node.getEndRow(),
                node.isLeaf() ? divideLeaf(node) : groupSiblings(node.children()));
    }

    private static SegmentSpan createSegment(List<IndexNode> nodes, int firstRow, int endRow) {
        return new SegmentSpan(List.copyOf(nodes), firstRow, endRow, List.of());
    }

    private static List<SegmentSpan> divideLeaf(IndexNode leaf) {
        return IntStream.iterate(leaf.firstRow(), row -> row < leaf.getEndRow(), row -> row + CodeSegment.MAX_ROW_COUNT)
                .mapToObj(row ->
                        createSegment(List.of(leaf), row, Math.min(leaf.getEndRow(), row + CodeSegment.MAX_ROW_COUNT)))
                .toList();
    }

    private static List<SegmentSpan> groupSiblings(List<IndexNode> siblings) {
        List<SegmentSpan> spans = new ArrayList<>();
        for (int start = 0, end = 1; start < siblings.size(); start = end++) {
            int firstRow = siblings.get(start).firstRow();
            while (end < siblings.size() && siblings.get(end).getEndRow() - firstRow <= CodeSegment.MAX_ROW_COUNT) {
                end++;
            }
            spans.add(
                    end == start + 1
                            ? divideNode(siblings.get(start))
                            : createSegment(
                                    siblings.subList(start, end),
                                    firstRow,
                                    siblings.get(end - 1).getEndRow()));
        }
        return spans;
    }

    public boolean isSegment() {
        return parts.isEmpty();
    }

    /** Returns the segments at or below this span in row order. */
    Stream<SegmentSpan> streamSegments() {
        return isSegment() ? Stream.of(this) : parts.stream().flatMap(SegmentSpan::streamSegments);
    }

    /** Returns the row index after each segment, counted from the start of this span. */
    int[] computeSegmentEnds() {
        return streamSegments().mapToInt(segment -> segment.endRow - firstRow).toArray();
    }

    /** Returns the leaves of this segment in row order. A large leaf is cut to the segment's rows. */
    List<IndexNode> listLeaves() {
        return nodes.stream()
                .flatMap(node -> node.listLeaves().stream())
                .map(this::clipLeaf)
                .toList();
    }

    private IndexNode clipLeaf(IndexNode leaf) {
        return leaf.rowCount() <= CodeSegment.MAX_ROW_COUNT
                ? leaf
                : new IndexNode(
                        leaf.childIndex(),
                        firstRow,
                        endRow - firstRow,
                        leaf.minId(),
                        leaf.maxId(),
                        leaf.box(),
                        null,
                        List.of());
    }
}
