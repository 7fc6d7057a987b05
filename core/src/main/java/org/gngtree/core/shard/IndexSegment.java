package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.codes.CodeFile;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.filter.BoxColumns;
import org.gngtree.core.filter.BoxGrid;
import org.gngtree.core.io.SectionReader;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one segment: {@link ExactRows} for some leaves, and one {@link CodeSegment} for all others. A code index
 * counts the rows of the latter. Thread-safe.
 */
public final class IndexSegment implements CodedRows {
    static final byte CODED_LEAF = 0;
    static final byte EXACT_LEAF = 1;

    private final List<ExactLeaf> exactLeaves = new ArrayList<>();
    private final List<IndexNode> codedLeaves = new ArrayList<>();
    private final BoxColumns leafBoxes;
    private final @Nullable CodeSegment codes;

    /** The row index after each coded leaf. */
    private final int[] endRows;

    /** The code index after each coded leaf. */
    private final int[] endCodeIndexes;

    private final int firstRow;
    private final int endRow;
    private final long codePosition;
    private final long exactLeafBytes;

    /** Reads the two frames of {@code span}. */
    IndexSegment(SectionReader reader, Codebook codebook, SegmentSpan span, BoxGrid grid) throws IOException {
        firstRow = span.firstRow();
        endRow = span.endRow();
        ByteBuffer leafBytes = Buffers.wrap(reader.readFrame());
        for (IndexNode leaf : span.listLeaves()) {
            if (leafBytes.get() == EXACT_LEAF) {
                exactLeaves.add(new ExactLeaf(
                        leaf, ExactRows.readFrom(leafBytes, leaf.box().lower().length, leaf.rowCount())));
            } else {
                codedLeaves.add(leaf);
            }
        }
        leafBoxes =
                new BoxColumns(grid, codedLeaves.stream().map(IndexNode::box).toList());
        codePosition = reader.getPayloadPosition();
        byte[] codeBytes = reader.readFrame();
        codes = codedLeaves.isEmpty() ? null : CodeSegment.fromBytes(codebook, codeBytes);
        int leafByteCount = leafBytes.position();
        if (codes != null && leafBytes.hasRemaining()) {
            codes.readAxisErrors(leafBytes);
        }
        endRows = codedLeaves.stream().mapToInt(IndexNode::getEndRow).toArray();
        endCodeIndexes = codedLeaves.stream().mapToInt(IndexNode::rowCount).toArray();
        for (int leaf = 1; leaf < endCodeIndexes.length; leaf++) {
            endCodeIndexes[leaf] += endCodeIndexes[leaf - 1];
        }
        exactLeafBytes = leafByteCount
                + exactLeaves.size()
                        * estimateLeafOverheadBytes(codebook.getBasis().getDimension());
    }

    /** Returns the leaves that are stored exactly, in row order. The list must not be modified. */
    public List<ExactLeaf> getExactLeaves() {
        return exactLeaves;
    }

    /** Returns the other leaves, in row order. The list must not be modified. */
    public List<IndexNode> getCodedLeaves() {
        return codedLeaves;
    }

    /** Returns the hyperboxes of {@link #getCodedLeaves}. This and the next three methods read no tree node. */
    public BoxColumns getLeafBoxes() {
        return leafBoxes;
    }

    public int getCodedLeafCount() {
        return endRows.length;
    }

    public int getLeafEndRow(int leaf) {
        return endRows[leaf];
    }

    public int getLeafRowCount(int leaf) {
        return endCodeIndexes[leaf] - (leaf == 0 ? 0 : endCodeIndexes[leaf - 1]);
    }

    /** Returns null if all leaves are stored exactly. */
    @Override
    public @Nullable CodeSegment getCodes() {
        return codes;
    }

    @Override
    public int countCodesBefore(int row) {
        if (exactLeaves.isEmpty()) {
            return Math.clamp(row, firstRow, endRow) - firstRow;
        }
        int leaf = Math.min(findFirstAbove(endRows, row), endRows.length - 1);
        return endCodeIndexes[leaf]
                - Math.clamp(
                        endRows[leaf] - (long) row, 0, codedLeaves.get(leaf).rowCount());
    }

    @Override
    public int findRow(int codeIndex) {
        if (exactLeaves.isEmpty()) {
            return firstRow + codeIndex;
        }
        int leaf = findFirstAbove(endCodeIndexes, codeIndex);
        return endRows[leaf] - (endCodeIndexes[leaf] - codeIndex);
    }

    /** Returns the leaves of a range of codes, which may be empty. */
    public List<IndexNode> findLeaves(int firstCodeIndex, int endCodeIndex) {
        return firstCodeIndex >= endCodeIndex
                ? List.of()
                : codedLeaves.subList(
                        findFirstAbove(endCodeIndexes, firstCodeIndex),
                        findFirstAbove(endCodeIndexes, endCodeIndex - 1) + 1);
    }

    long getMemoryBytes() {
        return exactLeafBytes + leafBoxes.getMemoryBytes() + (codes == null ? 0 : codes.getMemoryBytes());
    }

    void pageOutCodes(CodeFile file) {
        if (codes != null) {
            codes.pageOutColumns(file, codePosition);
        }
    }

    /** Covers the objects of an {@link ExactLeaf}, and the column offset of each axis. A coded leaf takes less in the {@link BoxColumns}. */
    static long estimateLeafOverheadBytes(int dimension) {
        return 2L * IndexSubtree.NODE_OVERHEAD_BYTES + (long) dimension * Integer.BYTES;
    }

    private static int findFirstAbove(int[] ascendingValues, int value) {
        return Math.abs(Arrays.binarySearch(ascendingValues, value) + 1);
    }

    /** A leaf and its values. */
    public record ExactLeaf(IndexNode node, ExactRows rows) {}
}
