package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.core.codes.CodeFrame;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.io.ReadAheadSource;
import org.gngtree.core.io.SectionReader;

/**
 * Where a file since {@link IndexFormat#RELOCATABLE} has the bytes that belong to single rows, in file order.
 *
 * @param dimension of the rows
 */
public record IndexLayout(int dimension, boolean hasAxisErrors, List<SubtreeFrames> subtrees) {
    /** The checksum and the size field between the axis errors of a segment and its {@link CodeFrame}. */
    public static final int AXIS_ERROR_GAP_BYTES = Integer.BYTES + 2 * Integer.BYTES;

    /** Covers the small frames between the codes of two segments, which would take four reads. */
    private static final int SPARSE_WINDOW_BYTES = 32 << 10;

    /** Reads and verifies the nodes and the ids, but not the codes. */
    public static IndexLayout readFrom(ByteSource source, String instanceId) throws IOException {
        try (ByteSource buffered = new ReadAheadSource(source, SPARSE_WINDOW_BYTES)) {
            return readFrom(buffered, IndexDirectory.readFrom(buffered, instanceId), (_, _, _) -> {});
        }
    }

    /** Also passes each of the segments to {@code visitor} when the sequential read of {@code source} reaches it. */
    public static IndexLayout readFrom(ByteSource source, IndexDirectory directory, FrameVisitor visitor)
            throws IOException {
        int dimension = readDimension(directory);
        List<SubtreeFrames> subtrees = new ArrayList<>();
        for (IndexDirectory.Entry entry : directory.entries()) {
            subtrees.add(readSubtree(entry, source, dimension, visitor));
        }
        return new IndexLayout(dimension, directory.summary().getFormat() == IndexFormat.AXIS_ERRORS, subtrees);
    }

    public static int readDimension(IndexDirectory directory) {
        return directory.summary().decodeSubtrees().getFirst().region().centre().length;
    }

    /** Returns the segments of all subtrees. */
    public List<Segment> listSegments() {
        return subtrees.stream().flatMap(subtree -> subtree.segments.stream()).toList();
    }

    private static SubtreeFrames readSubtree(
            IndexDirectory.Entry entry, ByteSource source, int dimension, FrameVisitor visitor) throws IOException {
        SectionReader reader = entry.tree().openReader(source);
        IndexNode root = IndexNode.readFrom(Buffers.wrap(reader.readFrame()), dimension, 0);
        Map<Long, int[]> rowsByPosition = new LinkedHashMap<>();
        for (SegmentSpan span : SegmentSpan.divideNode(root).streamSegments().toList()) {
            ByteBuffer leafBytes = Buffers.wrap(reader.readFrame());
            int[] codedRows = listCodedRows(span, leafBytes, dimension);
            long position = reader.getPayloadPosition();
            CodeFrame frame = new CodeFrame(dimension, codedRows.length);
            if (reader.skipFrame() == frame.getSize()) {
                visitor.visitFrame(frame, position, leafBytes);
                rowsByPosition.put(position, codedRows);
            }
        }
        long idPosition = reader.getPayloadPosition();
        IdColumn idColumn = new IdColumn(root, reader.readFrame());
        List<Segment> segments = new ArrayList<>();
        rowsByPosition.forEach((position, rows) -> {
            long[] ids = new long[rows.length];
            for (int code = 0; code < ids.length; code++) {
                ids[code] = idColumn.getId(rows[code]);
            }
            segments.add(new Segment(position, entry.codebook().key(), new CodeFrame(dimension, ids.length), ids));
        });
        return new SubtreeFrames(segments, root.rowCount(), idPosition, root.minId(), root.maxId());
    }

    private static int[] listCodedRows(SegmentSpan span, ByteBuffer leafBytes, int dimension) {
        IntBuffer rows = IntBuffer.allocate(span.endRow() - span.firstRow());
        for (IndexNode leaf : span.listLeaves()) {
            if (leafBytes.get() == IndexSegment.EXACT_LEAF) {
                ExactRows.readFrom(leafBytes, dimension, leaf.rowCount());
            } else {
                rows.put(RowGroups.createRange(leaf.firstRow(), leaf.rowCount()));
            }
        }
        return Arrays.copyOf(rows.array(), rows.position());
    }

    /** Receives the position of a {@link CodeFrame} in the file, and the axis errors of its rows, if the file has any. */
    @FunctionalInterface
    public interface FrameVisitor {
        void visitFrame(CodeFrame frame, long position, ByteBuffer axisErrors) throws IOException;
    }

    /**
     * The frames of one subtree.
     *
     * @param segments those that have codes and use the subtree's codebook
     * @param idPosition of the payload of the {@link IdColumn}
     */
    public record SubtreeFrames(List<Segment> segments, int rowCount, long idPosition, long minId, long maxId) {}

    /**
     * The codes of one segment.
     *
     * @param position of the frame's payload
     * @param ids by code index
     */
    public record Segment(long position, long codebookHash, CodeFrame frame, long[] ids) {}
}
