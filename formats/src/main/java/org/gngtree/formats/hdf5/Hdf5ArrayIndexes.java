package org.gngtree.formats.hdf5;

import io.jhdf.Constants;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * The chunk indexes that are arrays: each maps a chunk's number to its entry, if that exists. A data block with more
 * entries than a page is followed by its pages, and a bitmap says which of them were written.
 */
final class Hdf5ArrayIndexes {
    /** The version and the client id, which follow the signature of every block. */
    private static final int VERSION_BYTES = 2;

    private final Hdf5Storage storage;
    private final int entryBytes;
    private final long pageEntryCount;

    /** The bytes of a block between its signature and its contents, which end with the header's address. */
    private final int prefixBytes;

    private Hdf5ArrayIndexes(Hdf5Storage storage, int entryBytes, int pageBitCount) {
        this.storage = storage;
        this.entryBytes = entryBytes;
        pageEntryCount = 1L << pageBitCount;
        prefixBytes = VERSION_BYTES + storage.getSizeOfOffsets();
    }

    /** The index of a dataset without an unlimited axis, which has one data block. */
    static LongFunction<Optional<ByteBuffer>> openFixedArray(Hdf5Storage storage, long address) {
        ByteBuffer header = storage.readCheckedBlock(
                        address, "FAHD", 4L + storage.getSizeOfLengths() + storage.getSizeOfOffsets())
                .position(VERSION_BYTES);
        Hdf5ArrayIndexes array = new Hdf5ArrayIndexes(storage, header.get(), header.get());
        long entryCount = storage.readLength(header);
        long blockAddress = storage.readAddress(header);
        return index -> array.findFixedEntry(blockAddress, entryCount, index);
    }

    /** The index of a dataset with one unlimited axis. */
    static LongFunction<Optional<ByteBuffer>> openExtensibleArray(Hdf5Storage storage, long address) {
        int statisticsBytes = 6 * storage.getSizeOfLengths();
        ByteBuffer header = storage.readCheckedBlock(address, "EAHD", 8L + statisticsBytes + storage.getSizeOfOffsets())
                .position(VERSION_BYTES);
        int entryBytes = header.get();
        Geometry geometry = new Geometry(header.get(), header.get(), header.get(), header.get());
        Hdf5ArrayIndexes array = new Hdf5ArrayIndexes(storage, entryBytes, header.get());
        long indexBlockAddress = storage.readAddress(Hdf5Storage.skipBytes(header, statisticsBytes));
        return index -> array.findExtensibleEntry(indexBlockAddress, geometry, index);
    }

    /**
     * The first entries of an extensible array are in its index block. The others form levels, which alternately double
     * the size and the number of their data blocks. The index block points to the data blocks of the first levels, and
     * to a secondary block for each further level.
     */
    private record Geometry(int indexBitCount, int inlineEntryCount, int minBlockEntryCount, int minPointerCount) {
        int getDirectLevelCount() {
            return 2 * Hdf5Storage.getLog2(minPointerCount);
        }

        int getDirectBlockCount() {
            return 2 * (minPointerCount - 1);
        }

        int getLevelCount() {
            return 1 + indexBitCount - Hdf5Storage.getLog2(minBlockEntryCount);
        }

        long getBlockEntryCount(int level) {
            return (long) minBlockEntryCount << ((level + 1) / 2);
        }

        static long getBlockCount(int level) {
            return 1L << (level / 2);
        }
    }

    private Optional<ByteBuffer> findFixedEntry(long address, long entryCount, long index) {
        if (address == Constants.UNDEFINED_ADDRESS) {
            return Optional.empty();
        } else if (entryCount <= pageEntryCount) {
            return readEntry(address, "FADB", prefixBytes, entryCount, index);
        }
        long blockBytes = prefixBytes + getBitmapBytes(entryCount);
        return isPageWritten(storage.readCheckedBlock(address, "FADB", blockBytes), prefixBytes, index / pageEntryCount)
                ? readPagedEntry(address, blockBytes, entryCount, index)
                : Optional.empty();
    }

    private Optional<ByteBuffer> findExtensibleEntry(long address, Geometry geometry, long index) {
        if (address == Constants.UNDEFINED_ADDRESS) {
            return Optional.empty();
        }
        long pointerOffset = prefixBytes + (long) geometry.inlineEntryCount * entryBytes;
        long pointerCount =
                (long) geometry.getDirectBlockCount() + geometry.getLevelCount() - geometry.getDirectLevelCount();
        ByteBuffer indexBlock =
                storage.readCheckedBlock(address, "EAIB", pointerOffset + pointerCount * storage.getSizeOfOffsets());
        if (index < geometry.inlineEntryCount) {
            return Optional.of(sliceEntry(indexBlock, prefixBytes, index));
        }
        long levelIndex = index - geometry.inlineEntryCount;
        long earlierBlockCount = 0;
        int level = 0;
        for (; levelIndex >= Geometry.getBlockCount(level) * geometry.getBlockEntryCount(level); level++) {
            levelIndex -= Geometry.getBlockCount(level) * geometry.getBlockEntryCount(level);
            earlierBlockCount += Geometry.getBlockCount(level);
        }
        long entryCount = geometry.getBlockEntryCount(level);
        long blockIndex = levelIndex / entryCount;
        long entryIndex = levelIndex % entryCount;
        // Secondary blocks and data blocks also state their first index.
        int headerBytes = prefixBytes + Math.ceilDiv(geometry.indexBitCount, Byte.SIZE);
        if (level < geometry.getDirectLevelCount()) {
            long blockAddress = readPointer(indexBlock, pointerOffset, earlierBlockCount + blockIndex);
            return readEntry(blockAddress, "EADB", headerBytes, entryCount, entryIndex);
        }

        long secondaryAddress = readPointer(
                indexBlock, pointerOffset, geometry.getDirectBlockCount() + level - geometry.getDirectLevelCount());
        if (secondaryAddress == Constants.UNDEFINED_ADDRESS) {
            return Optional.empty();
        }
        boolean isPaged = entryCount > pageEntryCount;
        long bitmapBytes = isPaged ? Geometry.getBlockCount(level) * getBitmapBytes(entryCount) : 0;
        ByteBuffer secondaryBlock = storage.readCheckedBlock(
                secondaryAddress,
                "EASB",
                headerBytes + bitmapBytes + Geometry.getBlockCount(level) * storage.getSizeOfOffsets());
        long blockAddress = readPointer(secondaryBlock, headerBytes + bitmapBytes, blockIndex);
        if (!isPaged) {
            return readEntry(blockAddress, "EADB", headerBytes, entryCount, entryIndex);
        }
        return isPageWritten(secondaryBlock, headerBytes, levelIndex / pageEntryCount)
                ? readPagedEntry(blockAddress, headerBytes, entryCount, entryIndex)
                : Optional.empty();
    }

    private Optional<ByteBuffer> readEntry(long address, String signature, int offset, long entryCount, long index) {
        if (address == Constants.UNDEFINED_ADDRESS) {
            return Optional.empty();
        }
        return Optional.of(sliceEntry(
                storage.readCheckedBlock(address, signature, offset + entryCount * entryBytes), offset, index));
    }

    /** A page has a checksum but no signature. Only the last page of a block can be shorter. */
    private Optional<ByteBuffer> readPagedEntry(long blockAddress, long blockBytes, long entryCount, long index) {
        long pageIndex = index / pageEntryCount;
        long pageAddress = blockAddress
                + Hdf5Storage.SIGNATURE_BYTES
                + blockBytes
                + Hdf5Storage.CHECKSUM_BYTES
                + pageIndex * (pageEntryCount * entryBytes + Hdf5Storage.CHECKSUM_BYTES);
        long count = Math.min(pageEntryCount, entryCount - pageIndex * pageEntryCount);
        return readEntry(pageAddress, "", 0, count, index % pageEntryCount);
    }

    private ByteBuffer sliceEntry(ByteBuffer block, int offset, long index) {
        return Hdf5Storage.readSlice(block.position(Math.toIntExact(offset + index * entryBytes)), entryBytes);
    }

    private long readPointer(ByteBuffer block, long offset, long index) {
        return storage.readAddress(block.position(Math.toIntExact(offset + index * storage.getSizeOfOffsets())));
    }

    private long getBitmapBytes(long entryCount) {
        return Math.ceilDiv(entryCount, pageEntryCount * Byte.SIZE);
    }

    private static boolean isPageWritten(ByteBuffer block, int bitmapOffset, long pageIndex) {
        return (block.get(Math.toIntExact(bitmapOffset + pageIndex / Byte.SIZE)) & (0x80 >> (pageIndex % Byte.SIZE)))
                != 0;
    }
}
