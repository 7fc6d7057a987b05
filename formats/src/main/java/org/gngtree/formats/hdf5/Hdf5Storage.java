package org.gngtree.formats.hdf5;

import io.jhdf.Constants;
import io.jhdf.Superblock;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.nio.FileChannelFromSeekableByteChannel;
import io.jhdf.storage.HdfFileChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.gngtree.formats.matrix.BinaryFile;
import org.gngtree.formats.reader.InvalidVectorFileException;

/**
 * The bytes of one HDF5 file, by address. jHDF's parsers read through this class too, so that none of them opens another
 * file or allocates a length that a damaged file declares. See journal/K60-hdf5-valid-files.md for the division of work.
 */
final class Hdf5Storage extends HdfFileChannel {
    static final int SIGNATURE_BYTES = 4;
    static final int CHECKSUM_BYTES = 4;

    private static final long FILE_SIGNATURE = 0x894844460D0A1A0AL;
    private static final int MIN_USER_BLOCK_BYTES = 512;
    private static final int MAX_METADATA_BYTES = 64 << 20;
    private static final int MAX_CACHED_BYTES = 1 << 20;

    private final long fileSize;

    /** The index blocks in order of their last use. Each chunk lookup would otherwise repeat their S3 requests. */
    private final SequencedMap<BlockKey, ByteBuffer> cachedBlocks = new LinkedHashMap<>();

    private int cachedBytes;

    private record BlockKey(long address, long byteCount) {}

    private Hdf5Storage(FileChannel channel, Superblock superblock) throws IOException {
        super(channel, superblock);
        fileSize = channel.size();
    }

    /** The superblock is at position 0, or follows a user block whose size is a power of two. */
    static Hdf5Storage open(String location, MonitoredChannel input) throws IOException {
        FileChannel channel = new FileChannelFromSeekableByteChannel(input);
        for (long position = 0; position + Long.BYTES <= input.size(); ) {
            ByteBuffer signature = ByteBuffer.allocate(Long.BYTES);
            channel.read(signature, position);
            if (signature.getLong(0) == FILE_SIGNATURE) {
                Superblock superblock = Superblock.readSuperblock(channel, position);
                if (superblock.getBaseAddressByte() != position) {
                    throw new InvalidVectorFileException(
                            location,
                            "has a user block that its superblock does not declare; rewrite it with h5repack");
                }
                return new Hdf5Storage(channel, superblock);
            }
            position = Math.max(MIN_USER_BLOCK_BYTES, 2 * position);
        }
        throw new InvalidVectorFileException(location, 0, "cannot be read: the file is truncated or is not HDF5");
    }

    /** Consumes a little-endian integer of up to 8 bytes. */
    static long readInteger(ByteBuffer buffer, int byteCount) {
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value |= (long) Byte.toUnsignedInt(buffer.get()) << (index * Byte.SIZE);
        }
        return value;
    }

    /** Consumes {@code byteCount} bytes, and returns them as a little-endian buffer. */
    static ByteBuffer readSlice(ByteBuffer buffer, int byteCount) {
        ByteBuffer slice = buffer.slice(buffer.position(), byteCount).order(ByteOrder.LITTLE_ENDIAN);
        skipBytes(buffer, byteCount);
        return slice;
    }

    static ByteBuffer skipBytes(ByteBuffer buffer, long byteCount) {
        return buffer.position(Math.toIntExact(buffer.position() + byteCount));
    }

    /** Returns the size of the fields that hold values up to {@code maxValue}. */
    static int getEncodedSize(long maxValue) {
        return getLog2(maxValue) / Byte.SIZE + 1;
    }

    static int getLog2(long value) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
    }

    /** An undefined address and an unlimited length have all their bits set. */
    static boolean hasAllBitsSet(long value, int byteCount) {
        return value == -1L >>> (Long.SIZE - byteCount * Byte.SIZE);
    }

    /** Consumes an address, which can be {@link Constants#UNDEFINED_ADDRESS}. */
    long readAddress(ByteBuffer buffer) {
        long address = readInteger(buffer, getSizeOfOffsets());
        return hasAllBitsSet(address, getSizeOfOffsets()) ? Constants.UNDEFINED_ADDRESS : address;
    }

    long readLength(ByteBuffer buffer) {
        return readInteger(buffer, getSizeOfLengths());
    }

    /** Returns bytes of any length, such as a chunk. */
    byte[] readBytes(long address, long byteCount) {
        if (address < 0 || byteCount < 0 || byteCount > fileSize - getUserBlockSize() - address) {
            throw new HdfException(
                    byteCount + " bytes at address " + address + " are outside its " + fileSize + " bytes");
        }
        byte[] bytes = new byte[Math.toIntExact(byteCount)];
        try {
            for (int offset = 0; offset < bytes.length; offset += BinaryFile.MAX_READ_BYTES) {
                ByteBuffer part =
                        ByteBuffer.wrap(bytes, offset, Math.min(BinaryFile.MAX_READ_BYTES, bytes.length - offset));
                getFileChannel().read(part, getUserBlockSize() + address + offset);
            }
        } catch (IOException exception) {
            throw new HdfException(exception.getMessage(), exception);
        }
        return bytes;
    }

    @Override
    public ByteBuffer readBufferFromAddress(long address, int byteCount) {
        return map(address, byteCount);
    }

    @Override
    public ByteBuffer map(long address, long byteCount) {
        if (byteCount > MAX_METADATA_BYTES) {
            throw new HdfException("the metadata at address " + address + " declares " + byteCount + " bytes");
        }
        return ByteBuffer.wrap(readBytes(address, byteCount)).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the {@code byteCount} bytes that follow {@code signature}, after verifying the checksum behind them. */
    ByteBuffer readCheckedBlock(long address, String signature, long byteCount) {
        return readBlock(address, signature, byteCount, /* hasChecksum= */ true);
    }

    /** Returns the {@code byteCount} bytes that follow {@code signature}. */
    ByteBuffer readBlock(long address, String signature, long byteCount) {
        return readBlock(address, signature, byteCount, /* hasChecksum= */ false);
    }

    private ByteBuffer readBlock(long address, String signature, long byteCount, boolean hasChecksum) {
        BlockKey key = new BlockKey(address, signature.length() + byteCount + (hasChecksum ? CHECKSUM_BYTES : 0));
        ByteBuffer block = cachedBlocks.get(key);
        if (block == null) {
            block = map(address, key.byteCount);
            if (!block.slice(0, signature.length()).equals(StandardCharsets.US_ASCII.encode(signature))) {
                throw new HdfException("the block at address " + address + " lacks the signature " + signature);
            }
            if (hasChecksum) {
                ChecksumUtils.validateChecksum(block);
            }
            cachedBytes += block.capacity();
        }
        cachedBlocks.putLast(key, block);
        while (cachedBytes > MAX_CACHED_BYTES) {
            cachedBytes -= cachedBlocks.pollFirstEntry().getValue().capacity();
        }
        return block.slice(signature.length(), (int) byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }
}
