package org.gngtree.core.shard;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.codes.CodeBasis;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Writes index files. The same subtrees give the same bytes on every machine and at every vector width. */
public final class IndexWriter {
    private static final String FORMAT_NAME = "index";
    private static final int VERSION_INITIAL = 1;
    private static final int BASIS_SAMPLE_ROW_COUNT = 2048;

    /** A segment's codes and their frame, each of at most one byte per value. */
    private static final int ENCODED_BYTES_PER_VALUE = 2;

    private IndexWriter() {}

    /** Returns the memory that {@link #write} takes beside {@code subtrees}: a copy of a leaf or of the basis sample, and one encoded segment. */
    public static long estimateBufferBytes(List<Subtree> subtrees) {
        int dimension = subtrees.getFirst().rows().getDimension();
        int rowCount =
                subtrees.stream().mapToInt(subtree -> subtree.root().rowCount()).sum();
        int maxLeafSize = subtrees.stream()
                .flatMap(subtree -> subtree.root().getLeaves().stream())
                .mapToInt(TreeNode::rowCount)
                .max()
                .orElseThrow();
        long copiedRowCount = Math.max(maxLeafSize, Math.min(rowCount, BASIS_SAMPLE_ROW_COUNT));
        long segmentRowCount = Math.min(rowCount, CodeSegment.MAX_ROW_COUNT);
        return copiedRowCount * (Long.BYTES + (long) dimension * Float.BYTES)
                + segmentRowCount * dimension * ENCODED_BYTES_PER_VALUE;
    }

    /** Writes only the index file. */
    public static ShardSummary write(OutputStream output, String instanceId, List<Subtree> subtrees)
            throws IOException {
        return write(output, instanceId, subtrees, _ -> {});
    }

    /**
     * Writes the index of at least one subtree. Does not flush or close {@code output}.
     *
     * <p>The first frame has int32 dimension, int32 subtree count and an int64 hash of the subtrees, which salts the later
     * checksums, so that parts of two valid files do not form a third. A frame with the {@link CodeBasis}, the frames of each subtree and a frame with the
     * returned summary follow.
     *
     * @param leafSink receives the rows of each leaf, in order, while they are in the processor's cache; a leaf that exceeds a segment
     *     arrives in parts
     */
    public static ShardSummary write(OutputStream output, String instanceId, List<Subtree> subtrees, RowSink leafSink)
            throws IOException {
        SectionWriter writer = new SectionWriter(output, createHeader(instanceId));
        long contentKey = ShardShape.fromSubtrees(subtrees).computeContentKey(0);
        writer.writeFrame(Buffers.allocate(2 * Integer.BYTES + Long.BYTES)
                .putInt(subtrees.getFirst().rows().getDimension())
                .putInt(subtrees.size())
                .putLong(contentKey)
                .array());
        writer.extendSalt(contentKey);
        CodeBasis basis = CodeBasis.trainBasis(sampleRows(subtrees));
        writer.writeFrame(basis.toBytes());
        List<SubtreeSummary> summaries = new ArrayList<>();
        long rowChecksum = 0;
        for (Subtree subtree : subtrees) {
            IndexSubtreeWriter subtreeWriter = new IndexSubtreeWriter(subtree, basis, leafSink);
            summaries.add(subtreeWriter.writeFrames(writer));
            rowChecksum += subtreeWriter.getRowChecksum();
        }
        ShardSummary summary = ShardSummary.create(summaries, rowChecksum);
        writer.writeFrame(summary.toBytes());
        return summary;
    }

    /** Samples each subtree in proportion to its rows. */
    private static RowBlock sampleRows(List<Subtree> subtrees) {
        int rowCount =
                subtrees.stream().mapToInt(subtree -> subtree.root().rowCount()).sum();
        int stride = Math.ceilDiv(rowCount, BASIS_SAMPLE_ROW_COUNT);
        RowBlock sample = new RowBlock(subtrees.getFirst().rows().getDimension(), rowCount / stride + subtrees.size());
        for (Subtree subtree : subtrees) {
            sample.addRows(subtree.sampleRows(
                    subtree.root(), Math.ceilDiv(subtree.root().rowCount(), stride)));
        }
        return sample;
    }

    static FileHeader createHeader(String instanceId) {
        return new FileHeader(FORMAT_NAME, VERSION_INITIAL, instanceId);
    }
}
