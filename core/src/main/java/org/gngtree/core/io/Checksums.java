package org.gngtree.core.io;

import java.util.zip.CRC32C;
import org.gngtree.core.kernel.Hashes;

/** The checksums of the file formats. */
public final class Checksums {
    private Checksums() {}

    /** Returns the CRC32C of {@code length} bytes at {@code offset}. */
    public static int computeCrc(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    /**
     * Returns a CRC32C that is also bound to a file and a position in it, so that intact bytes from another position or
     * another file do not pass.
     */
    static int computeSaltedCrc(byte[] bytes, int offset, int length, long salt, long filePosition) {
        return computeCrc(bytes, offset, length) ^ (int) Hashes.combine(salt, filePosition);
    }
}
