package org.gngtree.cluster.raft;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.server.raftlog.RaftLog;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.DurableFiles;

/**
 * The index up to which the log is fsynced. It is fsynced itself, after the log and before any acknowledgement, so a log
 * that ends below it is damaged, although its bytes may equal those of a torn write. Thread-safe.
 *
 * <p>The file holds a big-endian int64 and its CRC32C. They lie in one sector, so overwriting them is atomic.
 */
final class FlushMarker implements Closeable {
    private static final int FILE_SIZE = Long.BYTES + Integer.BYTES;

    /** Not a channel, which an interrupt of a Ratis thread would close. */
    private final RandomAccessFile output;
    /** The first index that each queued truncation removes. */
    private final List<Long> pendingTruncations = new ArrayList<>();

    private long recordedIndex;

    FlushMarker(Path file) throws IOException {
        recordedIndex = readIndex(file);
        output = new RandomAccessFile(file.toFile(), "rw");
    }

    /** Returns the index of an empty log if {@code file} is damaged, or missing, as it is up to release 0.3.0. */
    static long readIndex(Path file) throws IOException {
        byte[] bytes = Arrays.copyOf(Files.exists(file) ? Files.readAllBytes(file) : new byte[0], FILE_SIZE);
        long index = ByteBuffer.wrap(bytes).getLong();
        return Arrays.equals(bytes, encodeIndex(index)) ? index : RaftLog.INVALID_LOG_INDEX;
    }

    /** Replaces {@code file} while Ratis is not running. */
    static void writeFile(Path file, long index) throws IOException {
        DurableFiles.writeFile(file, encodeIndex(index));
    }

    /** Ratis may flush entries that a queued truncation is about to remove, which are not recorded. */
    synchronized void recordFlush(long index) throws IOException {
        storeIndex(pendingTruncations.stream().mapToLong(first -> first - 1).reduce(index, Math::min));
    }

    /** Called before the entries from {@code firstIndex} on are removed, so that a crash in between is no damage. */
    synchronized void beginTruncation(long firstIndex) throws IOException {
        pendingTruncations.add(firstIndex);
        recordFlush(recordedIndex);
    }

    /** Ends the oldest pending truncation. */
    synchronized void endTruncation() {
        pendingTruncations.removeFirst();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private void storeIndex(long index) throws IOException {
        if (index != recordedIndex) {
            output.seek(0);
            output.write(encodeIndex(index));
            output.getFD().sync();
            recordedIndex = index;
        }
    }

    private static byte[] encodeIndex(long index) {
        ByteBuffer content = ByteBuffer.allocate(FILE_SIZE).putLong(index);
        return content.putInt(Checksums.computeCrc(content.array(), 0, Long.BYTES))
                .array();
    }
}
