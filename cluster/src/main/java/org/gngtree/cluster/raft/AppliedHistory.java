package org.gngtree.cluster.raft;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.core.io.Checksums;

/**
 * Records which entries of its current epoch a member has applied. Ratis forgets its commit index at a restart, and would then let a leader
 * replace those entries.
 *
 * <p>The file has {@link #SLOT_COUNT} slots, indexed by the term modulo that count. A slot holds the four int64 of an
 * {@link AppliedRange} and their CRC32C, little-endian. An applied entry stays committed, so a missing, outdated or
 * damaged slot can hide a conflict but cannot cause one.
 */
final class AppliedHistory implements Closeable {
    private static final int SLOT_COUNT = 256;
    private static final int SLOT_SIZE = 4 * Long.BYTES + Integer.BYTES;

    private final long epoch;
    private final Map<Long, AppliedRange> rangesBySlot = new ConcurrentHashMap<>();
    private final AtomicBoolean modified = new AtomicBoolean();
    /** Not a channel, which an interrupt of a Ratis thread would close. */
    private final RandomAccessFile output;

    AppliedHistory(Path file, long epoch) throws IOException {
        this.epoch = epoch;
        readRanges(file, epoch).forEach(range -> rangesBySlot.put(range.term() % SLOT_COUNT, range));
        output = new RandomAccessFile(file.toFile(), "rw");
    }

    static List<AppliedRange> readRanges(Path file, long epoch) throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        List<AppliedRange> ranges = new ArrayList<>();
        for (int offset = 0; offset + SLOT_SIZE <= bytes.length; offset += SLOT_SIZE) {
            ByteBuffer slot = ByteBuffer.wrap(bytes, offset, SLOT_SIZE).order(ByteOrder.LITTLE_ENDIAN);
            AppliedRange range = new AppliedRange(slot.getLong(), slot.getLong(), slot.getLong(), slot.getLong());
            if (Arrays.equals(encodeRange(range), 0, SLOT_SIZE, bytes, offset, offset + SLOT_SIZE)
                    && Epochs.getEpoch(range.term()) == epoch) {
                ranges.add(range);
            }
        }
        return ranges;
    }

    static String describeConflict(String firstName, String secondName) {
        return "%s and %s have conflicting histories, because too many coordinator disks were erased or restored from copies, or because a recovery was forced on each. Stop all coordinators and run 'gngtree coordinator --force-recovery' on the one whose history you want to keep"
                .formatted(firstName, secondName);
    }

    List<AppliedRange> getRanges() {
        return List.copyOf(rangesBySlot.values());
    }

    boolean conflictsWith(AppliedRange range) {
        return rangesBySlot.values().stream().anyMatch(range::conflictsWith);
    }

    /** Writes to the page cache, so the range survives a process crash at once, and a power loss after a sync. */
    synchronized void recordRange(AppliedRange range) throws IOException {
        long slot = range.term() % SLOT_COUNT;
        AppliedRange stored = rangesBySlot.getOrDefault(slot, range);
        if (Epochs.getEpoch(range.term()) == epoch && stored.term() <= range.term()) {
            AppliedRange merged = stored.term() == range.term() ? stored.mergeRange(range) : range;
            rangesBySlot.put(slot, merged);
            output.seek(slot * SLOT_SIZE);
            output.write(encodeRange(merged));
            modified.set(true);
        }
    }

    void syncFile() throws IOException {
        if (modified.getAndSet(false)) {
            output.getFD().sync();
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private static byte[] encodeRange(AppliedRange range) {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_SIZE).order(ByteOrder.LITTLE_ENDIAN);
        slot.putLong(range.term())
                .putLong(range.leaderId())
                .putLong(range.firstIndex())
                .putLong(range.lastIndex());
        return slot.putInt(Checksums.computeCrc(slot.array(), 0, slot.position()))
                .array();
    }
}
