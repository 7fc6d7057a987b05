package org.gngtree.core.io;

import java.nio.ByteBuffer;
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
        return addSalt(computeCrc(bytes, offset, length), salt, filePosition);
    }

    /** Returns the salted CRC32C of the remaining {@code bytes}, and consumes them. */
    static int computeSaltedCrc(ByteBuffer bytes, long salt, long filePosition) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return addSalt((int) crc.getValue(), salt, filePosition);
    }

    private static int addSalt(int crc, long salt, long filePosition) {
        return crc ^ (int) Hashes.combine(salt, filePosition);
    }
}
