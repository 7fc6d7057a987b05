package org.gngtree.formats.hdf5;

import io.jhdf.exceptions.HdfFilterException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * HDF5's Fletcher-32 filter. jHDF's own verifies nothing and leaves the checksum in the chunk, which makes a following
 * shuffle filter return wrong values.
 */
final class Hdf5ChecksumFilter {
    private static final int MODULUS = 0xFFFF;

    private Hdf5ChecksumFilter() {}

    /** Sums big-endian 16-bit words, the last one padded with zero, and compares the little-endian trailer. */
    static byte[] decode(byte[] encoded) {
        int size = encoded.length - Integer.BYTES;
        long sum = 0;
        long sumOfSums = 0;
        for (int offset = 0; offset < size; offset += 2) {
            sum += (encoded[offset] & 0xFF) << 8 | (offset + 1 < size ? encoded[offset + 1] & 0xFF : 0);
            sumOfSums = (sumOfSums + sum) % MODULUS;
        }
        int stored = ByteBuffer.wrap(encoded).order(ByteOrder.LITTLE_ENDIAN).getInt(size);
        if (sum % MODULUS != (stored & 0xFFFF) % MODULUS || sumOfSums != (stored >>> 16) % MODULUS) {
            throw new HdfFilterException("a chunk fails its Fletcher-32 checksum");
        }
        return Arrays.copyOf(encoded, size);
    }
}
