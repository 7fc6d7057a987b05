package org.gngtree.core.shard;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.codes.CodeBasis;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.tree.Subtree;

/**
 * The container of {@link IndexFormat#MONOLITHIC}. Its first frame has int32 dimension, int32 subtree count and an int64 hash of the
 * subtrees, which salts the later checksums. A frame with the {@link CodeBasis}, the frames of each subtree and a frame with the summary follow.
 */
final class MonolithicIndex {
    private static final IndexFormat FORMAT = IndexFormat.MONOLITHIC;

    private MonolithicIndex() {}

    static ShardSummary writeFile(OutputStream output, String instanceId, ShardContent content, RowSink leafSink)
            throws IOException {
        SectionWriter writer = new SectionWriter(output, FORMAT.createHeader(instanceId));
        ShardShape shape = content.computeShape();
        long contentKey = shape.computeContentKey(0);
        writer.writeFrame(Buffers.allocate(2 * Integer.BYTES + Long.BYTES)
                .putInt(shape.dimension())
                .putInt(shape.sections().size())
                .putLong(contentKey)
                .array());
        writer.extendSalt(contentKey);
        Codebook codebook = content.codebooks().getFirst();
        writer.writeFrame(codebook.getBasis().toBytes());
        List<SubtreeSummary> summaries = new ArrayList<>();
        long rowChecksum = 0;
        for (Subtree subtree : content.subtrees()) {
            IndexSubtreeWriter subtreeWriter = new IndexSubtreeWriter(FORMAT, subtree, codebook, leafSink);
            summaries.add(subtreeWriter.writeFrames(writer));
            rowChecksum += subtreeWriter.getRowChecksum();
        }
        ShardSummary summary = ShardSummary.create(FORMAT, summaries, rowChecksum, 0);
        writer.writeFrame(summary.toBytes());
        return summary;
    }

    static ShardIndex readFile(ByteSource source, String instanceId) throws IOException {
        SectionReader reader = new SectionReader(source, FORMAT.createHeader(instanceId));
        FirstFrame first = FirstFrame.readFrom(reader);
        Codebook codebook = Codebook.wrapBasis(CodeBasis.fromBytes(reader.readFrame()));
        List<IndexSubtree> subtrees = new ArrayList<>();
        for (int row = 0;
                subtrees.size() < first.subtreeCount;
                row = subtrees.getLast().getRoot().getEndRow()) {
            subtrees.add(new IndexSubtree(reader, codebook, row, null));
        }
        ShardSummary summary = ShardSummary.fromBytes(reader.readFrame());
        reader.checkEndOfFile();
        return new ShardIndex(subtrees, summary);
    }

    /** Reads and applies the first frame. */
    record FirstFrame(int dimension, int subtreeCount) {
        static FirstFrame readFrom(SectionReader reader) throws IOException {
            ByteBuffer buffer = Buffers.wrap(reader.readFrame());
            FirstFrame frame = new FirstFrame(buffer.getInt(), buffer.getInt());
            reader.extendSalt(buffer.getLong());
            return frame;
        }
    }
}
