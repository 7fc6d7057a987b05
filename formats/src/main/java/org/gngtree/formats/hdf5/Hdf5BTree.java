package org.gngtree.formats.hdf5;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/** An HDF5 B-tree of version 2, which indexes links, attributes or chunks. Nodes are read on demand. */
final class Hdf5BTree {
    /** The version and the record type, which follow the signature. */
    private static final int NODE_PREFIX_BYTES = 2;

    private final Hdf5Storage storage;
    private final int recordBytes;
    private final int countBytes;

    /** By depth, the size of a child pointer: an address, a record count, and above depth 1 the subtree's total. */
    private final int[] pointerBytes;

    private final Node root;

    private record Node(long address, int recordCount, int depth) {}

    Hdf5BTree(Hdf5Storage storage, long address) {
        this.storage = storage;
        ByteBuffer header = storage.readCheckedBlock(
                        address, "BTHD", 14L + storage.getSizeOfOffsets() + storage.getSizeOfLengths())
                .position(NODE_PREFIX_BYTES);
        int payloadBytes =
                header.getInt() - Hdf5Storage.SIGNATURE_BYTES - NODE_PREFIX_BYTES - Hdf5Storage.CHECKSUM_BYTES;
        recordBytes = header.getChar();
        int rootDepth = header.getChar();
        root = new Node(storage.readAddress(Hdf5Storage.skipBytes(header, 2)), header.getChar(), rootDepth);

        long maxTotalCount = payloadBytes / recordBytes;
        countBytes = Hdf5Storage.getEncodedSize(maxTotalCount);
        pointerBytes = new int[rootDepth + 1];
        for (int depth = 1; depth <= rootDepth; depth++) {
            pointerBytes[depth] = storage.getSizeOfOffsets()
                    + countBytes
                    + (depth == 1 ? 0 : Hdf5Storage.getEncodedSize(maxTotalCount));
            long maxCount = ((long) payloadBytes - pointerBytes[depth]) / (recordBytes + pointerBytes[depth]);
            maxTotalCount = Math.multiplyExact(maxCount + 1, maxTotalCount) + maxCount;
        }
    }

    List<ByteBuffer> listRecords() {
        List<ByteBuffer> records = new ArrayList<>();
        if (root.recordCount > 0) {
            addRecords(root, records);
        }
        return records;
    }

    /** {@code comparison} returns the order of a record relative to the requested one, and must not consume it. */
    Optional<ByteBuffer> findRecord(ToIntFunction<ByteBuffer> comparison) {
        for (Node node = root; node.recordCount > 0; ) {
            ByteBuffer block = readNode(node);
            int index = 0;
            for (; index < node.recordCount; index++) {
                ByteBuffer record = Hdf5Storage.readSlice(block, recordBytes);
                int order = comparison.applyAsInt(record);
                if (order == 0) {
                    return Optional.of(record);
                } else if (order > 0) {
                    break;
                }
            }
            if (node.depth == 0) {
                break;
            }
            node = readChild(node, block, index);
        }
        return Optional.empty();
    }

    private void addRecords(Node node, List<ByteBuffer> records) {
        ByteBuffer block = readNode(node);
        for (int index = 0; index < node.recordCount; index++) {
            records.add(Hdf5Storage.readSlice(block, recordBytes));
        }
        for (int index = 0; node.depth > 0 && index <= node.recordCount; index++) {
            addRecords(readChild(node, block, index), records);
        }
    }

    /** Returns the node's records, which its child pointers follow. */
    private ByteBuffer readNode(Node node) {
        long byteCount = NODE_PREFIX_BYTES
                + (long) node.recordCount * recordBytes
                + (node.recordCount + 1L) * pointerBytes[node.depth];
        return storage.readCheckedBlock(node.address, node.depth == 0 ? "BTLF" : "BTIN", byteCount)
                .position(NODE_PREFIX_BYTES);
    }

    private Node readChild(Node node, ByteBuffer block, int index) {
        block.position(NODE_PREFIX_BYTES + node.recordCount * recordBytes + index * pointerBytes[node.depth]);
        return new Node(storage.readAddress(block), (int) Hdf5Storage.readInteger(block, countBytes), node.depth - 1);
    }
}
