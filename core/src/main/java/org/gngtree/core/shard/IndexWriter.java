package org.gngtree.core.shard;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/**
 * Writes an index file one subtree at a time: a header, the parts that the {@link IndexDirectory} lists, and that directory. The same
 * arguments give the same bytes on every machine and at every vector width. The caller flushes and closes the output. Not thread-safe.
 *
 * <p>A part is consecutive frames whose salt is the part's key, and whose positions count from its start. There are three kinds:
 *
 * <ul>
 *   <li>A {@link Codebook} precedes its first subtree. Its key is the hash of its frame.
 *   <li>A subtree has the frames of {@link IndexSubtreeWriter}. Its key is the first eight bytes of the subtree's hash, exclusive-or
 *       the codebook's key.
 *   <li>An attribute of a subtree has a header and one frame per segment. Its key is in the directory.
 * </ul>
 *
 * <p>{@link MonolithicIndex} describes the format of builds that a release before 0.5.0 started.
 */
public final class IndexWriter {

    /** The row order and the ids of a subtree, and the ids of the row file. */
    private static final int ORDER_BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES;

    /** The 16 coordinates, the key and the indexes of a row of the leaf that is being sorted. */
    private static final int SORT_BYTES_PER_ROW = 80;

    /** A segment's codes and their frame, each of at most one byte per value. */
    private static final int ENCODED_BYTES_PER_VALUE = 2;

    private final IndexFormat format;
    private final SectionWriter writer;
    private final Map<Long, IndexDirectory.Part> codebookPartsByHash = new HashMap<>();
    private final List<IndexDirectory.Entry> entries = new ArrayList<>();
    private final List<SubtreeSummary> summaries = new ArrayList<>();
    private long rowChecksum;

    /** Writes the header. {@code format} must not be {@link IndexFormat#MONOLITHIC}. */
    public IndexWriter(OutputStream output, String instanceId, IndexFormat format) throws IOException {
        this.format = format;
        writer = new SectionWriter(output, format.createHeader(instanceId));
    }

    /** Returns the memory that {@link #write} takes beside {@code subtrees}: a copy of a leaf or of the basis sample, one encoded segment, and the row order. */
    public static long estimateBufferBytes(List<Subtree> subtrees) {
        int dimension = subtrees.getFirst().rows().getDimension();
        int rowCount =
                subtrees.stream().mapToInt(subtree -> subtree.root().rowCount()).sum();
        int maxLeafSize = subtrees.stream()
                .flatMap(subtree -> subtree.root().getLeaves().stream())
                .mapToInt(TreeNode::rowCount)
                .max()
                .orElseThrow();
        long copiedRowCount = Math.max(maxLeafSize, Math.min(rowCount, ShardContent.SAMPLE_ROW_COUNT));
        long segmentRowCount = Math.min(rowCount, CodeSegment.MAX_ROW_COUNT);
        return copiedRowCount * (SORT_BYTES_PER_ROW + Long.BYTES + (long) dimension * Float.BYTES)
                + segmentRowCount * dimension * ENCODED_BYTES_PER_VALUE
                + (long) rowCount * ORDER_BYTES_PER_ROW;
    }

    /** Writes a whole file without attributes. */
    public static ShardSummary write(OutputStream output, String instanceId, List<Subtree> subtrees)
            throws IOException {
        return write(
                output,
                instanceId,
                ShardContent.create(IndexFormat.AXIS_ERRORS, subtrees, ColumnEncoder.NONE),
                _ -> {});
    }

    /** Writes a whole file in the format of {@code content}. See {@link #addSubtree}. */
    public static ShardSummary write(OutputStream output, String instanceId, ShardContent content, RowSink rowSink)
            throws IOException {
        if (content.format() == IndexFormat.MONOLITHIC) {
            return MonolithicIndex.writeFile(output, instanceId, content, rowSink);
        }
        IndexWriter file = new IndexWriter(output, instanceId, content.format());
        for (int index = 0; index < content.subtrees().size(); index++) {
            file.addSubtree(
                    content.subtrees().get(index), content.codebooks().get(index), content.columnEncoder(), rowSink);
        }
        return file.finishFile();
    }

    /**
     * Writes the next subtree, and keeps no reference to its rows.
     *
     * @param rowSink receives the rows in the order of the index while they are in the processor's cache: one leaf per call, or a part of a
     *     leaf that exceeds a segment
     */
    public void addSubtree(Subtree subtree, Codebook codebook, ColumnEncoder columnEncoder, RowSink rowSink)
            throws IOException {
        IndexDirectory.Part codebookPart = codebookPartsByHash.get(codebook.getHash());
        if (codebookPart == null) {
            codebookPart = writePart(codebook.getHash(), () -> writer.writeFrame(codebook.toBytes()));
            codebookPartsByHash.put(codebook.getHash(), codebookPart);
        }
        long key = new ShardShape.Section(
                        subtree.root().hash(),
                        codebook.getHash(),
                        subtree.root().rowCount())
                .contentKey();
        IndexSubtreeWriter subtreeWriter = new IndexSubtreeWriter(format, subtree, codebook, rowSink);
        IndexDirectory.Part treePart = writePart(key, () -> summaries.add(subtreeWriter.writeFrames(writer)));
        rowChecksum += subtreeWriter.getRowChecksum();
        SubtreeColumns attributes = subtreeWriter.encodeColumns(columnEncoder);
        List<IndexDirectory.Column> columns = new ArrayList<>();
        for (ColumnFrames frames : attributes.columns()) {
            columns.add(writeColumn(Hashes.combine(key, attributes.checksum()), frames));
        }
        entries.add(new IndexDirectory.Entry(codebookPart, treePart, attributes.checksum(), columns));
    }

    /** Writes the directory of at least one subtree. */
    public ShardSummary finishFile() throws IOException {
        long attributeChecksum = entries.stream()
                .mapToLong(IndexDirectory.Entry::attributeChecksum)
                .sum();
        ShardSummary summary = ShardSummary.create(format, summaries, rowChecksum, attributeChecksum);
        new IndexDirectory(summary, entries).writeTo(writer);
        return summary;
    }

    private IndexDirectory.Column writeColumn(long attributeKey, ColumnFrames frames) throws IOException {
        IndexDirectory.Part part =
                writePart(Hashes.combine(attributeKey, frames.name().hashCode()), () -> {
                    writer.writeFrame(frames.header());
                    for (byte[] segment : frames.segments()) {
                        writer.writeFrame(segment);
                    }
                });
        return new IndexDirectory.Column(frames.name(), frames.type(), part);
    }

    private IndexDirectory.Part writePart(long key, FrameWriter frames) throws IOException {
        long position = writer.getPosition();
        writer.startPart(key);
        frames.writeFrames();
        writer.endPart();
        return new IndexDirectory.Part(key, position, writer.getPosition() - position);
    }

    @FunctionalInterface
    private interface FrameWriter {
        void writeFrames() throws IOException;
    }
}
