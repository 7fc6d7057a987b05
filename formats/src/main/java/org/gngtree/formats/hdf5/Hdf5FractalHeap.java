package org.gngtree.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import io.jhdf.exceptions.UnsupportedHdfException;
import java.nio.ByteBuffer;

/**
 * The heap in which an HDF5 object with many links or attributes keeps their messages. Its blocks form a table in which
 * each row after the second has blocks of twice the size, and a block above a limit is such a table itself.
 */
final class Hdf5FractalHeap {
    private static final int ID_TYPE_MASK = 0x30;

    private final Hdf5Storage storage;
    private final int tableWidth;
    private final long firstBlockBytes;
    private final long maxDirectBlockBytes;
    private final int offsetBytes;
    private final int lengthBytes;
    private final long rootAddress;
    private final boolean isRootDirect;

    Hdf5FractalHeap(Hdf5Storage storage, long address) {
        this.storage = storage;
        int statisticsBytes = 10 * storage.getSizeOfLengths() + 2 * storage.getSizeOfOffsets();
        int headerBytes = 18 + statisticsBytes + 2 * storage.getSizeOfLengths() + storage.getSizeOfOffsets();
        if (storage.readBlock(address, "FRHP", headerBytes).getShort(3) != 0) {
            throw new UnsupportedHdfException("compressed links or attributes");
        }
        ByteBuffer header =
                storage.readCheckedBlock(address, "FRHP", headerBytes).position(6);
        int maxObjectBytes = header.getInt();
        tableWidth = Hdf5Storage.skipBytes(header, statisticsBytes).getChar();
        firstBlockBytes = storage.readLength(header);
        maxDirectBlockBytes = storage.readLength(header);
        offsetBytes = Math.ceilDiv(header.getChar(), Byte.SIZE);
        lengthBytes = Math.min(
                Math.ceilDiv(Hdf5Storage.getLog2(maxDirectBlockBytes), Byte.SIZE),
                Hdf5Storage.getEncodedSize(maxObjectBytes));
        rootAddress = storage.readAddress(Hdf5Storage.skipBytes(header, Short.BYTES));
        isRootDirect = header.getShort() == 0;
    }

    /** Returns whether the object with {@code id} is in the blocks. One above 4 KiB is stored elsewhere. */
    static boolean isManaged(ByteBuffer id) {
        return (id.get(id.position()) & ID_TYPE_MASK) == 0;
    }

    ByteBuffer readObject(ByteBuffer id) {
        if (!isManaged(id)) {
            throw new UnsupportedHdfException("a link of more than 4 KiB");
        }
        long offset = Hdf5Storage.readInteger(Hdf5Storage.skipBytes(id, 1), offsetBytes);
        long blockAddress = rootAddress;
        long parentBytes = Long.MAX_VALUE;
        for (boolean isDirect = isRootDirect; !isDirect; ) {
            long firstRowBytes = tableWidth * firstBlockBytes;
            int row = offset < firstRowBytes ? 0 : Hdf5Storage.getLog2(offset / firstRowBytes) + 1;
            long blockBytes = firstBlockBytes << Math.max(0, row - 1);
            if (blockBytes >= parentBytes) {
                throw new HdfException("the fractal heap at address " + rootAddress + " has a cycle");
            }
            long entryIndex = (long) row * tableWidth + offset / blockBytes % tableWidth;
            long entryOffset = 1 + offsetBytes + (1 + entryIndex) * storage.getSizeOfOffsets();
            ByteBuffer table = storage.readBlock(blockAddress, "FHIB", entryOffset + storage.getSizeOfOffsets());
            blockAddress = storage.readAddress(Hdf5Storage.skipBytes(table, entryOffset));
            offset %= blockBytes;
            parentBytes = blockBytes;
            isDirect = blockBytes <= maxDirectBlockBytes;
        }
        ByteBuffer block = storage.readBlock(
                blockAddress, "FHDB", (isRootDirect ? firstBlockBytes : parentBytes) - Hdf5Storage.SIGNATURE_BYTES);
        return Hdf5Storage.readSlice(Hdf5Storage.skipBytes(block, offset - Hdf5Storage.SIGNATURE_BYTES), (int)
                Hdf5Storage.readInteger(id, lengthBytes));
    }
}
