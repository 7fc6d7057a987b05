package org.gngtree.cluster.build.publish;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.io.Checksums;

/**
 * The codebooks of consecutive shards of one version. A kept codebook cannot be recomputed from the rows of a later version, so each version
 * that keeps any has such files of its predecessor. The catalog has their checksums.
 *
 * @param entries for each shard {@link KeptCodebooks#toBytes}, or no bytes if no replica replied
 */
public record CodebookFile(List<byte[]> entries) {
    private static final int VERSION_INITIAL = 1;

    /** Layout: uint8 version, and each entry after its int32 size. */
    byte[] toBytes() {
        int size =
                entries.stream().mapToInt(entry -> Integer.BYTES + entry.length).sum();
        return Buffers.encodeVersioned(
                VERSION_INITIAL,
                size,
                buffer -> entries.forEach(entry -> buffer.putInt(entry.length).put(entry)));
    }

    /** Returns the location of each entry in {@link #toBytes}. */
    List<Location> listLocations() {
        List<Location> locations = new ArrayList<>();
        long position = Byte.BYTES;
        for (byte[] entry : entries) {
            position += Integer.BYTES;
            locations.add(new Location(position, entry.length, Checksums.computeCrc(entry, 0, entry.length)));
            position += entry.length;
        }
        return locations;
    }

    public static CodebookFile fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "codebook file", VERSION_INITIAL);
        List<byte[]> entries = new ArrayList<>();
        while (buffer.hasRemaining()) {
            entries.add(new byte[buffer.getInt()]);
            buffer.get(entries.getLast());
        }
        return new CodebookFile(entries);
    }

    record Location(long position, int length, int checksum) {}
}
