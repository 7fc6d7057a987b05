package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.codes.CodeFile;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.filter.BoxGrid;
import org.gngtree.core.filter.Region;
import org.gngtree.core.io.SectionReader;
import org.jspecify.annotations.Nullable;

/** One subtree of a {@link ShardIndex}. Thread-safe. */
public final class IndexSubtree {
    /** The heap size of a node's objects without the contents of their arrays. */
    static final int NODE_OVERHEAD_BYTES = 160;

    private final Codebook codebook;
    private final IndexDirectory.@Nullable Entry entry;
    private final IndexNode root;
    private final Region region;
    private final BoxGrid grid;
    private final IdColumn ids;
    private final SegmentSpan span;
    private final @Nullable PlaneTree planeTree;
    private final int[] segmentStarts;
    private final List<IndexSegment> segments = new ArrayList<>();
    private final long nodeAndIdBytes;

    /** Reads the frames that {@link IndexSubtreeWriter} wrote. {@code entry} is null in {@link IndexFormat#MONOLITHIC}. */
    IndexSubtree(SectionReader reader, Codebook codebook, int firstRow, IndexDirectory.@Nullable Entry entry)
            throws IOException {
        this.codebook = codebook;
        this.entry = entry;
        int dimension = codebook.getBasis().getDimension();
        byte[] nodeBytes = reader.readFrame();
        root = IndexNode.readFrom(Buffers.wrap(nodeBytes), dimension, firstRow);
        byte[] leadingIdBytes = entry == null ? reader.readFrame() : null;
        span = SegmentSpan.divideNode(root);
        grid = new BoxGrid(root.box());
        planeTree = PlaneTree.createTree(root);
        segmentStarts = span.streamSegments().mapToInt(SegmentSpan::firstRow).toArray();
        for (SegmentSpan segment : span.streamSegments().toList()) {
            segments.add(new IndexSegment(reader, codebook, segment, grid));
        }
        ids = new IdColumn(root, leadingIdBytes == null ? reader.readFrame() : leadingIdBytes);
        ByteBuffer ball = Buffers.wrap(reader.readFrame());
        region = new Region(root.box(), Buffers.getFloats(ball, dimension), ball.getDouble());
        nodeAndIdBytes =
                nodeBytes.length + NODE_OVERHEAD_BYTES * root.streamNodes().count() + ids.getBytes().length;
    }

    public Codebook getCodebook() {
        return codebook;
    }

    /** Returns the row index after each segment, counted from the subtree's first row. */
    public int[] getSegmentEnds() {
        return span.computeSegmentEnds();
    }

    /** See {@link SubtreeColumns#checksum}. */
    public long getAttributeChecksum() {
        return entry == null ? 0 : entry.attributeChecksum();
    }

    List<IndexDirectory.Column> getColumns() {
        return entry == null ? List.of() : entry.columns();
    }

    public IndexNode getRoot() {
        return root;
    }

    /** Returns the region that the shard's summary holds in rounded form. */
    public Region getRegion() {
        return region;
    }

    /** Returns the grid of each {@link IndexSegment#getLeafBoxes}. */
    public BoxGrid getGrid() {
        return grid;
    }

    /** Returns the id at a row index of the shard that belongs to this subtree. */
    public long getId(int row) {
        return ids.getId(row);
    }

    /** Returns null if the root has no planes that are worth testing. */
    public @Nullable PlaneTree getPlaneTree() {
        return planeTree;
    }

    /** Returns the span of all rows. */
    public SegmentSpan getSpan() {
        return span;
    }

    /** Returns the rows of a segment at or below {@link #getSpan}. */
    public IndexSegment getSegment(SegmentSpan segment) {
        return segments.get(Arrays.binarySearch(segmentStarts, segment.firstRow()));
    }

    long getMemoryBytes() {
        return nodeAndIdBytes
                + (planeTree == null ? 0 : planeTree.getMemoryBytes())
                + segments.stream().mapToLong(IndexSegment::getMemoryBytes).sum();
    }

    void pageOutCodes(CodeFile file) {
        segments.forEach(segment -> segment.pageOutCodes(file));
    }
}
