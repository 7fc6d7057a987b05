package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Writes shard files. The same subtrees give the same bytes at every vector width. */
public final class ShardWriter {
    private static final String FORMAT_NAME = "shard";
    private static final int VERSION_PACKED_ROWS = 3;

    private final SectionWriter writer;
    private final RowEncoder rowEncoder;
    private final byte[] rowSectionSizes;
    private final List<SubtreeSummary> summaries = new ArrayList<>();
    private long rowChecksum;

    /**
     * Writes the header and a frame with int32 dimension and int32 subtree count. The caller then writes that many
     * subtrees, at least one, and the summary, and flushes and closes {@code output}.
     */
    public ShardWriter(OutputStream output, String instanceId, int dimension, int subtreeCount) throws IOException {
        writer = new SectionWriter(output, createHeader(instanceId));
        rowEncoder = new RowEncoder(writer, dimension);
        rowSectionSizes = new byte[subtreeCount * Long.BYTES];
        writer.writeFrame(Buffers.allocate(2 * Integer.BYTES)
                .putInt(dimension)
                .putInt(subtreeCount)
                .array());
    }

    /** Writes a whole shard of at least one subtree. Does not flush or close {@code output}. */
    public static ShardSummary write(OutputStream output, String instanceId, List<Subtree> subtrees)
            throws IOException {
        ShardWriter writer =
                new ShardWriter(output, instanceId, subtrees.getFirst().rows().getDimension(), subtrees.size());
        for (Subtree subtree : subtrees) {
            writer.writeSubtree(subtree);
        }
        return writer.writeSummary();
    }

    /**
     * Writes a frame with an int64 hash of the content, which salts the later checksums: an open shard that is overwritten
     * with another valid shard then fails them. There follow the {@link RowFormat} records of each leaf, a frame of
     * {@link ShardNode}s, a frame with each leaf's int32 record size, the {@link LeafCodes}, a frame with the {@link
     * ProjectedCodes}, which may be empty, and a frame with the inner nodes' splitters in depth-first order.
     */
    public void writeSubtree(Subtree subtree) throws IOException {
        byte[] contentKey = Arrays.copyOf(subtree.root().hash(), Long.BYTES);
        writer.writeFrame(contentKey);
        writer.extendSalt(Buffers.wrap(contentKey).getLong());
        long rowPosition = writer.getPosition();
        SubtreeEncoder encoder = new SubtreeEncoder(subtree, rowEncoder);
        Buffers.wrap(rowSectionSizes).putLong(summaries.size() * Long.BYTES, writer.getPosition() - rowPosition);
        ShardNode root = encoder.getRoot();
        writer.writeFrame(root.toBytes());
        writer.writeFrame(encoder.getRecordSizes());
        writer.writeBytes(encoder.getCodes());
        writer.writeFrame(encoder.getProjectedCodes());
        ByteArrayOutputStream splitters = new ByteArrayOutputStream();
        appendSplitters(subtree.root(), splitters);
        writer.writeFrame(splitters.toByteArray());
        summaries.add(SubtreeSummary.summarizeSubtree(root, subtree.root().hash()));
        rowChecksum += encoder.getRowChecksum();
    }

    /** Ends the file with a frame that holds the returned summary, and a footer with the int64 size of each subtree's records. */
    public ShardSummary writeSummary() throws IOException {
        ShardSummary summary = ShardSummary.create(summaries, rowChecksum);
        writer.writeFrame(summary.toBytes());
        writer.writeFooter(rowSectionSizes);
        return summary;
    }

    static FileHeader createHeader(String instanceId) {
        return new FileHeader(FORMAT_NAME, VERSION_PACKED_ROWS, instanceId);
    }

    private static void appendSplitters(TreeNode node, ByteArrayOutputStream output) {
        Splitter splitter = node.splitter();
        if (splitter != null) {
            output.writeBytes(splitter.toBytes());
            node.children().forEach(child -> appendSplitters(child, output));
        }
    }
}
