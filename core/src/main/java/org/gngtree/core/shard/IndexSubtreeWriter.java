package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.codes.SegmentEncoder;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.jspecify.annotations.Nullable;

/** Writes one subtree of an index file. */
final class IndexSubtreeWriter {
    private static final int CENTRE_SAMPLE_ROW_COUNT = 512;

    private final IndexFormat format;
    private final Subtree subtree;
    private final IndexNode root;
    private final SegmentSpan span;

    /** The indexes of the subtree's rows in the order of the index. */
    private final int[] rowOrder;

    private final Codebook codebook;
    private final RowSink leafSink;

    /** The rows of the subtree without their payloads, which no consumer of a leaf needs. */
    private final RowBlock plainRows;

    private final RowBlock leafRows;
    private final long[] ids;
    private Region region;
    private long rowChecksum;

    IndexSubtreeWriter(IndexFormat format, Subtree subtree, Codebook codebook, RowSink leafSink) {
        this.format = format;
        this.subtree = subtree;
        this.codebook = codebook;
        this.leafSink = leafSink;
        plainRows = subtree.rows().shareRows();
        leafRows = new RowBlock(subtree.rows().getDimension(), 0);
        region = createRegion(subtree);
        rowOrder = format == IndexFormat.MONOLITHIC
                ? subtree.rowOrder()
                : subtree.rowOrder().clone();
        ids = new long[subtree.root().rowCount()];
        root = convertNode(subtree.root());
        span = SegmentSpan.divideNode(root);
    }

    /**
     * Writes a frame with the {@link IndexNode}s, two for each segment, one with the {@link IdColumn}, and one with the float32 centre and the
     * float64 radius of a ball that contains the rows. {@link IndexFormat#MONOLITHIC} has the ids before the segments.
     */
    SubtreeSummary writeFrames(SectionWriter writer) throws IOException {
        writer.writeFrame(root.toBytes());
        if (format == IndexFormat.MONOLITHIC) {
            Arrays.setAll(ids, row -> subtree.rows().getId(rowOrder[row]));
            writer.writeFrame(IdColumn.encodeIds(root, ids).getBytes());
        }
        for (SegmentSpan segment : span.streamSegments().toList()) {
            writeSegment(segment, writer);
        }
        if (format != IndexFormat.MONOLITHIC) {
            writer.writeFrame(IdColumn.encodeIds(root, ids).getBytes());
        }
        writer.writeFrame(encodeBall(region));
        List<TreeNode> leaves = subtree.root().getLeaves();
        int maxLeafSize = leaves.stream().mapToInt(TreeNode::rowCount).max().orElseThrow();
        return new SubtreeSummary(
                subtree.root().hash(),
                root.rowCount(),
                leaves.size(),
                maxLeafSize,
                region,
                format == IndexFormat.MONOLITHIC ? 0 : codebook.getHash());
    }

    /** Returns the {@link RowChecksum} of the rows that {@link #writeFrames} wrote. */
    long getRowChecksum() {
        return rowChecksum;
    }

    /** Encodes the attributes in the row order that {@link #writeFrames} chose. */
    SubtreeColumns encodeColumns(ColumnEncoder encoder) throws IOException {
        return encoder.encodeColumns(subtree.rows(), rowOrder, span.computeSegmentEnds());
    }

    /**
     * Writes a frame that has for each leaf uint8 0, or 1 and its {@link ExactRows}, and a frame with the {@link
     * CodeSegment} of the former leaves, which is empty if there are none. In {@link IndexFormat#AXIS_ERRORS}, the first frame ends with their {@link CodeSegment#getAxisErrorBytes}.
     */
    private void writeSegment(SegmentSpan segment, SectionWriter writer) throws IOException {
        List<IndexNode> leaves = segment.listLeaves();
        ByteArrayOutputStream leafBytes = new ByteArrayOutputStream();
        boolean[] isCoded = new boolean[leaves.size()];
        IntBuffer codedRows = IntBuffer.allocate(segment.endRow() - segment.firstRow());
        for (int index = 0; index < leaves.size(); index++) {
            IndexNode leaf = leaves.get(index);
            int[] rowIndexes = Arrays.copyOfRange(subtree.rowOrder(), leaf.firstRow(), leaf.getEndRow());
            byte[] exactBytes = ExactRowEncoder.encodeRows(subtree.rows(), rowIndexes);
            if (exactBytes == null) {
                leafBytes.write(IndexSegment.CODED_LEAF);
                codedRows.put(rowIndexes);
                isCoded[index] = true;
            } else {
                leafBytes.write(IndexSegment.EXACT_LEAF);
                leafBytes.writeBytes(exactBytes);
            }
        }
        SegmentEncoder encoder =
                codedRows.position() == 0 ? null : startEncoder(Arrays.copyOf(codedRows.array(), codedRows.position()));
        if (encoder != null && format == IndexFormat.AXIS_ERRORS) {
            encoder.enableAxisErrors();
        }
        for (int index = 0; index < leaves.size(); index++) {
            addLeaf(leaves.get(index), isCoded[index] ? encoder : null);
        }
        if (encoder != null && format == IndexFormat.AXIS_ERRORS) {
            leafBytes.writeBytes(encoder.getSegment().getAxisErrorBytes());
        }
        writer.writeFrame(leafBytes.toByteArray());
        writer.writeFrame(encoder == null ? new byte[0] : encoder.getSegment().toBytes());
    }

    private SegmentEncoder startEncoder(int[] rowIndexes) {
        return format == IndexFormat.MONOLITHIC
                ? SegmentEncoder.startWithOwnGrid(codebook.getBasis(), subtree.rows(), rowIndexes)
                : SegmentEncoder.startSegment(codebook, subtree.rows(), rowIndexes);
    }

    /** Passes the rows of {@code leaf} to all consumers. {@code encoder} is null if the leaf is stored exactly, and so stays in id order. */
    private void addLeaf(IndexNode leaf, @Nullable SegmentEncoder encoder) throws IOException {
        leafRows.clear();
        if (encoder == null || format == IndexFormat.MONOLITHIC) {
            Kernels.gatherRows(plainRows, rowOrder, leaf.firstRow(), leaf.getEndRow(), leafRows);
        } else {
            // Sorting has loaded the rows into the cache.
            int[] sortedRows =
                    encoder.sortRows(subtree.rows(), Arrays.copyOfRange(rowOrder, leaf.firstRow(), leaf.getEndRow()));
            System.arraycopy(sortedRows, 0, rowOrder, leaf.firstRow(), sortedRows.length);
            leafRows.addRows(plainRows, sortedRows, 0, sortedRows.length);
        }
        System.arraycopy(leafRows.getIds(), 0, ids, leaf.firstRow(), leaf.rowCount());
        region = region.extendBall(leafRows);
        rowChecksum += RowChecksum.sumRows(leafRows);
        leafSink.addRows(leafRows);
        if (encoder != null) {
            encoder.addRows(leafRows);
        }
    }

    private static byte[] encodeBall(Region region) {
        return Buffers.encode(region.centre().length * Float.BYTES + Double.BYTES, buffer -> {
            Buffers.putFloats(buffer, region.centre());
            buffer.putDouble(region.radius());
        });
    }

    private IndexNode convertNode(TreeNode node) {
        List<IndexNode> children =
                node.children().stream().map(this::convertNode).toList();
        return new IndexNode(
                node.childIndex(),
                node.firstRow(),
                node.rowCount(),
                children.stream()
                        .mapToLong(IndexNode::minId)
                        .min()
                        .orElse(subtree.rows().getId(subtree.rowOrder()[node.firstRow()])),
                children.stream()
                        .mapToLong(IndexNode::maxId)
                        .max()
                        .orElse(subtree.rows().getId(subtree.rowOrder()[node.firstRow() + node.rowCount() - 1])),
                node.box(),
                node.splitter(),
                children);
    }

    /**
     * Returns the subtree's region with a ball that does not cover all rows yet. Its centre is the mean of a leaf, the mean
     * of a sample in a split by id, or else the weighted mean of the splitter's centres. Stored manifests depend on this choice.
     */
    private static Region createRegion(Subtree subtree) {
        TreeNode root = subtree.root();
        Splitter splitter = root.splitter();
        if (splitter == null || splitter.isSplitById()) {
            return Region.encloseRows(
                    subtree.sampleRows(root, splitter == null ? root.rowCount() : CENTRE_SAMPLE_ROW_COUNT), root.box());
        }
        float[] centres = splitter.getCentres();
        double[] sums = new double[subtree.rows().getDimension()];
        for (TreeNode child : root.children()) {
            for (int axis = 0; axis < sums.length; axis++) {
                sums[axis] += (double) centres[child.childIndex() * sums.length + axis] * child.rowCount();
            }
        }
        return Region.createAtMean(root.box(), sums, root.rowCount());
    }
}
