package org.gngtree.core.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.kernel.Hashes;

/**
 * The start of every file. Its layout is the same in all format versions, so an intact file of an unknown version is
 * distinguishable from a corrupt one.
 *
 * @param instanceId identifies the content, so that a file that was copied to another file's name is detected
 */
public record FileHeader(String formatName, int formatVersion, String instanceId) {
    private static final int MAGIC = 0x54474e47; // "GNGT" in file order.
    private static final int PREFIX_SIZE = 2 * Integer.BYTES + 2;
    private static final int MAX_STRING_SIZE = 255;

    /**
     * Layout: magic, int32 format version, uint8 sizes of the two strings, the format name and the instance id in UTF-8,
     * CRC32C of all of these.
     */
    public byte[] toBytes() {
        byte[] name = encodeString("formatName", formatName);
        byte[] id = encodeString("instanceId", instanceId);
        byte[] bytes = new byte[PREFIX_SIZE + name.length + id.length + Integer.BYTES];
        ByteBuffer buffer = Buffers.wrap(bytes);
        buffer.putInt(MAGIC)
                .putInt(formatVersion)
                .put((byte) name.length)
                .put((byte) id.length)
                .put(name)
                .put(id);
        buffer.putInt(Checksums.computeCrc(bytes, 0, buffer.position()));
        return bytes;
    }

    /**
     * Checks that {@code source} starts with this header.
     *
     * @throws CorruptDataException if the header is damaged or belongs to another format or instance
     * @throws UnsupportedFormatException if the header is intact and has another format version
     */
    public void checkFile(ByteSource source) throws IOException {
        FileHeader actual = readHeader(source);
        if (!actual.formatName.equals(formatName)) {
            throw new CorruptDataException(
                    "file has format '%s', expected '%s'".formatted(actual.formatName, formatName));
        }
        if (actual.formatVersion != formatVersion) {
            throw new UnsupportedFormatException(
                    "%s file is too %s: it has format version %d, this release reads version %d"
                            .formatted(
                                    formatName,
                                    actual.formatVersion > formatVersion ? "new" : "old",
                                    actual.formatVersion,
                                    formatVersion));
        }
        if (!actual.instanceId.equals(instanceId)) {
            throw new CorruptDataException(
                    "%s file has instance id '%s', expected '%s'".formatted(formatName, actual.instanceId, instanceId));
        }
    }

    /** Returns the salt of the checksums that follow this header. */
    long computeSalt() {
        long salt = 0;
        for (byte value : toBytes()) {
            salt = Hashes.combine(salt, value);
        }
        return salt;
    }

    /** Returns the verified header of {@code source}, of any format and version. */
    public static FileHeader readHeader(ByteSource source) throws IOException {
        ByteBuffer prefix = Buffers.allocate(PREFIX_SIZE);
        source.readFully(0, prefix);
        prefix.flip();
        int magic = prefix.getInt();
        if (magic != MAGIC) {
            throw new CorruptDataException("file has magic number 0x%08x, expected 0x%08x".formatted(magic, MAGIC));
        }
        int version = prefix.getInt();
        int nameSize = Byte.toUnsignedInt(prefix.get());
        int idSize = Byte.toUnsignedInt(prefix.get());
        int checksumOffset = PREFIX_SIZE + nameSize + idSize;
        byte[] bytes = new byte[checksumOffset + Integer.BYTES];
        ByteBuffer header = Buffers.wrap(bytes).put(prefix.flip());
        source.readFully(PREFIX_SIZE, header);
        if (header.getInt(checksumOffset) != Checksums.computeCrc(bytes, 0, checksumOffset)) {
            throw new CorruptDataException("file header fails its checksum");
        }
        return new FileHeader(
                new String(bytes, PREFIX_SIZE, nameSize, StandardCharsets.UTF_8),
                version,
                new String(bytes, PREFIX_SIZE + nameSize, idSize, StandardCharsets.UTF_8));
    }

    private static byte[] encodeString(String parameterName, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > MAX_STRING_SIZE) {
            throw new IllegalArgumentException(
                    "%s must have at most %d bytes, got %d".formatted(parameterName, MAX_STRING_SIZE, bytes.length));
        }
        return bytes;
    }
}
