package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.DurableFiles;

/**
 * A snapshot of the state machine. It includes the group's configuration, because Ratis stores that without a checksum.
 *
 * @param configuration the last configuration entry up to {@code position}
 */
record SnapshotFile(LogPosition position, LogEntryProto configuration, byte[] state) {
    private static final byte[] MAGIC = "gngtree raft snapshot\n".getBytes(StandardCharsets.US_ASCII);
    private static final int VERSION_INITIAL = 1;
    private static final int FIXED_SIZE = MAGIC.length + 2 * Long.BYTES + 3 * Integer.BYTES;
    private static final Pattern FILE_NAME = Pattern.compile("snapshot-(\\d{1,18})");

    /** Returns the snapshot files among {@code paths}, the latest first. */
    static List<Path> selectFiles(List<Path> paths) {
        return paths.stream()
                .filter(path -> FILE_NAME.matcher(path.getFileName().toString()).matches())
                .sorted(Comparator.comparingLong(SnapshotFile::parseIndex).reversed())
                .toList();
    }

    static long parseIndex(Path file) {
        return Long.parseLong(FILE_NAME.matcher(file.getFileName().toString()).replaceFirst("$1"));
    }

    /** Throws {@link CorruptDataException} if the file is damaged, and another exception if it is too new. */
    static SnapshotFile readFile(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        if (bytes.length < FIXED_SIZE
                || !Arrays.equals(MAGIC, 0, MAGIC.length, bytes, 0, MAGIC.length)
                || buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
            throw new CorruptDataException("snapshot " + file + " is corrupt or truncated");
        }
        int version = buffer.position(MAGIC.length).getInt();
        if (version != VERSION_INITIAL) {
            throw new IOException("snapshot %s has format version %d; this release reads version %d"
                    .formatted(file, version, VERSION_INITIAL));
        }
        LogPosition position = new LogPosition(buffer.getLong(), buffer.getLong());
        byte[] configuration = new byte[buffer.getInt()];
        byte[] state = new byte[bytes.length - FIXED_SIZE - configuration.length];
        buffer.get(configuration).get(state);
        return new SnapshotFile(position, LogEntryProto.parseFrom(configuration), state);
    }

    /**
     * Writes, little-endian: magic, int32 version, int64 term, int64 index, int32 configuration size, configuration,
     * state, and the CRC32C of all preceding bytes. Later versions keep the magic, the version and the checksum.
     */
    Path writeFile(Path directory) throws IOException {
        byte[] configurationBytes = configuration.toByteArray();
        ByteBuffer buffer = ByteBuffer.allocate(FIXED_SIZE + configurationBytes.length + state.length)
                .order(ByteOrder.LITTLE_ENDIAN);
        buffer.put(MAGIC).putInt(VERSION_INITIAL).putLong(position.term()).putLong(position.index());
        buffer.putInt(configurationBytes.length).put(configurationBytes).put(state);
        buffer.putInt(computeChecksum(buffer.array()));
        Path file = directory.resolve("snapshot-" + position.index());
        DurableFiles.writeFile(file, buffer.array());
        return file;
    }

    private static int computeChecksum(byte[] bytes) {
        return Checksums.computeCrc(bytes, 0, bytes.length - Integer.BYTES);
    }
}
