package org.gngtree.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.gngtree.formats.hdf5.Hdf5ChunkIndex.Chunk;

/** The chunk indexes that are B-trees. Their keys are the coordinates of a chunk, in row-major order. */
final class Hdf5TreeIndexes {
    /** The node type, the level and the entry count, which follow the signature of a version 1 node. */
    private static final int V1_HEADER_BYTES = 4;

    /** The stored size and the filter mask, which precede the coordinates in a version 1 key. */
    private static final int V1_COORDINATE_OFFSET = 8;

    private Hdf5TreeIndexes() {}

    /** The index of every chunked dataset in the earliest file format. Its coordinates count elements. */
    static Hdf5ChunkIndex openVersion1(Hdf5Storage storage, long address, Hdf5ChunkShape shape) {
        return (rowIndex, columnIndex) -> findVersion1Chunk(
                storage, address, shape.rank(), rowIndex * shape.rowCount(), columnIndex * shape.columnCount());
    }

    /** The index of a dataset with two unlimited axes. A record is an entry followed by coordinates that count chunks. */
    static Hdf5ChunkIndex openVersion2(Hdf5Storage storage, long address, Hdf5ChunkShape shape) {
        Hdf5BTree tree = new Hdf5BTree(storage, address);
        int keyBytes = shape.rank() * Long.BYTES;
        return (rowIndex, columnIndex) -> tree.findRecord(
                        record -> compareKey(record, record.limit() - keyBytes, shape.rank(), rowIndex, columnIndex))
                .flatMap(
                        record -> Chunk.parseEntry(storage, record.limit(record.limit() - keyBytes), shape.getBytes()));
    }

    /** An entry is a key and the address of a chunk, or of the node whose chunks start at that key. */
    private static Optional<Chunk> findVersion1Chunk(
            Hdf5Storage storage, long rootAddress, int rank, long row, long column) {
        int keyBytes = V1_COORDINATE_OFFSET + (rank + 1) * Long.BYTES;
        int entryBytes = keyBytes + storage.getSizeOfOffsets();
        int firstOffset = V1_HEADER_BYTES + 2 * storage.getSizeOfOffsets();
        long address = rootAddress;
        for (int parentLevel = Integer.MAX_VALUE; ; ) {
            ByteBuffer header = storage.readBlock(address, "TREE", V1_HEADER_BYTES);
            int level = Byte.toUnsignedInt(header.get(1));
            if (level >= parentLevel) {
                throw new HdfException("the chunk index at address " + rootAddress + " has a cycle");
            }
            ByteBuffer node = storage.readBlock(address, "TREE", firstOffset + (long) header.getChar(2) * entryBytes);
            int offset = node.limit();
            int order = 1;
            while (order > 0 && offset > firstOffset) {
                offset -= entryBytes;
                order = compareKey(node, offset + V1_COORDINATE_OFFSET, rank, row, column);
            }
            if (order > 0 || (order < 0 && level == 0)) {
                return Optional.empty();
            }
            address = storage.readAddress(node.position(offset + keyBytes));
            if (level == 0) {
                return Optional.of(new Chunk(
                        address, Integer.toUnsignedLong(node.getInt(offset)), node.getInt(offset + Integer.BYTES)));
            }
            parentLevel = level;
        }
    }

    private static int compareKey(ByteBuffer buffer, int offset, int rank, long row, long column) {
        int order = Long.compare(buffer.getLong(offset), row);
        return order != 0 || rank == 1 ? order : Long.compare(buffer.getLong(offset + Long.BYTES), column);
    }
}
