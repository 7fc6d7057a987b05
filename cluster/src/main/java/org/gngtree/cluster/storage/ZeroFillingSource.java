package org.gngtree.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;

/** A view of a damaged file that returns zeros for its unreadable sectors, so that an I/O error affects no other bytes. */
public final class ZeroFillingSource implements ByteSource {
    private static final int SECTOR_BYTES = 4096;

    private final ByteSource source;

    /** A failing read can take seconds, so none of these sectors is read again. */
    private final NavigableSet<Long> unreadableSectors = new ConcurrentSkipListSet<>();

    public ZeroFillingSource(ByteSource source) {
        this.source = source;
    }

    /** Returns whether a read has returned zeros instead of the contents of a sector. */
    public boolean hasUnreadableSectors() {
        return !unreadableSectors.isEmpty();
    }

    /** Returns the offsets from {@code position} of those of {@code length} bytes that were replaced by zeros. */
    BitSet findUnreadableBytes(long position, int length) {
        BitSet offsets = new BitSet();
        for (long sector : findUnreadableSectors(position, length)) {
            long start = sector * SECTOR_BYTES - position;
            offsets.set(Math.clamp(start, 0, length), Math.clamp(start + SECTOR_BYTES, 0, length));
        }
        return offsets;
    }

    @Override
    public long getSize() throws IOException {
        return source.getSize();
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        if (tryRead(position, destination, destination.remaining())) {
            return;
        }
        for (long next = position; destination.hasRemaining(); ) {
            int length = Math.min(destination.remaining(), SECTOR_BYTES - (int) (next % SECTOR_BYTES));
            if (!tryRead(next, destination, length)) {
                unreadableSectors.add(next / SECTOR_BYTES);
                destination.put(new byte[length]);
            }
            next += length;
        }
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    /** Advances {@code destination} only if all {@code length} bytes are read. */
    private boolean tryRead(long position, ByteBuffer destination, int length) throws CorruptDataException {
        if (!findUnreadableSectors(position, length).isEmpty()) {
            return false;
        }
        try {
            source.readFully(position, destination.slice(destination.position(), length));
        } catch (CorruptDataException truncation) {
            throw truncation;
        } catch (IOException error) {
            return false;
        }
        destination.position(destination.position() + length);
        return true;
    }

    private NavigableSet<Long> findUnreadableSectors(long position, int length) {
        return unreadableSectors.subSet(
                position / SECTOR_BYTES, true, Math.ceilDiv(position + length, SECTOR_BYTES), false);
    }
}
