package org.gngtree.core.migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/**
 * Reconstructs the subtrees of a file in shard format 3, which release 0.1.0 wrote. They equal those of a new build, so
 * the normal writers turn them into the index file and the row file that a new build would write.
 *
 * <p>The file has a frame with int32 dimension and int32 subtree count, the subtrees, a frame with the {@link
 * ShardSummary}, and a footer with the int64 size of each subtree's records. A subtree has a frame with an int64 that
 * extends the salt, a record section per leaf, a frame of nodes, a frame with each leaf's int32 record size, the leaves'
 * codes, a frame that only search used, and a frame of splitters. Nodes and splitters are in depth-first order.
 */
public final class ShardFileReader {
    private static final String FORMAT_NAME = "shard";
    private static final int VERSION_PACKED_ROWS = 3;

    private final ByteSource source;
    private final RecordReader recordReader = new RecordReader();
    private final long salt;
    private final ByteBuffer nodes;
    private final ByteBuffer recordSizes;
    private final ByteBuffer codes;
    private final ByteBuffer splitters;
    private final RowBlock rows;
    private long recordPosition;

    /** Reads the sections of the next subtree, except its records. */
    private ShardFileReader(ByteSource source, SectionReader reader, int dimension, long recordBytes)
            throws IOException {
        this.source = source;
        reader.extendSalt(Buffers.wrap(reader.readFrame()).getLong());
        salt = reader.getSalt();
        recordPosition = reader.skipBytes(recordBytes);
        nodes = Buffers.wrap(reader.readFrame());
        recordSizes = Buffers.wrap(reader.readFrame());
        int rowCount = nodes.getInt(2 * Byte.BYTES);
        byte[] codeBytes = new byte[rowCount * PackedLeafReader.getCodeBytesPerRow(dimension)];
        SectionReader.readBytes(source, reader.skipBytes(codeBytes.length), codeBytes, codeBytes.length);
        codes = Buffers.wrap(codeBytes);
        reader.skipFrame();
        splitters = Buffers.wrap(reader.readFrame());
        rows = new RowBlock(dimension, rowCount);
    }

    /**
     * Reads all rows of a shard into memory. Does not close {@code source}.
     *
     * @param expected the manifest's summary of the shard
     * @throws CorruptDataException unless the hashes of the result, which cover every row and id, are the expected ones
     */
    public static List<Subtree> readSubtrees(ByteSource source, String instanceId, ShardSummary expected)
            throws IOException {
        List<Subtree> subtrees = readSubtrees(source, instanceId);
        if (!expected.hasSubtreeHashes(
                subtrees.stream().map(subtree -> subtree.root().hash()).toList())) {
            throw new CorruptDataException("the hashes of the file's subtrees differ from the manifest's");
        }
        return subtrees;
    }

    /** Reads a shard without its manifest, so that only the checksums of the file are verified. */
    public static List<Subtree> readSubtrees(ByteSource source, String instanceId) throws IOException {
        SectionReader reader = new SectionReader(source, new FileHeader(FORMAT_NAME, VERSION_PACKED_ROWS, instanceId));
        ByteBuffer shape = Buffers.wrap(reader.readFrame());
        int dimension = shape.getInt();
        ByteBuffer recordSectionSizes = Buffers.wrap(reader.readFooter(shape.getInt() * Long.BYTES));
        List<Subtree> subtrees = new ArrayList<>();
        while (recordSectionSizes.hasRemaining()) {
            ShardFileReader subtree = new ShardFileReader(source, reader, dimension, recordSectionSizes.getLong());
            subtrees.add(new Subtree(subtree.readNode(), subtree.rows));
        }
        return subtrees;
    }

    /**
     * Reads a node and its descendants. Each has uint8 child index, uint8 child count, int32 row count, int64 minimum and
     * maximum id, float32 lower bounds, upper bounds and centre, float64 radius, the int32 CRC32C of a leaf's codes, and a
     * uint8 flag. A row and one int64 per 64 rows follow if that is set.
     */
    private TreeNode readNode() throws IOException {
        int dimension = rows.getDimension();
        int childIndex = nodes.get();
        int childCount = nodes.get();
        int rowCount = nodes.getInt();
        long minId = nodes.getLong();
        long maxId = nodes.getLong();
        Hyperbox box = new Hyperbox(Buffers.getFloats(nodes, dimension), Buffers.getFloats(nodes, dimension));
        nodes.position(nodes.position() + dimension * Float.BYTES + Double.BYTES);
        int codeChecksum = nodes.getInt();
        if (nodes.get() != 0) {
            nodes.position(nodes.position() + dimension * Float.BYTES + Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES);
        }
        if (childCount == 0) {
            int firstRow = rows.getRowCount();
            BlockLayout layout = new BlockLayout(recordPosition, recordSizes.getInt(), rowCount, salt);
            recordPosition = layout.getEndPosition();
            new PackedLeafReader(layout, minId, maxId, box, readCodes(rowCount, codeChecksum))
                    .readRows(source, recordReader, rows);
            return TreeNode.createLeaf(childIndex, rows, firstRow, rowCount);
        }
        Splitter splitter = Splitter.readFrom(splitters);
        List<TreeNode> children = new ArrayList<>();
        while (children.size() < childCount) {
            children.add(readNode());
        }
        return TreeNode.createInnerNode(childIndex, splitter, children);
    }

    private byte[] readCodes(int rowCount, int expectedChecksum) throws CorruptDataException {
        byte[] leafCodes = new byte[rowCount * PackedLeafReader.getCodeBytesPerRow(rows.getDimension())];
        codes.get(leafCodes);
        if (Checksums.computeCrc(leafCodes, 0, leafCodes.length) != expectedChecksum) {
            throw new CorruptDataException(
                    "the codes of the records before position " + recordPosition + " fail their checksum");
        }
        return leafCodes;
    }
}
