package org.gngtree.formats.hdf5;

import com.github.luben.zstd.Zstd;
import io.jhdf.exceptions.HdfFilterException;
import io.jhdf.exceptions.UnsupportedHdfException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;

/**
 * HDF5's LZ4 and bitshuffle filters, which encode a chunk in blocks. A compressed chunk starts with its decoded size and
 * that of a block, and each block with its stored size, all big-endian.
 */
final class Hdf5BlockFilters {
    private static final int ELEMENT_SIZE_PARAMETER = 2;
    private static final int BLOCK_SIZE_PARAMETER = 3;
    private static final int COMPRESSION_PARAMETER = 4;
    private static final int LZ4_COMPRESSION = 2;
    private static final int ZSTD_COMPRESSION = 3;
    private static final int DEFAULT_BLOCK_BYTES = 8192;
    private static final int MIN_DEFAULT_BLOCK_ELEMENT_COUNT = 128;

    private Hdf5BlockFilters() {}

    /** Returns whether bitshuffle with {@code parameters} also compresses. */
    static boolean isCompressed(int[] parameters) {
        return getParameter(parameters, COMPRESSION_PARAMETER) != 0;
    }

    /** A block that LZ4 does not shorten is stored unchanged. */
    static byte[] decodeLz4(byte[] encoded, int maxBytes) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        byte[] decoded = allocateOutput(input.getLong(), maxBytes);
        int blockBytes = checkBlockSize(input.getInt());
        for (int offset = 0; offset < decoded.length; ) {
            int byteCount = Math.min(blockBytes, decoded.length - offset);
            int storedBytes = input.getInt();
            if (storedBytes == byteCount) {
                input.get(decoded, offset, byteCount);
            } else {
                decompressBlock(LZ4_COMPRESSION, input, storedBytes, decoded, offset, byteCount);
            }
            offset += byteCount;
        }
        return decoded;
    }

    /** Each block has a multiple of 8 elements. Up to 7 elements follow the last one unchanged. */
    static byte[] decodeBitshuffle(byte[] encoded, int[] parameters, int maxBytes) {
        int elementBytes = parameters[ELEMENT_SIZE_PARAMETER];
        ByteBuffer input = ByteBuffer.wrap(encoded);
        boolean isCompressed = isCompressed(parameters);
        byte[] decoded = allocateOutput(isCompressed ? input.getLong() : encoded.length, maxBytes);
        int elementCount =
                isCompressed ? input.getInt() / elementBytes : getParameter(parameters, BLOCK_SIZE_PARAMETER);
        if (elementCount == 0) {
            elementCount = Math.max(MIN_DEFAULT_BLOCK_ELEMENT_COUNT, (DEFAULT_BLOCK_BYTES / elementBytes) & -Byte.SIZE);
        }
        int shuffledBytes = ((decoded.length / elementBytes) & -Byte.SIZE) * elementBytes;
        byte[] block = new byte[(int) Math.min(shuffledBytes, (long) checkBlockSize(elementCount) * elementBytes)];
        for (int offset = 0; offset < shuffledBytes; offset += block.length) {
            int byteCount = Math.min(block.length, shuffledBytes - offset);
            if (isCompressed) {
                decompressBlock(parameters[COMPRESSION_PARAMETER], input, input.getInt(), block, 0, byteCount);
            } else {
                input.get(block, 0, byteCount);
            }
            transposeBits(block, byteCount / elementBytes, elementBytes, decoded, offset);
        }
        input.get(decoded, shuffledBytes, decoded.length - shuffledBytes);
        return decoded;
    }

    /** {@code block} holds bit 0 of byte 0 of every element, then bit 1, and so on. {@code output} must be zero. */
    private static void transposeBits(byte[] block, int elementCount, int elementBytes, byte[] output, int offset) {
        int planeBytes = elementCount / Byte.SIZE;
        for (int plane = 0; plane < elementBytes * Byte.SIZE; plane++) {
            for (int element = 0; element < elementCount; element++) {
                int bit = (block[plane * planeBytes + element / Byte.SIZE] >> (element % Byte.SIZE)) & 1;
                output[offset + element * elementBytes + plane / Byte.SIZE] |= (byte) (bit << (plane % Byte.SIZE));
            }
        }
    }

    private static void decompressBlock(
            int compression, ByteBuffer input, int storedBytes, byte[] output, int offset, int byteCount) {
        int position = input.arrayOffset() + input.position();
        input.position(input.position() + storedBytes);
        long decodedBytes = switch (compression) {
            case LZ4_COMPRESSION ->
                LZ4Factory.safeInstance()
                        .safeDecompressor()
                        .decompress(input.array(), position, storedBytes, output, offset, byteCount);
            case ZSTD_COMPRESSION ->
                Zstd.decompressByteArray(output, offset, byteCount, input.array(), position, storedBytes);
            default -> throw new UnsupportedHdfException("bitshuffle with the compression " + compression);
        };
        if (decodedBytes != byteCount) {
            throw new HdfFilterException("a block of a chunk has " + decodedBytes + " bytes instead of " + byteCount);
        }
    }

    private static byte[] allocateOutput(long byteCount, int maxBytes) {
        if (byteCount < 0 || byteCount > maxBytes) {
            throw new HdfFilterException("a chunk declares " + byteCount + " bytes instead of " + maxBytes);
        }
        return new byte[(int) byteCount];
    }

    private static int checkBlockSize(int blockSize) {
        if (blockSize <= 0) {
            throw new HdfFilterException("a chunk declares the block size " + blockSize);
        }
        return blockSize;
    }

    private static int getParameter(int[] parameters, int index) {
        return index < parameters.length ? parameters[index] : 0;
    }
}
