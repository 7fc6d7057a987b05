package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.SectionReader;
import org.jspecify.annotations.Nullable;

/** One subtree of an open {@link Shard}: its nodes, and verified access to its codes and rows. Thread-safe. */
public final class StoredSubtree {
    private final ByteSource source;
    private final ShardNode root;
    private final int[] leafStarts;
    private final BlockLayout[] rowLayouts;
    private final int codeBytesPerRow;
    private final long codePosition;
    private final byte @Nullable [] residentCodes;
    private final List<ShardNode> leaves;
    private final @Nullable ProjectedCodes projectedCodes;

    /** Reads the sections from the records, where {@code reader} is, and leaves it at the splitter frame. */
    StoredSubtree(ByteSource source, SectionReader reader, long rowSectionSize, int dimension, boolean loadCodes)
            throws IOException {
        this.source = source;
        long rowPosition = reader.skipBytes(rowSectionSize);
        root = ShardNode.fromBytes(reader.readFrame(), dimension);
        leaves = root.listLeaves();
        leafStarts = root.listLeafStarts();
        ByteBuffer recordSizes = Buffers.wrap(reader.readFrame());
        rowLayouts = new BlockLayout[leaves.size()];
        for (int leaf = 0; leaf < rowLayouts.length; leaf++) {
            rowLayouts[leaf] = new BlockLayout(
                    rowPosition, recordSizes.getInt(), leaves.get(leaf).rowCount(), reader.getSalt());
            rowPosition = rowLayouts[leaf].getEndPosition();
        }
        codeBytesPerRow = LeafCodes.getBytesPerRow(dimension);
        codePosition = reader.skipBytes(getCodeSize(root));
        byte[] projectedBytes = reader.readFrame();
        projectedCodes =
                projectedBytes.length == 0 ? null : new ProjectedCodes(projectedBytes, root.region(), leafStarts);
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

    /** Returns the rows of {@code leaf}, given the result of {@link #loadCodes} for it. */
    public LeafRows openRows(ShardNode leaf, CodeSlice codes) {
        return new LeafRows(source, leaf, rowLayouts[Arrays.binarySearch(leafStarts, leaf.firstRow())], codes);
    }

    long getMemoryBytes() {
        long nodeBytes = ShardNode.estimateNodeBytes(root.region().centre().length);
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
