package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.filter.Projection;
import org.gngtree.core.filter.ProjectionTrainer;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Writes shard files. The same subtrees give the same bytes at every vector width. */
public final class ShardWriter {
    private static final String FORMAT_NAME = "shard";
    private static final int VERSION_PROJECTED_CODES = 2;

    private ShardWriter() {}

    /**
     * Writes the header and a frame with int32 dimension, int32 subtree count and an int64 hash of the content, which salts the later checksums: an open shard that is overwritten with another valid shard then fails them. For each subtree there follow a frame of
     * {@link ShardNode}s, the {@link RowFormat} records, the {@link LeafCodes}, a frame with the {@link ProjectedCodes}, which may be empty, and a frame with the inner nodes' splitters
     * in depth-first order. A frame with the summary ends the file.
     *
     * <p>Besides its arguments this method holds the codes of one subtree. It does not flush or close {@code output}.
     *
     * @param subtrees at least one
     */
    public static ShardSummary write(OutputStream output, String instanceId, List<Subtree> subtrees)
            throws IOException {
        int dimension = subtrees.getFirst().rows().getDimension();
        SectionWriter writer = new SectionWriter(output, createHeader(instanceId));
        long contentKey = subtrees.stream()
                .mapToLong(subtree -> Buffers.wrap(subtree.root().hash()).getLong())
                .reduce(0, Hashes::combine);
        writer.writeFrame(Buffers.allocate(2 * Integer.BYTES + Long.BYTES)
                .putInt(dimension)
                .putInt(subtrees.size())
                .putLong(contentKey)
                .array());
        writer.extendSalt(contentKey);
        List<SubtreeSummary> summaries = new ArrayList<>();
        long rowChecksum = 0;
        for (Subtree subtree : subtrees) {
            SubtreeEncoder encoder = new SubtreeEncoder(subtree);
            ShardNode root = encoder.getRoot();
            RowFormat format = RowFormat.ofSubtree(root);
            writer.writeFrame(root.toBytes());
            writer.writeRecords(
                    format.getRecordSize(),
                    root.rowCount(),
                    (row, bytes, offset) -> format.encodeRow(subtree.rows(), row, bytes, offset));
            writer.writeBytes(encoder.getCodes());
            writer.writeFrame(encodeProjectedCodes(root, subtree.rows()));
            ByteArrayOutputStream splitters = new ByteArrayOutputStream();
            appendSplitters(subtree.root(), splitters);
            writer.writeFrame(splitters.toByteArray());
            summaries.add(SubtreeSummary.summarizeSubtree(root, subtree.root().hash()));
            rowChecksum += encoder.getRowChecksum();
        }
        ShardSummary summary = ShardSummary.create(summaries, rowChecksum);
        writer.writeFrame(summary.toBytes());
        return summary;
    }

    static FileHeader createHeader(String instanceId) {
        return new FileHeader(FORMAT_NAME, VERSION_PROJECTED_CODES, instanceId);
    }

    private static byte[] encodeProjectedCodes(ShardNode root, RowBlock rows) {
        Projection projection = ProjectionTrainer.trainProjection(rows, root.region());
        return projection == null ? new byte[0] : ProjectedCodes.encodeLeaves(projection, rows, root.listLeafStarts());
    }

    private static void appendSplitters(TreeNode node, ByteArrayOutputStream output) {
        Splitter splitter = node.splitter();
        if (splitter != null) {
            output.writeBytes(splitter.toBytes());
            node.children().forEach(child -> appendSplitters(child, output));
        }
    }
}
