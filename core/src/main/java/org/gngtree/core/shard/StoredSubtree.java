package org.gngtree.core.shard;

import java.io.IOException;
import java.util.List;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.jspecify.annotations.Nullable;

/** One subtree of an open {@link Shard}: its nodes, and verified access to its codes and rows. Thread-safe. */
public final class StoredSubtree {
    private final ByteSource source;
    private final ShardNode root;
    private final RowFormat rowFormat;
    private final BlockLayout rowLayout;
    private final int codeBytesPerRow;
    private final long codePosition;
    private final byte @Nullable [] residentCodes;
    private final List<ShardNode> leaves;
    private final @Nullable ProjectedCodes projectedCodes;

    /** Reads the node frame at the position of {@code reader}, and leaves it at the splitter frame. */
    StoredSubtree(ByteSource source, SectionReader reader, int dimension, boolean loadCodes) throws IOException {
        this.source = source;
        root = ShardNode.fromBytes(reader.readFrame(), dimension);
        rowFormat = RowFormat.ofSubtree(root);
        rowLayout = reader.skipRecords(rowFormat.getRecordSize(), root.rowCount());
        codeBytesPerRow = LeafCodes.getBytesPerRow(dimension);
        codePosition = reader.skipBytes(getCodeSize(root));
        leaves = root.listLeaves();
        byte[] projectedBytes = reader.readFrame();
        projectedCodes = projectedBytes.length == 0
                ? null
                : new ProjectedCodes(projectedBytes, root.region(), root.listLeafStarts());
        residentCodes = loadCodes ? readAllCodes() : null;
    }

    public ShardNode getRoot() {
        return root;
    }

    /** Returns the leaves in row order. */
    public List<ShardNode> getLeaves() {
        return leaves;
    }

    /** Returns the projected codes, which are always resident, or null if the subtree has none. */
    public @Nullable ProjectedCodes getProjectedCodes() {
        return projectedCodes;
    }

    /**
     * Returns the verified codes of {@code leaf}: a view of the resident codes, or else {@code previous} or a larger
     * array, filled from the file.
     *
     * @param previous an earlier result that the caller no longer uses
     */
    public CodeSlice loadCodes(ShardNode leaf, @Nullable CodeSlice previous) throws IOException {
        if (residentCodes != null) {
            return new CodeSlice(residentCodes, getCodeOffset(leaf), 0);
        }
        int size = getCodeSize(leaf);
        CodeSlice slice = (previous != null && previous.writableSize >= size)
                ? previous
                : new CodeSlice(LeafCodes.allocateCodes(size), 0, size);
        SectionReader.readBytes(source, codePosition + getCodeOffset(leaf), slice.codes, size);
        checkCodes(leaf, slice.codes, 0);
        return slice;
    }

    /** Returns the size of a row in the file, without its share of a checksum. */
    public int getRowSize() {
        return rowFormat.getRecordSize();
    }

    /** Returns the largest number of rows that one call of {@link #loadRows} should request. */
    public int getMaxLoadCount() {
        return RecordReader.getMaxLoadCount(rowLayout);
    }

    /** Reads the rows from {@code firstRow} to {@code endRow}, exclusive, into {@code reader} with one read. */
    public void loadRows(RecordReader reader, int firstRow, int endRow) throws IOException {
        reader.loadRecords(source, rowLayout, firstRow, endRow);
    }

    /** Verifies a loaded row, copies it to {@code values} and returns its id. */
    public long decodeRow(RecordReader reader, int row, float[] values) throws CorruptDataException {
        int offset = reader.locateRecord(row);
        return rowFormat.decodeRow(reader.getBytes(), offset, values);
    }

    long getMemoryBytes() {
        long nodeBytes = ShardNode.estimateNodeBytes(rowFormat.dimension());
        return (residentCodes == null ? 0 : residentCodes.length)
                + (projectedCodes == null ? 0 : projectedCodes.getMemoryBytes())
                + root.streamNodes()
                        .mapToLong(node -> nodeBytes + node.getRepeatedRowSize())
                        .sum();
    }

    private byte[] readAllCodes() throws IOException {
        byte[] codes = LeafCodes.allocateCodes(getCodeSize(root));
        SectionReader.readBytes(source, codePosition, codes, getCodeSize(root));
        for (ShardNode leaf : leaves) {
            checkCodes(leaf, codes, getCodeOffset(leaf));
        }
        return codes;
    }

    private void checkCodes(ShardNode leaf, byte[] codes, int offset) throws CorruptDataException {
        if (Checksums.computeCrc(codes, offset, getCodeSize(leaf)) != leaf.codeChecksum()) {
            throw new CorruptDataException(
                    "codes at position %d fail their checksum".formatted(codePosition + getCodeOffset(leaf)));
        }
    }

    private int getCodeOffset(ShardNode node) {
        return node.firstRow() * codeBytesPerRow;
    }

    private int getCodeSize(ShardNode node) {
        return node.rowCount() * codeBytesPerRow;
    }

    /**
     * The codes of one leaf, which start at {@code codes[offset]} and must not be modified.
     *
     * @param writableSize the capacity for another leaf's codes; 0 if the array is shared
     */
    public record CodeSlice(byte[] codes, int offset, int writableSize) {}
}
